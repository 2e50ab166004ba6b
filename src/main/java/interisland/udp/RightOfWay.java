package interisland.udp;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs a thread in real time while it needs under half of a processor. Niceness gives it a larger
 * share, but not a prompt one: a thread that has just run waits out another's slice. A busy thread
 * goes back to its share, or it would starve the log. The thread owns this.
 */
public final class RightOfWay {
  static final long PERIOD_NANOS = 20_000_000;
  static final long HOLD_NANOS = 500_000_000;

  private final LongSupplier threadCpu;
  private final Consumer<Boolean> realTime;
  private long readAt;
  private long cpu;
  private long busyAt;
  private boolean engaged;

  RightOfWay(LongSupplier threadCpu, Consumer<Boolean> realTime, long now) {
    this.threadCpu = threadCpu;
    this.realTime = realTime;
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
          if (wanted) {
            Urgency.claimRealTime();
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
      realTime.accept(engaged);
    }
  }
}
