package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.RestoredSerials;
import interisland.origin.serial.ReusedSerials;
import interisland.origin.serial.SerialGuard;
import interisland.origin.zones.Endings;
import interisland.zone.Admission;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Makes up for a restore or a rebuilding whose leap fell short. An island that is offered the new
 * epoch tells the origin which serials it holds, and the origin leaps again in each zone that has
 * not passed them. It acts from format 4, while a command is applied.
 */
final class ShortLeaps {
  /** The origin may have shown more than it had sent. */
  private static final long MARGIN = 100_000_000;

  private ShortLeaps() {}

  static void tell(Context context, String origin, long epoch) {
    if (context.post().format(origin) < 4) {
      return;
    }
    List<Zone> held =
        context.editor().snapshot().all().stream()
            .filter(zone -> zone.info().origin().equals(origin) && zone.soa() != null)
            .sorted(Comparator.comparing(Zone::apex))
            .toList();
    for (int start = 0; start < held.size(); start += Control.MAX_POSITIONS) {
      int end = Math.min(held.size(), start + Control.MAX_POSITIONS);
      SortedMap<Name, Integer> serials = new TreeMap<>();
      held.subList(start, end).forEach(zone -> serials.put(zone.apex(), serial(zone)));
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
        .forEach(
            (apex, told) -> {
              Zone zone = context.zone(apex);
              if (zone == null && context.island().equals(registry.topology().owner(apex))) {
                new Endings(context.replica(), context.ledger()).wasShown(apex, told);
              } else if (zone != null && SerialGuard.isNumberedBy(context.island(), zone)) {
                pass(context, zone, told, settings.chosenSerials.contains(apex));
              }
            });
  }

  private static void pass(Context context, Zone zone, int told, boolean chosen) {
    int present = serial(zone);
    RestoredSerials restored = RestoredSerials.of(context.replica(), zone.apex(), present);
    // After a leap, a serial from long before the backup can look like a newer one (RFC 1982).
    if (restored.hadReached(told)) {
      return;
    }
    boolean passed = Serials.isNewer(present, told);
    if (Serials.isAtLeast(told, restored.first())) {
      // The earlier life may have got further than this island heard.
      ReusedSerials.note(context.store(), zone.apex(), restored.first(), passed ? present : told);
    }
    if (!passed && !chosen && !zone.info().withheld() && !Admission.isSigned(zone)) {
      long leap = Math.min(Integer.toUnsignedLong(told - present) + MARGIN, Integer.MAX_VALUE);
      Draft draft = context.ledger().draft(zone.apex());
      draft.apply(new Delta(Serials.with(draft.soa(), present + (int) leap), List.of(), List.of()));
      context.ledger().commit(draft);
    }
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
