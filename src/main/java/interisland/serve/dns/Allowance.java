package interisland.serve.dns;

/**
 * How many lookups that no peer answered may wait for this node's own view. That is plenty for a
 * hiccup, after which a refusal would fail a host that knows no other gateway. It is little beside
 * a lasting overload, in which waiting would only add work. Any thread may call.
 */
final class Allowance {
  static final int BURST = 1024;
  static final long NANOS_EACH = 2_000_000;

  /** When all that has been taken will have been earned again. */
  private long fullAt;

  Allowance(long nanos) {
    fullAt = nanos;
  }

  synchronized boolean take(long nanos) {
    long owed = Math.max(0, fullAt - nanos) + NANOS_EACH;
    if (owed > BURST * NANOS_EACH) {
      return false;
    }
    fullAt = nanos + owed;
    return true;
  }
}
