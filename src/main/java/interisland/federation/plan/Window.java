package interisland.federation.plan;

import java.util.Comparator;

/** One occurrence of a contact: open from its start until just before its end. */
public record Window(
    String from,
    String to,
    long startMs,
    long endMs,
    long bitsPerSecond,
    long delayMs,
    long endDelayMs,
    long maxBytesPerDay,
    Channel channel) {
  private static final double BIT_MILLISECONDS_PER_BYTE = 8000;

  /** A heartbeat of 300 bytes each minute takes a quarter of this many bytes a day. */
  private static final long AMPLE_BYTES_PER_DAY = 4 * 300 * 1440;

  private static final long MINUTE_MS = 60_000;

  /** Of windows that are open together, the first in this order is used. */
  public static final Comparator<Window> PREFERENCE =
      Comparator.<Window, Boolean>comparing(window -> window.channel.backup())
          .thenComparingLong(window -> -window.bitsPerSecond);

  /** See {@link Channel#key}. */
  public String link() {
    return Channel.key(to, channel.via());
  }

  public boolean isCapped() {
    return maxBytesPerDay > 0;
  }

  /** Whether the window's cap is too low for all that an idle link usually carries. */
  public boolean isScarce() {
    return isCapped() && maxBytesPerDay < AMPLE_BYTES_PER_DAY;
  }

  /** The pause between heartbeats that keeps them to a quarter of a scarce cap, or else 0. */
  public long heartbeatPauseMs() {
    return isScarce() ? MINUTE_MS * AMPLE_BYTES_PER_DAY / maxBytesPerDay : 0;
  }

  public boolean isOpen(long time) {
    return startMs <= time && time < endMs;
  }

  /** The light time of what is sent at this time, or at the nearest moment of the window. */
  public long delayAt(long time) {
    double share = (double) (Math.clamp(time, startMs, endMs) - startMs) / (endMs - startMs);
    return delayMs + Math.round(share * (endDelayMs - delayMs));
  }

  /** How many bytes it can still carry from this time on. */
  public long bytesLeft(long time) {
    return bytesBetween(time, endMs);
  }

  /** How many bytes it can carry in a period, up to the largest long. */
  public long bytesBetween(long fromMs, long untilMs) {
    double open = Math.clamp(untilMs, startMs, endMs) - Math.clamp(fromMs, startMs, endMs);
    return (long) (open * bitsPerSecond / BIT_MILLISECONDS_PER_BYTE);
  }

  /** How long these bytes take to leave, rounded up. */
  public long sendingMs(long bytes) {
    return (long) Math.ceil(bytes * BIT_MILLISECONDS_PER_BYTE / bitsPerSecond);
  }

  /** This window at another rate. */
  public Window at(long otherBitsPerSecond) {
    return new Window(
        from, to, startMs, endMs, otherBitsPerSecond, delayMs, endDelayMs, maxBytesPerDay, channel);
  }

  Contact part(long start, long end) {
    return new Contact(from, to, start, end, 0, bitsPerSecond, delayAt(start), delayAt(end))
        .capped(maxBytesPerDay)
        .on(channel);
  }
}
