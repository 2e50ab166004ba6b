package interisland.external.xfr;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import interisland.zone.journal.Pieces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * To add a record that is there already changes nothing, and NSD's IXFRs do that. An instance sums
 * what one IXFR really gains, and one thread at a time may call it.
 */
final class RepeatedAdditions {
  /** Past this many edited records, further ones are taken as they come. */
  private static final int MAX_FOLLOWED = 50_000;

  private final Zone ours;

  /** Whether each edited record is present now, by its hash. */
  private final Map<Long, Boolean> edited = new HashMap<>();

  private @Nullable Name lastOwner;
  private Set<Rr> atLastOwner = Set.of();

  /** The IXFR starts from this zone. */
  RepeatedAdditions(Zone ours) {
    this.ours = ours;
  }

  /** Takes each edit in turn, and gives what it adds to the sum of the zone's hashes. */
  long gain(Rr record, boolean added) {
    long hash = Goal.hash(record);
    Boolean known = edited.get(hash);
    boolean full = edited.size() >= MAX_FOLLOWED;
    boolean repeated = added && (known != null ? known : !full && isOurs(record));
    if (!repeated && (known != null || !full)) {
      edited.put(hash, added);
    }
    return repeated ? 0 : added ? hash : -hash;
  }

  private boolean isOurs(Rr record) {
    if (!record.owner().equals(lastOwner)) {
      lastOwner = record.owner();
      atLastOwner = ours.at(lastOwner).stream().map(Rr::essence).collect(Collectors.toSet());
    }
    return atLastOwner.contains(record.essence());
  }

  /**
   * Gives a draft some edits, without the repeated additions. Those are rare, so they are sought
   * only once the draft has refused.
   */
  static void apply(Draft draft, List<Rr> deletes, List<Rr> adds, Consumer<List<Rr>> withAdds) {
    try {
      withAdds.accept(adds);
    } catch (Refusal refusal) {
      List<Rr> news =
          refusal.reason() == Refusal.Reason.TOO_LARGE ? adds : news(draft, deletes, adds);
      if (news.size() == adds.size()) {
        throw refusal;
      }
      withAdds.accept(news);
    }
  }

  private static List<Rr> news(Draft draft, List<Rr> deletes, List<Rr> adds) {
    List<Rr> news = new ArrayList<>();
    Pieces.byOwner(deletes, adds)
        .forEach(
            (owner, edits) -> {
              Set<Rr> present = new HashSet<>(draft.at(owner));
              edits.deletes().forEach(present::remove);
              edits.adds().stream().filter(present::add).forEach(news::add);
            });
    return news;
  }
}
