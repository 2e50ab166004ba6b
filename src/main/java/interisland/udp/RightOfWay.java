package interisland.udp;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Gives a thread the utmost {@link Urgency} while it needs under half of a processor, so that it
 * seldom waits out another's slice. A busy thread goes back to its share, or it would starve the
 * log. The thread owns this.
 */
public final class RightOfWay {
  static final long PERIOD_NANOS = 20_000_000;
  static final long HOLD_NANOS = 500_000_000;

  /** The shortest that Linux allows. */
  private static final long SLICE_NANOS = 100_000;

  private final LongSupplier threadCpu;
  private final Consumer<Boolean> utmost;
  private long readAt;
  private long cpu;
  private long busyAt;
  private boolean engaged;

  RightOfWay(LongSupplier threadCpu, Consumer<Boolean> utmost, long now) {
    this.threadCpu = threadCpu;
    this.utmost = utmost;
    readAt = now;
    cpu = threadCpu.getAsLong();
    busyAt = now - HOLD_NANOS;
  }

  /** For the calling thread. {@code share} claims its {@link Urgency} at other times. */
  public static RightOfWay over(Runnable share) {
    share.run();
    return new RightOfWay(
        new Clocks()::threadCpu,
        wanted -> {
          if (wanted && !Boolean.getBoolean("trial.noWay")) {
            Urgency.claimUtmost(SLICE_NANOS);
          } else {
            share.run();
          }
        },
        System.nanoTime());
  }

  /** The thread must call it after each short stretch of work. */
  public void review(long now) {
    if (now - readAt < PERIOD_NANOS) {
      return;
    }
    long before = cpu;
    cpu = threadCpu.getAsLong();
    if (2 * (cpu - before) > now - readAt) {
      busyAt = now;
    }
    readAt = now;
    if (engaged != now - busyAt >= HOLD_NANOS) {
      engaged = !engaged;
      utmost.accept(engaged);
    }
  }
}
