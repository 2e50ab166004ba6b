package interisland.dtn.link.coding;

import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Sizes;

/**
 * How much repair goes to one neighbour: a share of all traffic, which follows the loss reported,
 * and a tail in a lull, which covers the last symbols when no more follow to do so.
 */
public final class Redundancy {
  /** Assumed as each contact opens, since reports take a round trip. */
  private static final double ASSUMED_LOSS = 0.05;

  private static final double ASSUMPTION_SYMBOLS = 2048;
  private static final double MEMORY_SYMBOLS = 16_384;
  private static final double MAX_LOSS = 0.5;

  /** Outlasts bursts of 50 datagrams on average, whose lengths vary widely. */
  private static final int MIN_TAIL = 192;

  public static final int MAX_TAIL = 512;
  private static final int ROUTINE_TAIL = 2;
  private static final long ROUND_TRIP_MS_PER_SPARE = 2000;
  private static final int LULL_SYMBOLS = 32;
  private static final long LULL_MS = 500;
  private static final long SPARE_SPACING_MS = 5;

  // A tail is paid from an allowance, which traffic and time fill.
  private static final double SHARE_OF_TRAFFIC = 0.06;
  private static final double SHARE_OF_IDLE_LINK = 0.002;
  private static final double SHARE_OF_LINK_WHILE_AWAITED = 0.05;
  private static final double MAX_FROM_TRAFFIC_BYTES = MAX_TAIL * Sizes.MAX_PACKET_BYTES;
  private static final double MAX_FROM_TIME_BYTES = MIN_TAIL * Sizes.MAX_PACKET_BYTES;

  private final long[] recentSources = new long[LULL_SYMBOLS];
  private double loss;
  private double evidence;
  private double owed;
  private double allowance;
  private long filledAt;
  private long sources;
  private long lastSourceAt;
  private int spares;
  private int tail;
  private int awaitedRepairs;
  private boolean prompt;
  private boolean spared;

  public void relyOnSpare(boolean rely) {
    spared = rely;
  }

  public void contactOpened() {
    loss = Math.max(loss, ASSUMED_LOSS);
    evidence = ASSUMPTION_SYMBOLS;
  }

  public void observe(long arrived, long missed) {
    if (arrived + missed > 0) {
      loss = Math.clamp((loss * evidence + missed) / (evidence + arrived + missed), 0, MAX_LOSS);
      evidence = Math.min(MEMORY_SYMBOLS, evidence + arrived + missed);
    }
  }

  public double loss() {
    return loss;
  }

  /** Repairs for each symbol: what the loss takes on average, and a reserve for its bursts. */
  public double share() {
    return 1.15 * loss / (1 - loss) + 0.03 + Math.min(0.055, 10 * loss);
  }

  public void passTime(long now, long bitsPerSecond) {
    double second = bitsPerSecond / 8.0;
    double share = awaitedRepairs > 0 ? SHARE_OF_LINK_WHILE_AWAITED : SHARE_OF_IDLE_LINK;
    earn((now - filledAt) / 1000.0 * second * share, Math.min(second, MAX_FROM_TIME_BYTES));
    filledAt = now;
  }

  /**
   * Counts a packet that has left.
   *
   * @param inLine whether the packet earns its {@link #share} of repairs, besides the tail
   */
  public void sourceSent(long now, Packet packet, long roundTripMs, boolean fresh, boolean inLine) {
    recentSources[(int) (sources++ % LULL_SYMBOLS)] = now;
    lastSourceAt = now;
    spares = 0;
    owed += inLine ? share() : 0;
    tail = Math.min(MAX_TAIL, Math.max(tail, tailFor(packet, roundTripMs)) + 1);
    awaitedRepairs = packet.awaited() ? MIN_TAIL : awaitedRepairs;
    prompt |= fresh && packet.priority() > Packet.ROUTINE_PRIORITY;
    earn(packet.sealed().length * SHARE_OF_TRAFFIC, MAX_FROM_TRAFFIC_BYTES);
  }

  /** Whether the share calls for a repair now, which then counts as sent. */
  public boolean takeRepair() {
    boolean due = owed >= 1;
    if (due) {
      owed--;
      awaitedRepairs = Math.max(0, awaitedRepairs - 1);
    }
    return due;
  }

  /** A packet gets as much spare repair as its loss would cost in waiting. */
  private static int tailFor(Packet packet, long roundTripMs) {
    if (packet.awaited()) {
      return MIN_TAIL;
    }
    return packet.priority() <= Packet.ROUTINE_PRIORITY
        ? ROUTINE_TAIL
        : (int) Math.min(MIN_TAIL, ROUTINE_TAIL + roundTripMs / ROUND_TRIP_MS_PER_SPARE);
  }

  /** Whether the last symbols have had so much repair that no more need cover them. */
  public boolean tailDone() {
    return tail == 0 && (spared || spares >= MIN_TAIL);
  }

  /**
   * Where asking is quick, all but acknowledgements and old news get one spare at once. The rest
   * wait: four times as many may have gone for each further report that has failed to come.
   */
  public boolean isSpareEarned(long missedReports) {
    return prompt || (missedReports > 0 && spares < Math.pow(4, (double) missedReports));
  }

  /** How many have gone since the last packet. */
  public int spares() {
    return spares;
  }

  public void nothingToCover() {
    prompt = false;
    tail = 0;
  }

  /** Spare repairs are spread in time, so that one fade does not take them all. */
  public boolean spareDue(long now, boolean contactEnding) {
    boolean lull = Math.abs(now - recentSources[(int) (sources % LULL_SYMBOLS)]) > LULL_MS;
    boolean spaced = Math.abs(now - lastSourceAt) > spares * SPARE_SPACING_MS;
    return tail > 0 && allowance > 0 && (contactEnding || (lull && spaced));
  }

  public void spareSent(int symbolBytes) {
    spares++;
    prompt = false;
    tail--;
    awaitedRepairs = Math.max(0, awaitedRepairs - 1);
    allowance -= symbolBytes + Sizes.MAX_PACKET_BYTES - Packet.MAX_BYTES;
  }

  private void earn(double bytes, double upTo) {
    allowance = Math.max(allowance, Math.min(upTo, allowance + bytes));
  }
}
