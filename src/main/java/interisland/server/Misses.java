package interisland.server;

import interisland.lookup.Query;
import interisland.ticket.Requester;
import interisland.ticket.TicketDesk;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the misses that wait for a durable ticket, so that one address's flood takes only its
 * share. Any thread may call.
 */
final class Misses {
  static final int MAX_WAITING = 16_384;
  static final int MAX_WAITING_PER_ADDRESS = 2048;

  /** Addresses share counts by hash, so that forged ones cost no memory. */
  private static final int BUCKETS = 4093;

  private final TicketDesk desk;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicIntegerArray waitingByAddress = new AtomicIntegerArray(BUCKETS);

  Misses(TicketDesk desk) {
    this.desk = desk;
  }

  /** Null if too many wait already. */
  @Nullable CompletableFuture<TicketDesk.Pending> issue(InetAddress client, Query query) {
    int bucket = Math.floorMod(client.hashCode(), BUCKETS);
    if (waiting.get() >= MAX_WAITING || waitingByAddress.get(bucket) >= MAX_WAITING_PER_ADDRESS) {
      return null;
    }
    CompletableFuture<TicketDesk.Pending> ticket =
        desk.issue(new Requester(client, null), query.name(), query.type(), false);
    waiting.incrementAndGet();
    waitingByAddress.incrementAndGet(bucket);
    return ticket.whenComplete(
        (_, _) -> {
          waiting.decrementAndGet();
          waitingByAddress.decrementAndGet(bucket);
        });
  }
}
