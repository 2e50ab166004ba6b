package interisland.base.udp;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * How long the oldest entry that the state loop has yet to apply has waited. One thread owns it.
 */
public final class Lag {
  /** More would tell nothing new, as the loop has long had its priority back. */
  private static final int MOST_LOOKS = 50;

  private final BooleanSupplier leads;
  private final LongSupplier committed;
  private final LongSupplier applied;

  /** What was committed at each look, while some of it waits. */
  private final Deque<Long> waiting = new ArrayDeque<>();

  /** The last two give positions in the log. */
  public Lag(BooleanSupplier leads, LongSupplier committed, LongSupplier applied) {
    this.leads = leads;
    this.committed = committed;
    this.applied = applied;
  }

  boolean leads() {
    return leads.getAsBoolean();
  }

  /** Returns at how many earlier looks that entry was already waiting. */
  int look() {
    long done = applied.getAsLong();
    waiting.removeIf(position -> position <= done);
    int looks = waiting.size();
    if (looks == MOST_LOOKS) {
      waiting.remove();
    }
    waiting.add(committed.getAsLong());
    return looks;
  }
}
