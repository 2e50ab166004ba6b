package interisland.dtn.link.coding;

import static java.util.Objects.requireNonNull;

import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The repair of packets that leave alone: each goes again as it is, at ages that grow by half,
 * until it is reported. So a fade delays it by at most half as long again as it lasts. Ages count
 * only time in contact. The schedules that were tried are in journal/lone-messages.md. {@linkplain
 * Packet#upkeep Upkeep} gets only four copies in a round trip: see journal/upkeep.md.
 */
public final class Copies {
  /** The least time between two copies on a long hop. */
  public static final long FIRST_AGE_MS = 1000;

  /** A packet for which no host waits takes one part in so many of a link, after its first copy. */
  private static final int SHARE = 200;

  /**
   * A later acknowledgement makes up for a lost one. A scarce cap affords no more for any packet.
   */
  private static final int OF_AN_ACKNOWLEDGEMENT = 2;

  /** Where no report can come, the packet's source answers for it after so many. */
  private static final int WITHOUT_A_WAY_BACK = 4;

  /**
   * After its first copy, upkeep's ages grow fourfold, with gaps of these parts of a round trip.
   */
  private static final double LEAST_UPKEEP_GAP = 1 / 12.0;

  private static final double MOST_UPKEEP_GAP = 0.4;

  /** From this round trip on, repair costs a packet many times its size. */
  public static final long LONG_TRIP_MS = 60_000;

  /** Copies overtake all else, so more upkeep than this, or than its share, is coded as usual. */
  private static final int MOST_UPKEEP_PACKETS = 256;

  private static final class Sent {
    final Frame.Lone frame;
    final long at;
    final long leastGapMs;
    final boolean reportable;
    int left;
    long dueAt;
    long lastAt;

    /** The hop's round trip while the packet counts as upkeep, and otherwise 0. */
    long upkeepTripMs;

    Sent(Frame.Lone frame, long at, long leastGapMs, boolean reportable) {
      this.frame = frame;
      this.at = at;
      this.lastAt = at;
      this.leastGapMs = leastGapMs;
      this.reportable = reportable;
    }

    /** The time from its last copy to its next. */
    long gapMs() {
      long ageMs = lastAt - at;
      double upkeepMs =
          Math.clamp(3.0 * ageMs, LEAST_UPKEEP_GAP * upkeepTripMs, MOST_UPKEEP_GAP * upkeepTripMs);
      return Math.max(Math.max(leastGapMs, ageMs / 2), (long) upkeepMs);
    }
  }

  /** What has left a lane as upkeep, and the highest index and the last time of anything else. */
  private static final class Upkeep {
    final List<Sent> sent = new ArrayList<>();
    long followedBy = -1;
    long followedAt;

    void follow(long index, long now) {
      followedBy = Math.max(followedBy, index);
      followedAt = now;
      for (int i = sent.size() - 1; i >= 0 && sent.get(i).upkeepTripMs != 0; i--) {
        Sent entry = sent.get(i);
        entry.upkeepTripMs = 0;
        entry.dueAt = Math.min(entry.dueAt, entry.lastAt + entry.gapMs());
      }
    }
  }

  private final LongPredicate unconfirmed;
  private final List<Sent> sent = new ArrayList<>();

  private final Map<CustodyQueue, Upkeep> upkeep = new HashMap<>();
  private long inContact;
  private long passedAt = Long.MAX_VALUE;

  public Copies(LongPredicate unconfirmed) {
    this.unconfirmed = unconfirmed;
  }

  /** Counts the time in contact. Call it while the window is open, before all else. */
  public void passTime(Window window, long now) {
    inContact += Math.max(0, now - Math.max(passedAt, window.startMs()));
    passedAt = now;
  }

  /**
   * Schedules the copies of a packet that has left.
   *
   * @param firstAgeMs when the packet's first copy is due
   * @param reportable whether the plan has a way back
   */
  public void add(Frame.Lone frame, Window window, long firstAgeMs, boolean reportable) {
    Packet packet = Packet.read(frame.source().packet());
    long bytes = (long) frame.source().packet().length + Sizes.MAX_PACKET_BYTES - Packet.MAX_BYTES;
    long gapMs = Math.max(firstAgeMs, window.sendingMs((packet.awaited() ? 2 : SHARE) * bytes));
    Sent entry = new Sent(frame, inContact, gapMs, reportable);
    entry.left =
        packet.priority() == Packet.ACK_PRIORITY || window.isScarce()
            ? OF_AN_ACKNOWLEDGEMENT
            : reportable ? Integer.MAX_VALUE : WITHOUT_A_WAY_BACK;
    entry.dueAt = inContact + Math.max(firstAgeMs, window.sendingMs(2 * bytes));
    sent.add(entry);
  }

  /**
   * Hears of each packet that leaves, and says whether it is to have only the copies of upkeep. Any
   * other may have to wait for the lane's earlier upkeep, which gets the usual copies from then on.
   */
  public boolean takesAsUpkeep(
      Packet packet, CustodyQueue lane, long index, Window window, long roundTripMs, long now) {
    if (roundTripMs < LONG_TRIP_MS || packet.pulse()) {
      return false;
    }
    Upkeep its = upkeep.computeIfAbsent(lane, _ -> new Upkeep());
    if (!packet.upkeep()) {
      its.follow(index, now);
      return false;
    }
    its.sent.removeIf(this::isSettled);
    long bytes = its.sent.stream().mapToLong(each -> each.frame.source().packet().length).sum();
    // Past its first hop, a packet may have been overtaken by one that waits for it.
    boolean overtaken = packet.hops() > 0 && Math.abs(now - its.followedAt) <= roundTripMs;
    return index > its.followedBy
        && !overtaken
        && its.sent.size() < MOST_UPKEEP_PACKETS
        && window.sendingMs(SHARE * bytes) < roundTripMs;
  }

  /** Has the packet that was just {@linkplain #add added} count as upkeep. */
  public void lastIsUpkeep(CustodyQueue lane, long roundTripMs) {
    sent.getLast().upkeepTripMs = roundTripMs;
    requireNonNull(upkeep.get(lane)).sent.add(sent.getLast());
  }

  /** A copy that is due, which then counts as sent. */
  public Frame.@Nullable Lone next() {
    forgetSettled();
    for (Sent entry : sent) {
      if (entry.dueAt <= inContact) {
        entry.left--;
        entry.lastAt = inContact;
        entry.dueAt = inContact + entry.gapMs();
        return entry.frame;
      }
    }
    return null;
  }

  /** The neighbour is heard, so what has gone unreported for so long is lost, and due again. */
  public void hurry(long unreportedMs) {
    for (Sent entry : sent) {
      if (inContact - entry.lastAt > unreportedMs) {
        entry.dueAt = Math.min(entry.dueAt, inContact);
      }
    }
  }

  /** Mission time until the next is due. */
  public double waitMs() {
    return sent.stream()
        .mapToDouble(entry -> (double) (entry.dueAt - inContact))
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  public boolean hasWork() {
    forgetSettled();
    return !sent.isEmpty();
  }

  private void forgetSettled() {
    sent.removeIf(this::isSettled);
  }

  private boolean isSettled(Sent entry) {
    return entry.left == 0
        || (entry.reportable && !unconfirmed.test(entry.frame.source().sequence()));
  }
}
