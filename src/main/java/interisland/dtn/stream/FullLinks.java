package interisland.dtn.stream;

import interisland.base.time.Loop;
import java.util.HashMap;
import java.util.Map;

/**
 * The channels that were lately found to have no room. Writers ask again in every turn, and with
 * many islands that would be most of the leader's work. A full channel has seconds of packets
 * queued, so its link does not idle meanwhile. The state loop owns it.
 */
final class FullLinks {
  private static final int FEW_ISLANDS = 32;
  private static final long NANOS_AN_ISLAND = 2_000_000;
  private static final long MAX_NANOS = 750_000_000;

  private record Way(String island, Transport.Channel channel) {}

  private final Loop loop;
  private final Map<Way, Long> until = new HashMap<>();

  FullLinks(Loop loop) {
    this.loop = loop;
  }

  boolean has(String island, Transport.Channel channel) {
    Long end = until.get(new Way(island, channel));
    return end != null && loop.nanos() - end < 0;
  }

  void add(String island, Transport.Channel channel, int islands) {
    if (islands > FEW_ISLANDS) {
      until.put(
          new Way(island, channel), loop.nanos() + Math.min(MAX_NANOS, islands * NANOS_AN_ISLAND));
    }
  }
}
