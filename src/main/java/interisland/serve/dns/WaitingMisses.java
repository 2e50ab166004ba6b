package interisland.serve.dns;

import interisland.ticket.Host;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the misses that await their tickets, and has room for only as many as would get theirs in
 * time. Refusing the rest at once costs little more than a lookup, so an overloaded gateway goes on
 * giving tickets on time. See journal/overload-of-misses.md. Any thread may call.
 */
final class WaitingMisses {
  /** As many may wait as ended in the last stretch of this length. */
  static final long WAIT_NANOS = 100_000_000;

  /** This many may always wait, since a quiet stretch says nothing of how quickly a burst goes. */
  static final int BURST = 2048;

  /** It bounds the memory. */
  private static final int MOST = 16_384;

  private final Map<Host, Integer> byAddress = new HashMap<>();
  private int waiting;
  private long stretch;
  private int endedNow;
  private int endedBefore;

  /** When the room is used up, only an address with less than an equal share may add a miss. */
  synchronized boolean hasRoom(Host client, long nanos) {
    advance(nanos);
    int room = Math.max(BURST, endedBefore);
    int own = byAddress.getOrDefault(client, 0);
    return own < BURST && waiting < MOST && (waiting < room || own < room / byAddress.size());
  }

  synchronized void began(Host client) {
    waiting++;
    byAddress.merge(client, 1, Integer::sum);
  }

  synchronized void ended(Host client, long nanos) {
    advance(nanos);
    endedNow++;
    waiting--;
    byAddress.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
  }

  private void advance(long nanos) {
    long now = Math.floorDiv(nanos, WAIT_NANOS);
    // Another thread may have read its clock a moment later, and got here first.
    if (now != stretch && now != stretch - 1) {
      endedBefore = now == stretch + 1 ? endedNow : 0;
      endedNow = 0;
      stretch = now;
    }
  }
}
