package interisland.external.xfr;

import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import interisland.zone.journal.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/**
 * Asks a primary once more for the last step that a zone has taken. A primary that went back
 * unseen, and has caught up since, gives another. One thread at a time may call.
 */
final class LastSteps {
  /** A larger step is not asked for again. */
  static final int MAX_BYTES = 64 << 10;

  /** The primary's step is read up to this many edits. */
  private static final int MAX_EDITS = 20_000;

  private static final int OPENED = 1;
  private static final int DELETING = 2;
  private static final int ADDING = 3;

  /** What a primary's step says of its history. */
  enum Finding {
    SAME,
    DIFFERS,
    /** One side lacks the step, as a restored primary may, or it cannot be had. */
    UNKNOWN
  }

  private final Zone zone;
  private final Step ours;

  /** The {@linkplain Goal#hash hashes} of the primary's edits. */
  private final Set<Long> deleted = new HashSet<>();

  private final Set<Long> added = new HashSet<>();

  /** Those additions that the zone has. NSD also adds records that were there already. */
  private final Set<Long> held = new HashSet<>();

  private @Nullable Name lastOwner;
  private Set<Long> atLastOwner = Set.of();

  /** How many SOAs have come. */
  private int part;

  private Finding finding = Finding.UNKNOWN;

  private LastSteps(Zone zone, Step ours) {
    this.zone = zone;
    this.ours = ours;
  }

  /** {@code ours} is the step that led to the zone. */
  static CompletableFuture<Finding> compare(
      DnsClient client, Server primary, @Nullable Zone zone, @Nullable Step ours) {
    if (zone == null || ours == null) {
      return completedFuture(Finding.UNKNOWN);
    }
    LastSteps theirs = new LastSteps(zone, ours);
    return client.stream(primary, SoaQueries.ixfr(client, ours.soaBefore()), theirs::read)
        .handle((_, failure) -> failure == null ? theirs.finding : Finding.UNKNOWN);
  }

  /** Returns whether the rest is of no use. */
  private boolean read(Message reply) {
    List<org.xbill.DNS.Record> records = reply.getSection(Section.ANSWER);
    return records.isEmpty() || records.stream().map(Rr::of).anyMatch(this::read);
  }

  private boolean read(Rr record) {
    if (record.type() != Type.SOA) {
      if (record.owner().isWithin(zone.apex())) {
        note(record);
      }
      return part < DELETING || deleted.size() + added.size() > MAX_EDITS;
    }
    int serial = Serials.of(record);
    return switch (++part) {
      case OPENED -> !Serials.isAtLeast(serial, Serials.of(ours.soa()));
      case DELETING -> serial != Serials.of(ours.soaBefore());
      case ADDING -> serial != Serials.of(ours.soa());
      default -> {
        finding = isSame() ? Finding.SAME : Finding.DIFFERS;
        yield true;
      }
    };
  }

  private void note(Rr edit) {
    long hash = Goal.hash(edit);
    if (part != ADDING) {
      deleted.add(hash);
      return;
    }
    if (!edit.owner().equals(lastOwner)) {
      lastOwner = edit.owner();
      atLastOwner = hashes(zone.at(lastOwner));
    }
    added.add(hash);
    if (atLastOwner.contains(hash)) {
      held.add(hash);
    }
  }

  private boolean isSame() {
    Set<Long> ourDeleted = hashes(ours.deletes());
    Set<Long> ourAdded = hashes(ours.adds());
    Set<Long> gained = without(added, deleted);
    return held.size() == added.size()
        && without(deleted, added).equals(without(ourDeleted, ourAdded))
        && gained.containsAll(without(ourAdded, ourDeleted));
  }

  private static Set<Long> without(Set<Long> all, Set<Long> some) {
    Set<Long> rest = new HashSet<>(all);
    rest.removeAll(some);
    return rest;
  }

  private static Set<Long> hashes(Iterable<Rr> records) {
    Set<Long> hashes = new HashSet<>();
    records.forEach(record -> hashes.add(Goal.hash(record)));
    return hashes;
  }
}
