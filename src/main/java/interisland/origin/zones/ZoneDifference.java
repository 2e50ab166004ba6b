package interisland.origin.zones;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Works out the one transaction that makes a zone equal to an edited file. Any thread may call. */
public final class ZoneDifference {
  private ZoneDifference() {}

  /**
   * Empty if nothing would change. The file's serial stands if it is newer than the zone's, and
   * otherwise the zone's rises by one.
   *
   * @param charge hears of the heap that each record takes, and may refuse it. No difference gets
   *     more than a {@link HeapShare}
   */
  public static Optional<Delta> between(Zone held, Zone file, LongConsumer charge) {
    HeapShare.Lease heap = new HeapShare().lease();
    List<Rr> deletes = new ArrayList<>();
    List<Rr> adds = new ArrayList<>();
    // Each is counted before it is kept, since one name's records can fill a heap.
    Consumer<Rr> count =
        record -> {
          heap.hold(record);
          charge.accept(HeapShare.bytesOf(record));
        };
    Consumer<Rr> delete = count.andThen(deletes::add);
    Consumer<Rr> add = count.andThen(adds::add);
    long shared = 0;
    for (Name name : file.names()) {
      List<Rr> before = held.at(name);
      List<Rr> after = file.at(name);
      shared += before.isEmpty() ? 0 : 1;
      Delta.forEachDifference(before, after, delete, add);
    }
    if (shared < held.size()) {
      for (Name name : held.names()) {
        if (file.at(name).isEmpty()) {
          held.at(name).forEach(delete);
        }
      }
    }
    Rr soa = requireNonNull(file.soa());
    int serial = Serials.of(requireNonNull(held.soa()));
    if (Serials.isNewer(Serials.of(soa), serial)) {
      return Optional.of(new Delta(soa, deletes, adds));
    }
    if (deletes.isEmpty() && adds.isEmpty() && Serials.with(soa, serial).equals(held.soa())) {
      return Optional.empty();
    }
    return Optional.of(new Delta(Serials.with(soa, serial + 1), deletes, adds));
  }

  /** Refuses a file whose serial is older than the zone's, since it may lack a later load. */
  public static void requireNotOlder(Zone held, Zone file, Delta load) {
    int own = Serials.of(requireNonNull(file.soa()));
    int serial = Serials.of(requireNonNull(held.soa()));
    if (!Serials.isAtLeast(own, serial)) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          ("the file has serial %s, but %s is at %s, so the file may lack later changes. It would delete %d records and add %d."
                  + " Edit a fresh `zone export`, or use --force")
              .formatted(
                  Integer.toUnsignedString(own),
                  held.apex(),
                  Integer.toUnsignedString(serial),
                  load.deletes().size(),
                  load.adds().size()));
    }
  }
}
