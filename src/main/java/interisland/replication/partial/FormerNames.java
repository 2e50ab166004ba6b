package interisland.replication.partial;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.replication.partial.ask.Expiry;
import interisland.replication.partial.ask.Wishes;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.StandIns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.xbill.DNS.Type;

/**
 * Empties the {@linkplain Zones#former former} replicas. A name leaves one once its new zone
 * answers for it, or nothing is to bring it there. The leader walks them for such names. The state
 * loop owns it.
 */
final class FormerNames {
  private static final int AT_ONCE = 500;
  private static final long PAUSE_NANOS = 500_000_000;

  private final StateContext replica;
  private final Partials partials;
  private final Expiry expiry;
  private final Wishes wishes;
  private final Queue<Name> apexes = new ArrayDeque<>();
  private Name apex = Name.ROOT;
  private Iterator<Name> names = Collections.emptyIterator();
  private long begunAt;
  private boolean inFlight;

  FormerNames(StateContext replica, Partials partials, Expiry expiry, Wishes wishes) {
    this.replica = replica;
    this.partials = partials;
    this.expiry = expiry;
    this.wishes = wishes;
    begunAt = replica.loop().nanos();
  }

  void lead() {
    if (inFlight || !replica.log().majorityKeepsUp()) {
      return;
    }
    Zones zones = replica.zones().snapshot();
    if (apexes.isEmpty() && !names.hasNext() && replica.loop().nanos() - begunAt >= PAUSE_NANOS) {
      begunAt = replica.loop().nanos();
      // This island's resolvers see to their own.
      zones.formers().stream()
          .filter(zone -> !zone.info().origin().equals(replica.island()))
          .forEach(zone -> apexes.add(zone.apex()));
    }
    List<HeldName> due = new ArrayList<>();
    for (int i = 0; i < AT_ONCE && (names.hasNext() || !apexes.isEmpty()); i++) {
      if (names.hasNext()) {
        HeldName held = new HeldName(apex, names.next());
        stepFor(zones, held).ifPresent(_ -> due.add(held));
      } else {
        apex = apexes.remove();
        Zone former = zones.former(apex);
        names = former == null ? names : former.names().iterator();
      }
    }
    // An iterator keeps its version of the zone in memory.
    names = names.hasNext() ? names : Collections.emptyIterator();
    if (!due.isEmpty()) {
      inFlight = true;
      var _ =
          replica
              .propose(new PartialCommand.Succeed(due))
              .whenCompleteAsync((_, _) -> inFlight = false, replica.loop());
    }
  }

  void apply(PartialCommand.Succeed command) {
    Zones zones = replica.zones().snapshot();
    command.names().forEach(held -> stepFor(zones, held).ifPresent(Runnable::run));
  }

  /** They may be older than what the island has shown. */
  void restored() {
    replica.zones().snapshot().formers().forEach(zone -> replica.zones().removeFormer(zone.apex()));
  }

  /** It changes nothing. */
  private Optional<Runnable> stepFor(Zones zones, HeldName held) {
    Name name = held.name();
    Zone former = zones.former(held.apex());
    if (former == null || former.verdict(name) == null) {
      return Optional.empty();
    }
    Runnable drop = () -> replica.zones().dropFormer(held.apex(), name);
    if (!former.equals(StandIns.of(zones, name))) {
      return Optional.of(drop);
    }
    if (expiry.holdings().get(held) != null) {
      // The name becomes a wish, since the origin may no longer know that it is held.
      return zones.get(held.apex()) == null
          ? Optional.of(() -> expiry.lost(held))
          : Optional.empty();
    }
    boolean wished = wishes.get(name) != null && wishes.tries(name) < Wishes.MAX_TRIES;
    return wished || partials.isComing(name, Type.A) ? Optional.empty() : Optional.of(drop);
  }
}
