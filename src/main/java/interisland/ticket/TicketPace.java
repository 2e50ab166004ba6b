package interisland.ticket;

import java.util.function.BooleanSupplier;

/**
 * Holds a flood of new tickets to the pace at which every gateway folds them. Issuing is far
 * quicker than folding, and folds that pile up leave the slowest gateway behind. Ordinary traffic
 * never waits for a fold. The ticket loop owns it. See journal/pace-of-the-slowest.md.
 */
final class TicketPace {
  /** The island may issue so many in a second though folds lag, in equal shares by issuer. */
  static final int ORDINARY = 6000;

  /** That too may be more than busy gateways can fold, so it halves this often in a flood. */
  private static final long HALVING_NANOS = 500_000_000;

  private static final int MAX_HALVINGS = 3;

  private static final long SECOND_NANOS = 1_000_000_000;

  /** A share that is not used is kept for so long. */
  private static final long KEPT_NANOS = SECOND_NANOS / 4;

  private final Journal journal;
  private final BooleanSupplier anyTrails;
  private long usedUntil;
  private boolean holding;

  /** Since when misses have been left waiting after every grant. */
  private long floodedSince;

  private boolean flooded;

  TicketPace(Journal journal, BooleanSupplier anyTrails, long now) {
    this.journal = journal;
    this.anyTrails = anyTrails;
    usedUntil = now - KEPT_NANOS;
  }

  /** Grants tickets to some or all of the misses that wait, up to the size of a round. */
  int take(int waiting, int most, long now) {
    floodedSince = flooded ? floodedSince : now;
    long halvings = Math.min(MAX_HALVINGS, (now - floodedSince) / HALVING_NANOS);
    long each = (SECOND_NANOS << halvings) * journal.busyIssuers() / ORDINARY;
    long earned = Math.min(now - usedUntil, KEPT_NANOS);
    holding = earned / each < waiting && (journal.hasFullFold() || anyTrails.getAsBoolean());
    int granted = (int) Math.min(most, holding ? earned / each : waiting);
    usedUntil = now - Math.max(0, earned - granted * each);
    flooded = granted < waiting && (flooded || holding);
    return granted;
  }

  /** Whether the last grant held a flood back. */
  boolean isHolding() {
    return holding;
  }
}
