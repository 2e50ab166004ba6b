package interisland.origin.update;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.Map;

/**
 * Where in the log clients last updated each zone, and last gave orders. It is not stored, so no
 * command may read it, and all counts as changed at a reload. The state loop owns it.
 */
public final class LastChanges {
  private record Order(long number, long position) {}

  private final Map<Name, Long> updates = new HashMap<>();
  private long reloadedAt;
  private Order lastOrder = new Order(0, 0);
  private long orderBeforeAt;

  void reload(long position) {
    updates.clear();
    reloadedAt = position;
    lastOrder = new Order(0, position);
    orderBeforeAt = position;
  }

  void updated(Name zone, long position) {
    updates.put(zone, position);
  }

  public void ordered(long number, long position) {
    orderBeforeAt = lastOrder.position;
    lastOrder = new Order(number, position);
  }

  /** The position of a zone's last update, even if that changed nothing. */
  public long ofZone(Name zone) {
    return updates.getOrDefault(zone, reloadedAt);
  }

  /** The position of the last order, leaving out the one with this number. */
  public long ofOrdersBut(long number) {
    return lastOrder.number == number ? orderBeforeAt : lastOrder.position;
  }
}
