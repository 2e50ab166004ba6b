package interisland.cluster.member;

import java.util.concurrent.TimeUnit;

/**
 * How fast a checkpoint is copied. Lookups and the fence's rounds share its network, and would wait
 * in any queue that it builds. So the copier times small probes to its source, speeds up while they
 * are prompt, and slows down when several in a row are late. The raft loop owns it.
 */
final class CopyPace {
  /** The least time from one probe to the next. */
  static final long PROBE_MS = 20;

  /** A probe is late if it takes this much longer than the quickest. */
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /**
   * Probes that are late at this share of a rate that was reached are late for another reason, such
   * as a crowded machine. They are then allowed twice as long, up to about half a client's wait.
   */
  private static final double FUTILE_SHARE = 0.4;

  private static final long MOST_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(12);

  /** A busy machine delays some probes, and a queue delays them all. */
  private static final int LATE_PROBES = 3;

  /** Rates are in bytes a second on the network. Even the least outruns a drain. */
  private static final double LEAST_RATE = 8e6;

  private static final double FIRST_RATE = 32e6;
  private static final double MOST_RATE = 4e9;
  private static final double GROWTH = 1.2;

  /** The rate grows only this fast once it is near that at which probes were last late. */
  private static final double WARY_GROWTH = 1.02;

  private static final double NEAR = 0.8;
  private static final double CUT = 0.7;

  /** A chunk arrives in one burst, so it has only about this long's share of the rate. */
  private static final double CHUNK_SECONDS = 0.001;

  private static final int LEAST_CHUNK_BYTES = 32 << 10;

  /** How much of an idle time may be made up for. Timers are no finer. */
  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A core compresses about twice this, to about half. */
  private static final double PACKING_RATE = 150e6;

  private static final int AVERAGED_CHUNKS = 8;

  /** What compression has lately left of a chunk. */
  private double packedShare = 0.5;

  private double rate = FIRST_RATE;
  private double crowdedRate = Double.POSITIVE_INFINITY;
  private long quickestNanos = Long.MAX_VALUE;
  private long allowedNanos = QUEUE_NANOS;
  private double bestRate;
  private int lateProbes;
  private long nextNanos;

  /** When a probe was last prompt or the rate was cut, and what has been asked for since. */
  private long judgedNanos;

  private long askedBytes;

  CopyPace(long now) {
    nextNanos = now;
    judgedNanos = now;
  }

  /** Whether the network is slow enough for compression to save time. */
  boolean packs() {
    return rate < PACKING_RATE;
  }

  /** How much of a file to ask for next. */
  int chunkBytes(boolean packed) {
    double sent = Math.max(rate * CHUNK_SECONDS, LEAST_CHUNK_BYTES);
    return (int) Math.min(packed ? sent / packedShare : sent, CheckpointCopy.MOST_CHUNK_BYTES);
  }

  /** A chunk that was asked for compressed has come. */
  void unpacked(int sentBytes, int plainBytes) {
    packedShare += ((sentBytes + 1.0) / (plainBytes + 1) - packedShare) / AVERAGED_CHUNKS;
  }

  /** How long it is until the next chunk may be asked for; not above 0 if it may be now. */
  long waitNanos(long now) {
    return nextNanos - now;
  }

  void asked(int plainBytes, boolean packed, long now) {
    long bytes = packed ? (long) (plainBytes * packedShare) : plainBytes;
    nextNanos = now + Math.max(waitNanos(now), -SLACK_NANOS) + (long) (bytes * 1e9 / rate);
    askedBytes += bytes;
  }

  /** A probe took this long, or has been out for this long and is given up. */
  void probed(long tookNanos, long now) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
    if (tookNanos - quickestNanos <= allowedNanos) {
      rate = Math.min(MOST_RATE, rate * (rate < NEAR * crowdedRate ? GROWTH : WARY_GROWTH));
    } else if (++lateProbes >= LATE_PROBES) {
      // The window or a disk may have kept the copy far below its rate.
      double reached = askedBytes * 1e9 / Math.max(1, now - judgedNanos);
      crowdedRate = Math.min(rate, reached);
      bestRate = Math.max(bestRate, crowdedRate);
      if (crowdedRate < FUTILE_SHARE * bestRate) {
        allowedNanos = Math.min(MOST_QUEUE_NANOS, 2 * allowedNanos);
      }
      rate = Math.max(LEAST_RATE, CUT * crowdedRate);
    } else {
      return;
    }
    lateProbes = 0;
    judgedNanos = now;
    askedBytes = 0;
  }
}
