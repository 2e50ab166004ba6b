package interisland.origin.transfer;

import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import interisland.base.time.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Keeps what transfers hold within {@link Share#TRANSFERS}. Any thread may call. */
final class TransferRoom {
  /**
   * After this a transfer gives up its place, since those ahead may read as slowly as they like.
   */
  static final long WAIT_MS = 20_000;

  private final Loop loop;
  private final long limit;

  /** No piece is larger than this, unless it has a large name. */
  private final long ordinary;

  private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private long taken;
  private int turns;

  TransferRoom(HeapBudget heap, Loop loop) {
    this.loop = loop;
    limit = heap.bytesFor(Share.TRANSFERS);
    ordinary = Math.min(2 << 20, limit / 4);
  }

  /**
   * Waits until there is room for an ordinary piece, and keeps it while a piece is read and taken.
   */
  <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> read, Executor executor) {
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    change(() -> waiting.add(turn));
    if (!turn.isDone()) {
      loop.execute(() -> loop.schedule(WAIT_MS, () -> giveUp(turn)));
    }
    return turn.thenComposeAsync(_ -> read.get(), executor)
        .whenComplete((_, _) -> change(() -> turns--));
  }

  /**
   * Takes room for a piece or refuses a large one, and returns how much to give back. No piece
   * counts for more than three quarters of the room, so the largest name can be sent beside
   * ordinary ones.
   */
  synchronized long take(long bytes) {
    long charge = Math.min(bytes, limit - limit / 4);
    if (charge > ordinary && taken + charge > limit) {
      throw full();
    }
    taken += charge;
    return charge;
  }

  void giveBack(long charge) {
    change(() -> taken -= charge);
  }

  @SuppressWarnings("UndefinedEquals") // each turn is its own object
  private void giveUp(CompletableFuture<Boolean> turn) {
    synchronized (this) {
      if (!waiting.remove(turn)) {
        return;
      }
    }
    turn.completeExceptionally(full());
  }

  private static Refusal full() {
    return new Refusal(
        Refusal.Reason.TOO_MANY, "transfers hold all the memory that they may; ask again");
  }

  /** Changes the accounts, and begins the turns that then have room. */
  private void change(Runnable change) {
    List<CompletableFuture<Boolean>> begun = new ArrayList<>();
    synchronized (this) {
      change.run();
      while (!waiting.isEmpty() && taken + (turns + 1) * ordinary <= limit) {
        turns++;
        begun.add(waiting.remove());
      }
    }
    begun.forEach(turn -> turn.complete(true));
  }
}
