package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;
import interisland.federation.plan.Window;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When spare repair leaves on a long hop that has nothing else to carry. Had a cut taken all that
 * was sent since some moment, and were it to end now, the repair would take a fraction of the time
 * since that moment. The rate is the highest that any moment calls for, so it thins out with time.
 * Only time in contact counts.
 */
public final class SpareSchedule {
  /** Making good a loss within half as long again takes 1 / ln 1.5 = 2.5, and then a margin. */
  private static final double EFFORT = 4;

  private static final long MARK_MS = 1000;

  /** Ordinary repair covers the first moments. */
  private static final long HEAD_START_MS = 2000;

  /** The code needs a few more repairs than losses, which matters where those are few. */
  private static final int FEW = 4;

  /**
   * The largest share of the link for the {@link #FEW} extra repairs, since a few packets may be
   * all that an idle link has.
   */
  private static final double SHARE_FOR_FEW = 0.003;

  /** Bounds the work at both ends on a fast link, or in a fast lab. */
  private static final double MAX_PER_REAL_MS = 4;

  private static final long RECKON_MS = 250;

  /** A tick that comes late may make up for so much real time. */
  private static final long BURST_REAL_MS = 120;

  /** A time in contact, and how many packets had been sent before it. */
  private record Mark(long at, long before) {}

  private final Deque<Mark> marks = new ArrayDeque<>();
  private long inContact;
  private long passedAt = Long.MAX_VALUE;
  private long packets;
  private long silentSince = Long.MAX_VALUE;
  private long reckonAt;
  private double perMs;
  private double owed;
  private int packetBytes = Sizes.MAX_PACKET_BYTES;

  /** Call it while the window is open, before all else. */
  public void passTime(Window window, long now, double speed) {
    long passed = Math.max(0, now - Math.max(passedAt, window.startMs()));
    passedAt = now;
    inContact += passed;
    owed = Math.min(owed + passed * perMs, 1 + BURST_REAL_MS * speed * perMs);
  }

  public void sent(long count) {
    if (marks.isEmpty() || inContact - marks.getLast().at() >= MARK_MS) {
      marks.add(new Mark(inContact, packets));
    }
    packets += count;
  }

  /** What goes blind to a silent neighbour counts as no younger than the silence. */
  public void setSilent(boolean silent) {
    long oldest = marks.isEmpty() ? inContact : marks.getFirst().at();
    silentSince = silent ? Math.min(silentSince, oldest) : Long.MAX_VALUE;
  }

  /** Forgets the moments before the last so many packets, which are all that is unconfirmed. */
  public void forgetBefore(long unconfirmed) {
    Mark last = null;
    while (!marks.isEmpty() && packets - marks.getFirst().before() >= unconfirmed) {
      last = marks.removeFirst();
    }
    if (last != null && unconfirmed > 0) {
      marks.addFirst(new Mark(last.at(), packets - unconfirmed));
    }
    perMs = marks.isEmpty() ? 0 : perMs;
  }

  /**
   * Whether a spare repair should leave now.
   *
   * @param share the most of the link that spare repair may take
   */
  public boolean isDue(Window window, double share, double speed) {
    if (inContact >= reckonAt) {
      reckonAt = inContact + RECKON_MS;
      double link = window.bitsPerSecond() / 8000.0 / packetBytes;
      double wanted = Math.max(rate(-FEW), Math.min(rate(FEW), SHARE_FOR_FEW * link));
      perMs = Math.min(wanted, Math.min(share * link, MAX_PER_REAL_MS / speed));
    }
    return owed >= 1;
  }

  /** Mission time until the next is due, if nothing changes. */
  public double waitMs() {
    return perMs == 0 ? Double.POSITIVE_INFINITY : (1 - owed) / perMs;
  }

  public void spareSent(int symbolBytes) {
    int bytes = symbolBytes + Sizes.MAX_PACKET_BYTES - Packet.MAX_BYTES;
    // A repair that is larger than was reckoned with must not take more than the share.
    owed -= Math.max(1, (double) bytes / packetBytes);
    packetBytes = bytes;
  }

  private double rate(int extra) {
    double most = 0;
    for (Mark mark : marks) {
      long age = inContact - Math.min(mark.at(), silentSince) + HEAD_START_MS;
      most = Math.max(most, EFFORT * (packets - mark.before() + extra) / age);
    }
    return most;
  }
}
