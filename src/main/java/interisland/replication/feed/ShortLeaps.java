package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.RestoredSerials;
import interisland.origin.serial.ReusedSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.zones.DeferredLeaps;
import interisland.origin.zones.Endings;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Makes up for a restore or a rebuilding whose leap fell short. An island that is offered the new
 * epoch tells the origin which serials it holds, and the origin leaps again in each zone whose
 * earlier life reached the serials of this one. It acts from format 4, while a command is applied.
 */
final class ShortLeaps {
  /** The origin may have shown more than it had sent. */
  private static final long MARGIN = 100_000_000;

  private ShortLeaps() {}

  static void tell(Context context, String origin, long epoch) {
    List<Zone> held =
        context.editor().snapshot().all().stream()
            .filter(zone -> zone.info().origin().equals(origin) && zone.soa() != null)
            .sorted(Comparator.comparing(Zone::apex))
            .toList();
    for (int start = 0; start < held.size(); start += Control.MAX_POSITIONS) {
      int end = Math.min(held.size(), start + Control.MAX_POSITIONS);
      SortedMap<Name, Control.ToldSerial> serials = new TreeMap<>();
      held.subList(start, end)
          .forEach(
              zone ->
                  serials.put(
                      zone.apex(), new Control.ToldSerial(zone.head().epoch(), serial(zone))));
      context.send(
          origin, new Control(origin, 0, new Control.Shown(epoch, serials, end < held.size())));
    }
  }

  /** Each island is believed once in an epoch, and never against the operator's own serial. */
  static void hear(Context context, Registry registry, String island, Control.Shown shown) {
    Registry.Settings settings = registry.settings;
    if (settings.serialsHeard == null
        || shown.epoch() != context.replica().epoch()
        || settings.serialsHeard.contains(island)) {
      return;
    }
    if (!shown.more()) {
      settings.serialsHeard.add(island);
    }
    context.spendOnZones(shown.serials().size());
    shown
        .serials()
        .forEach((apex, told) -> pass(context, registry, apex, told.epoch(), told.serial()));
  }

  /** The rule for a told serial, whether its zone is here, was removed, or is yet to be added. */
  private static void pass(Context context, Registry registry, Name apex, long epoch, int told) {
    Zone zone = context.zone(apex);
    boolean ours =
        zone == null
            ? context.island().equals(registry.topology().owner(apex))
            : zone.whole() && zone.info().origin().equals(context.island());
    RestoredSerials restored = RestoredSerials.of(context.replica(), apex);
    // After a leap, a serial from long before the backup can look like a newer one (RFC 1982).
    if (!ours || restored.hadReached(epoch, told)) {
      return;
    }
    Endings endings = new Endings(context.replica(), context.ledger());
    int present =
        zone != null
            ? serial(zone)
            : endings.endedBefore(apex, epoch) ? told : endings.lastSerial(apex).orElse(told);
    int first = restored.firstOr(present);
    boolean passed = Serials.isNewer(present, told);
    boolean shared = Serials.isAtLeast(told, first);
    if (passed && !shared) {
      return;
    }
    // The earlier life may have got further than this island heard, and than this life has.
    int furthest = passed ? present : told;
    int ahead = told - present;
    int next = present + Math.clamp(ahead + MARGIN, 0, Integer.MAX_VALUE);
    if (zone == null) {
      endings.wasShown(apex, furthest, next);
      return;
    }
    // The zone's new origin goes on from the serial that it was left at.
    boolean left = passed && !context.island().equals(registry.topology().owner(apex));
    if (shared) {
      // If its move is undone, it counts through the serials that a leap would have passed.
      ReusedSerials.note(context.store(), apex, first, left ? next : furthest);
    }
    if (!SerialGuard.isNumberedBy(context.island(), zone)) {
      new DeferredLeaps(context.replica(), context.ledger()).owe(apex, next - present);
      return;
    }
    boolean chosen = registry.settings.chosenSerials.contains(apex);
    if (next != present && !chosen && !left && !zone.info().behind() && !Admission.isSigned(zone)) {
      Draft draft = context.ledger().draft(apex);
      draft.apply(new Delta(Serials.with(draft.soa(), next), List.of(), List.of()));
      context.ledger().commit(draft);
    }
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
