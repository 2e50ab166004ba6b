package interisland.base.time;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The machine's own clock. */
public final class SystemClock implements MissionClock {
  private final long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private final long startNanos = System.nanoTime();

  /** What the clock would read if nobody had set it since this was made. */
  long steadyMicros() {
    return startMicros + (System.nanoTime() - startNanos) / 1000;
  }

  @Override
  public long now() {
    return System.currentTimeMillis();
  }

  @Override
  public long elapsed() {
    return steadyMicros() / 1000;
  }
}
