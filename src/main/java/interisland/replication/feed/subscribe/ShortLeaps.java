package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.origin.serial.Leaps;
import interisland.replication.feed.registry.Registry;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.zone.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Makes up for a rebuilding, or a restore without ceilings, whose leap fell short. An island that
 * is offered the new epoch tells the origin which serials it holds, and the origin leaps again in
 * each zone whose earlier life reached the serials of this one. It acts while a command is applied.
 */
public final class ShortLeaps {
  private ShortLeaps() {}

  public static void tell(Context context, String origin, long epoch) {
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
                      zone.apex(),
                      new Control.ToldSerial(
                          zone.head().epoch(), zone.head().sequence(), serial(zone))));
      context.send(
          origin, new Control(origin, 0, new Control.Shown(epoch, serials, end < held.size())));
    }
  }

  /**
   * Takes an island's report of the serials that it holds. Each island is believed once in an
   * epoch, and never against the operator's own serial.
   */
  public static void hear(Context context, Registry registry, String island, Control.Shown shown) {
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
    shown.serials().forEach((apex, told) -> pass(context, registry, apex, told));
  }

  private static void pass(Context context, Registry registry, Name apex, Control.ToldSerial told) {
    Zone zone = context.zone(apex);
    boolean holdsSuffix = context.island().equals(registry.topology().owner(apex));
    if (zone == null
        ? holdsSuffix
        : zone.whole() && zone.info().origin().equals(context.island())) {
      boolean mayLeap = !registry.settings.chosenSerials.contains(apex);
      new Leaps(context.replica(), context.ledger())
          .told(apex, told.epoch(), told.sequence(), told.serial(), mayLeap);
    }
  }

  private static int serial(Zone zone) {
    return Serials.of(requireNonNull(zone.soa()));
  }
}
