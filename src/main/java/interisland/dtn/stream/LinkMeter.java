package interisland.dtn.stream;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.time.Loop;
import interisland.cluster.state.StateContext;
import interisland.dtn.link.Link;
import interisland.dtn.link.NeighbourStatus;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bundle bytes of each neighbour's link in the present calendar month, both ways together. The
 * leader logs what it has counted every few minutes. The state loop owns it.
 */
final class LinkMeter {
  private static final byte[] KEY = Keyspace.POST.key(24).toBytes();
  private static final long PAUSE_MS = 300_000;
  private static final long PAUSE_REAL_MS = 30_000;

  private record Month(String name, SortedMap<String, Long> bytes) {}

  private final StateContext replica;

  /** This node's own totals when it last logged them, or null until it has read them as leader. */
  private @Nullable Map<String, Long> logged;

  private long readAt;

  LinkMeter(StateContext replica) {
    this.replica = replica;
  }

  SortedMap<String, Long> bytesInMonthOf(long time) {
    byte[] row = replica.store().get(KEY);
    Month month = row == null ? null : Cbor.decode(row, Month.class);
    return month != null && month.name.equals(monthOf(time)) ? month.bytes : new TreeMap<>();
  }

  void apply(TransportCommand.Count count) {
    SortedMap<String, Long> bytes = bytesInMonthOf(replica.time());
    count.bytes().forEach((neighbour, more) -> bytes.merge(neighbour, more, Long::sum));
    replica.store().put(KEY, Cbor.encode(new Month(monthOf(replica.time()), bytes)));
  }

  /** What this node heard as a follower has been counted by the leader of that time. */
  void beginLead() {
    logged = null;
    readAt = 0;
  }

  void lead(Link link, Loop linkLoop) {
    long now = replica.clock().elapsed();
    if (Math.abs(now - readAt) >= Math.max(PAUSE_MS, replica.clock().during(PAUSE_REAL_MS))) {
      readAt = now;
      var _ =
          CompletableFuture.supplyAsync(link::status, linkLoop)
              .thenAcceptAsync(this::log, replica.loop());
    }
  }

  private void log(List<NeighbourStatus> links) {
    Map<String, Long> before = logged;
    Map<String, Long> totals = new HashMap<>();
    SortedMap<String, Long> more = new TreeMap<>();
    for (NeighbourStatus link : links) {
      long total = link.sentBytes() + link.receivedBytes();
      totals.put(link.neighbour(), total);
      if (before != null && total > before.getOrDefault(link.neighbour(), 0L)) {
        more.put(link.neighbour(), total - before.getOrDefault(link.neighbour(), 0L));
      }
    }
    logged = totals;
    if (!more.isEmpty()) {
      var _ = replica.propose(new TransportCommand.Count(more));
    }
  }

  private static String monthOf(long time) {
    return YearMonth.from(Instant.ofEpochMilli(time).atOffset(ZoneOffset.UTC)).toString();
  }
}
