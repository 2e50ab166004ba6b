package interisland.serve.dns;

import interisland.ticket.Host;
import java.util.HashMap;
import java.util.Map;

/**
 * Places that hosts share. A host may take more while it has fewer than are still free, so one that
 * floods gets half, and leaves room for the next. Any thread may call.
 */
final class SharedRoom {
  private final Map<Host, Integer> byHost = new HashMap<>();
  private int free;

  SharedRoom(int size) {
    free = size;
  }

  synchronized boolean take(Host host, int places) {
    if (placesOf(host) + places > free) {
      return false;
    }
    byHost.merge(host, places, Integer::sum);
    free -= places;
    return true;
  }

  synchronized void giveBack(Host host, int places) {
    byHost.computeIfPresent(host, (_, held) -> held == places ? null : held - places);
    free += places;
  }

  synchronized int placesOf(Host host) {
    return byHost.getOrDefault(host, 0);
  }
}
