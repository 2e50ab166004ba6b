package interisland.ticket;

import interisland.base.heap.HeapBudget;
import interisland.base.time.Loop;
import interisland.cluster.state.StateContext;
import interisland.ticket.TicketIssuer.Pending;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The pending tickets that this node was lately asked for a second time, so that a third asking
 * stays on the caller's thread. The ticket loop notes them, and any thread may do the rest.
 */
final class Repeats {
  /** Each takes some 300 bytes. */
  static final int MAX_KEPT = (int) Math.min(131_072, HeapBudget.PROCESS.heapBytes() >> 12);

  /** In mission time. It is also how old a repeat's expected time may be. */
  static final long KEEP_MS = 30_000;

  private static final long SWEEP_MS = 1000;

  private record Known(String key, Pending ticket, long since) {
    boolean holdsAt(long now) {
      return now >= since && now - since < KEEP_MS;
    }
  }

  private final StateContext replica;
  private final Map<String, Known> known = new ConcurrentHashMap<>();
  private final Deque<Known> oldestFirst = new ArrayDeque<>();
  private boolean sweeping;

  Repeats(StateContext replica) {
    this.replica = replica;
  }

  /** The ticket with this {@link TicketRequest#key}, if it is remembered. */
  @Nullable Pending find(String key) {
    Known found = known.get(key);
    return found != null && found.holdsAt(replica.clock().now()) ? found.ticket : null;
  }

  void note(String key, Pending ticket, Loop loop) {
    Known entry = new Known(key, ticket, replica.clock().now());
    known.put(entry.key, entry);
    oldestFirst.add(entry);
    if (oldestFirst.size() > MAX_KEPT) {
      dropOldest();
    }
    if (!sweeping) {
      sweep(loop);
    }
  }

  /** Forgets a ticket that has been answered. */
  void forget(TicketRequest application) {
    if (!known.isEmpty()) {
      known.remove(application.key());
    }
  }

  void clear() {
    known.clear();
  }

  private void sweep(Loop loop) {
    long now = replica.clock().now();
    while (!oldestFirst.isEmpty() && !oldestFirst.element().holdsAt(now)) {
      dropOldest();
    }
    sweeping = !oldestFirst.isEmpty();
    if (sweeping) {
      loop.schedule(SWEEP_MS, () -> sweep(loop));
    }
  }

  private void dropOldest() {
    Known oldest = oldestFirst.remove();
    known.remove(oldest.key, oldest);
  }
}
