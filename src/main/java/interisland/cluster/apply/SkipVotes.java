package interisland.cluster.apply;

import interisland.cluster.log.Operation.Verdict;
import interisland.cluster.log.Showable;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from both voting to skip an entry and helping to show it. Each of those takes a
 * majority, so no entry is both shown and skipped. Any thread may call.
 */
public final class SkipVotes {
  /** The node's own disk, and the way to the island's log. */
  @FunctionalInterface
  public interface Keeper {
    /** Stores the range durably, and only then sends the vote. It may fail to do either. */
    void keep(Showable showable, @Nullable Verdict vote);
  }

  private final Predicate<Showable> fence;
  private final Keeper keeper;
  private volatile Showable showable = Showable.ALL;
  private boolean recalled;

  /** {@code fence} takes on a range, unless it may have helped to show a view past its limit. */
  public SkipVotes(Predicate<Showable> fence, Keeper keeper) {
    this.fence = fence;
    this.keeper = keeper;
  }

  /** Takes what an earlier process stored. Call it before the fence can get a floor. */
  public synchronized void recall(Showable stored) {
    if (!recalled) {
      recalled = true;
      var _ = confine(stored);
    }
  }

  Showable showable() {
    return showable;
  }

  /** Votes to skip an entry. Returns false instead if that entry may have been shown. */
  synchronized boolean cast(Verdict vote) {
    if (!confine(showable.before(vote.position()))) {
      return false;
    }
    keeper.keep(showable, vote);
    return true;
  }

  /**
   * All votes but the open ones have their rulings. Any node that gets to this position knows of
   * every skip so far.
   */
  synchronized void ruled(long position, List<Long> open) {
    var _ = confine(new Showable(position, open));
    keeper.keep(showable, null);
  }

  private boolean confine(Showable next) {
    boolean taken = fence.test(next);
    if (taken) {
      showable = next;
    }
    return taken;
  }
}
