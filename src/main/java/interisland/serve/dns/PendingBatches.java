package interisland.serve.dns;

import interisland.cluster.fence.Fence;
import interisland.cluster.fence.FenceNetwork;
import interisland.cluster.fence.Rounds;
import interisland.cluster.state.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One worker's batches of requests, which wait for its rounds of the fence. It must own this. */
final class PendingBatches<B> {
  /** Takes each batch once, oldest first. */
  @FunctionalInterface
  interface Exit<B> {
    /**
     * Deals with a batch that waits no longer.
     *
     * @param view null if the fence refused the read, or if the node is behind
     * @param behind whether a peer should answer instead
     */
    void leave(B batch, @Nullable View view, boolean behind);
  }

  final Rounds rounds;
  private final Fence fence;
  private final Exit<B> exit;
  private final Deque<B> begun = new ArrayDeque<>();

  /** The views of the first few batches, whose reads have settled. */
  private final List<@Nullable View> settled = new ArrayList<>();

  private int added;

  PendingBatches(Fence fence, FenceNetwork socket, Exit<B> exit) {
    this.rounds = fence.newRounds(socket, this::settle);
    this.fence = fence;
    this.exit = exit;
  }

  int size() {
    return begun.size();
  }

  /**
   * Until {@link #release} is due, or the worker's own limit if that is sooner. Either may be
   * never.
   */
  long nanosToWait(long now, long limit) {
    long tick = rounds.nanosUntilTick(now);
    return tick == Rounds.NEVER || (limit != Rounds.NEVER && limit < tick) ? limit : tick;
  }

  void enter(B batch, long now) {
    add(batch);
    startRound(now);
  }

  /** Takes a batch that shares the next {@link #startRound}, which must come before a release. */
  void add(B batch) {
    begun.add(batch);
    added++;
  }

  void startRound(long now) {
    int reads = added;
    added = 0;
    if (reads > 0) {
      rounds.begin(reads, now);
    }
  }

  /** Retries what is overdue, and lets out every batch that need wait no longer. */
  void release(long now) {
    rounds.tick(now);
    for (int i = 0; i < settled.size(); i++) {
      View view = settled.get(i);
      exit.leave(begun.remove(), view, view == null && fence.passesAll());
    }
    settled.clear();
    if (!begun.isEmpty() && rounds.leftBehind(now)) {
      rounds.abandon();
      while (!begun.isEmpty()) {
        exit.leave(begun.remove(), null, true);
      }
    }
  }

  private void settle(int reads, @Nullable View view) {
    for (int i = 0; i < reads; i++) {
      settled.add(view);
    }
  }
}
