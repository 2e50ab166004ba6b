package interisland.replication.feed;

import static java.util.Objects.requireNonNull;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.SerialGuard;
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
  static void hear(
      Context context, Registry.Settings settings, String island, Control.Shown shown) {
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
            (apex, serial) -> {
              Zone zone = context.zone(apex);
              if (zone != null
                  && SerialGuard.isNumberedBy(context.island(), zone)
                  && !zone.info().withheld()
                  && !Admission.isSigned(zone)
                  && !settings.chosenSerials.contains(apex)
                  && !Serials.isNewer(serial(zone), serial)) {
                long leap =
                    Math.min(
                        Integer.toUnsignedLong(serial - serial(zone)) + MARGIN, Integer.MAX_VALUE);
                Draft draft = context.ledger().draft(apex);
                draft.apply(
                    new Delta(
                        Serials.with(draft.soa(), serial(zone) + (int) leap),
                        List.of(),
                        List.of()));
                context.ledger().commit(draft);
              }
            });
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
