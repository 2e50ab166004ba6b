package interisland.federation.plan;

/** One occurrence of a contact: open from its start until just before its end. */
public record Window(
    String from,
    String to,
    long startMs,
    long endMs,
    long bitsPerSecond,
    long delayMs,
    long endDelayMs) {
  private static final double BIT_MILLISECONDS_PER_BYTE = 8000;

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

  /** The same at another rate. */
  public Window at(long otherBitsPerSecond) {
    return new Window(from, to, startMs, endMs, otherBitsPerSecond, delayMs, endDelayMs);
  }

  Contact part(long start, long end) {
    return new Contact(from, to, start, end, 0, bitsPerSecond, delayAt(start), delayAt(end));
  }
}
