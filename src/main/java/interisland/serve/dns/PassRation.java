package interisland.serve.dns;

/**
 * How many lookups a worker passes to a peer while its node has no view yet. Passing costs both
 * nodes several times what a refusal does, and takes that from the return. One thread owns it.
 */
final class PassRation {
  static final int LOOKUPS = Integer.getInteger("ration", 100);
  static final long PERIOD_NANOS = 100_000_000;

  private long periodFrom;
  private int left = LOOKUPS;

  PassRation(long now) {
    periodFrom = now;
  }

  /** Takes a batch's lookups from the ration, and returns how many of them are to be refused. */
  int excess(int lookups, long now) {
    if (now - periodFrom >= PERIOD_NANOS) {
      periodFrom = now;
      left = LOOKUPS;
    }
    int passed = Math.min(lookups, left);
    left -= passed;
    return lookups - passed;
  }
}
