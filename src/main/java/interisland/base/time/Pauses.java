package interisland.base.time;

import java.util.concurrent.TimeUnit;

/**
 * Notices that the process has stood still, by a gap in a loop's ticks. A request that is read soon
 * afterwards may have lain in its socket until its client gave up. Any thread may ask.
 */
public final class Pauses {
  private static final long TICK_MS = 500;
  private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** Time enough to begin reading all that waited. */
  private static final long WAKING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Loop loop;
  private long ranAt;
  private long wokeAt;

  public Pauses(Loop loop) {
    this.loop = loop;
    ranAt = loop.nanos();
    wokeAt = ranAt - WAKING_NANOS;
    loop.repeat(TICK_MS, this::tick);
  }

  private synchronized void tick() {
    long now = loop.nanos();
    if (now - ranAt >= SHORTEST_NANOS) {
      wokeAt = now;
    }
    ranAt = now;
  }

  /** The present moment, for {@link #anySince}. */
  public synchronized long now() {
    tick();
    return ranAt;
  }

  /** A moment that lies before the end of any pause that a request, just read, has waited out. */
  public long beforeArrival() {
    return now() - WAKING_NANOS;
  }

  public synchronized boolean anySince(long moment) {
    tick();
    return wokeAt - moment > 0;
  }
}
