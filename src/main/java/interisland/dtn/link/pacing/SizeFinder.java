package interisland.dtn.link.pacing;

import interisland.dtn.link.frame.Frame;
import interisland.dtn.link.frame.Sizes;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Finds how large a datagram reaches a neighbour, on a path that drops larger ones without a word.
 * A larger bundle then leaves as fragments. See journal/real-rate.md.
 */
public final class SizeFinder {
  /** A full bundle whole, in halves, in thirds (which fit any IPv4 path) and in eighths. */
  private static final int[] SIZES = {Sizes.MAX_DATAGRAM_BYTES, 800, 548, 256};

  /**
   * For each step, a packet must be lost so often, with an answer from the neighbour before each
   * next try.
   */
  private static final int LOSSES = 2;

  private static final long PROOF_MS = 1000;
  private static final int FIRST_PROBE_AFTER = 16;
  private static final int MOST_BETWEEN_PROBES = 1024;

  private int step;
  private int suspectBytes;
  private int losses;

  /** The largest packet that has lately been confirmed, and when it left. */
  private int provenBytes;

  private long provenAt;
  private boolean awaitsAnswer;
  private long triesFrom = Long.MIN_VALUE;
  private int split;
  private int largestSplit;
  private int probeAfter = FIRST_PROBE_AFTER;

  public int datagramBytes() {
    return SIZES[step];
  }

  /** Whether full bundles leave as fragments. */
  public boolean isLowered() {
    return step > 0;
  }

  /**
   * A size to try on a neighbour that can say nothing until it has the bundle, such as one whose
   * plan has run out. Half of the tries keep the size found, as each fragment may be lost.
   */
  public static int guess(int found, RandomGenerator random) {
    return found <= SIZES[SIZES.length - 1] || random.nextBoolean()
        ? found
        : Math.min(found, SIZES[random.nextInt(1, SIZES.length)]);
  }

  /** Whether a bundle of this size must leave as fragments. */
  public boolean splits(int bundleBytes) {
    if (step == 0 || bundleBytes <= SIZES[step]) {
      return false;
    }
    split++;
    largestSplit = Math.max(largestSplit, bundleBytes);
    return true;
  }

  public void confirmed(int packetBytes, long sentAt) {
    if (packetBytes >= provenBytes || sentAt > provenAt + PROOF_MS) {
      provenBytes = packetBytes;
      provenAt = Math.max(provenAt, sentAt);
    }
    if (vouches(packetBytes, suspectBytes)) {
      suspectBytes = 0;
      losses = 0;
    }
  }

  /** Once bundles are split, a larger packet may leave in smaller datagrams. */
  private boolean vouches(int confirmedBytes, int lostBytes) {
    return step == 0 ? confirmedBytes >= lostBytes : confirmedBytes == lostBytes;
  }

  public void lost(int packetBytes, long sentAt) {
    boolean large = stepBelow(packetBytes) < SIZES.length;
    boolean proven = vouches(provenBytes, packetBytes) && sentAt <= provenAt;
    if (large && !proven && !awaitsAnswer && sentAt >= triesFrom) {
      suspectBytes = Math.max(suspectBytes, packetBytes);
      losses++;
      awaitsAnswer = true;
    }
  }

  /** The neighbour answers. So small datagrams pass, and the last loss may be no cut. */
  public boolean shrinksOnAnswer(long now) {
    triesFrom = awaitsAnswer ? now : Math.min(triesFrom, now); // the clock may have been ahead
    provenAt = Math.min(provenAt, now);
    awaitsAnswer = false;
    boolean shrinks = losses > 0 && losses >= LOSSES * (stepBelow(suspectBytes) - step);
    if (shrinks) {
      moveTo(stepBelow(suspectBytes));
    }
    return shrinks;
  }

  /** The next step at which this packet's bundle may be split. It may be past the last. */
  private int stepBelow(int packetBytes) {
    int next = step + 1;
    while (next < SIZES.length && SIZES[next] >= packetBytes + Sizes.OVERHEAD_BYTES) {
      next++;
    }
    return next;
  }

  /** A probe of the next larger size, if one is due. */
  public Frame.@Nullable SizeProbe probe() {
    if (split < probeAfter) {
      return null;
    }
    split = 0;
    probeAfter = Math.min(MOST_BETWEEN_PROBES, 2 * probeAfter);
    return new Frame.SizeProbe(Math.min(largestSplit, SIZES[step - 1]));
  }

  public void passed(int probeBytes) {
    if (step > 0 && probeBytes >= Math.min(largestSplit, SIZES[step - 1])) {
      moveTo(step - 1);
    }
  }

  private void moveTo(int next) {
    step = next;
    suspectBytes = 0;
    losses = 0;
    split = 0;
    probeAfter = FIRST_PROBE_AFTER;
  }
}
