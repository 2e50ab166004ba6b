package interisland.dtn.link.pacing;

import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Spending;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The daily caps that bind: those of this party's links, and those further on of which neighbours
 * have told. Times are mission milliseconds. The link loop writes it, and any thread may read.
 */
public final class Rations {
  /** A neighbour that goes on sending is told again this often, in case the word was lost. */
  private static final long TELL_AGAIN_MS = 50_000;

  /** No cap binds for longer, unless the clock was set back. */
  private static final long LONGEST_MS = 26 * Spending.HOUR_MS;

  /** A source sends one part in so many of a cap further on, before word of it can be back. */
  private static final int UNTOLD_SHARE = 16;

  /** The bytes that have left since a time, and that word takes so long to come back for. */
  private record Untold(long bytes, long since, long wordMs, boolean enough) {
    boolean lasts(long now) {
      return Math.abs(now - since) < wordMs;
    }
  }

  private record Own(Budget.Leave leave, long until) {}

  private record Told(long packets, long at) {}

  private final Map<String, Own> own = new ConcurrentHashMap<>();

  /** By neighbour and destination. */
  private final Map<List<String>, Long> heardUntil = new ConcurrentHashMap<>();

  private final Map<CustodyQueue, Told> told = new HashMap<>();

  private final Map<String, Untold> untold = new ConcurrentHashMap<>();

  /** A reply of ours has left for a way that has this cap further on. */
  public void replied(String destination, int bytes, long cap, long wordMs, long now) {
    Untold last = untold.get(destination);
    if (last == null || !last.lasts(now)) {
      last = new Untold(0, now, wordMs, false);
    }
    if (!last.enough) {
      boolean enough = last.bytes + bytes >= cap / UNTOLD_SHARE;
      untold.put(
          destination, new Untold(last.bytes + bytes, enough ? now : last.since, wordMs, enough));
    }
  }

  public boolean awaitsWord(String destination, long now) {
    Untold last = untold.get(destination);
    return last != null && last.enough && last.lasts(now);
  }

  public void set(String neighbour, Budget.Leave leave, long until) {
    own.put(neighbour, new Own(leave, until));
  }

  public void lift(String neighbour) {
    own.remove(neighbour);
  }

  public void heard(String neighbour, String destination, long until) {
    heardUntil.put(List.of(neighbour, destination), until);
  }

  public void forgetHeard() {
    heardUntil.clear();
  }

  public void passTime(long now) {
    heardUntil.values().removeIf(until -> until <= now || until > now + LONGEST_MS);
  }

  /**
   * Whether to tell the neighbour that has put so many packets in a lane. That then counts as done.
   */
  public boolean takeTelling(CustodyQueue lane, long packets, long now) {
    Told last = told.get(lane);
    boolean due =
        last == null || (packets > last.packets && Math.abs(now - last.at) >= TELL_AGAIN_MS);
    if (due) {
      told.put(lane, new Told(packets, now));
    }
    return due;
  }

  public boolean isEmpty() {
    return own.isEmpty() && heardUntil.isEmpty();
  }

  /** Whether the cap of our own link to the neighbour binds. */
  public boolean binds(String neighbour) {
    return own.containsKey(neighbour);
  }

  /** Until when a cap beyond the neighbour binds, or 0. */
  public long beyondUntil(String neighbour, String destination) {
    return heardUntil.getOrDefault(List.of(neighbour, destination), 0L);
  }

  /** Until when a cap may hold back a lane that goes by this neighbour, or 0. */
  public long holdsUntil(String neighbour, CustodyQueue lane, boolean hurried) {
    Own ours = own.get(neighbour);
    return Math.max(
        ours == null || ours.leave.admits(lane, hurried) ? 0 : ours.until,
        Budget.Leave.URGENT.admits(lane, hurried) ? 0 : beyondUntil(neighbour, lane.destination()));
  }
}
