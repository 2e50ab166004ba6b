package interisland.base.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs {@link Store#reclaim} on a disk that is short of room, which it must not fill. */
public final class Reclaiming {
  public static final long WATCH_MS = 20;

  private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Passes take at most a tenth of the time. */
  private static final int REST_PER_PASS = 9;

  private Reclaiming() {}

  /**
   * Gives up rather than leave less free than the floor.
   *
   * @param later runs a task after {@link #WATCH_MS}
   */
  public static CompletableFuture<Boolean> start(
      Store store, Disk disk, long floorBytes, Executor background, Consumer<Runnable> later) {
    var done = CompletableFuture.supplyAsync(store::reclaim, background);
    new Runnable() {
      @Override
      public void run() {
        if (!done.isDone()) {
          if (disk.freeBytes() < floorBytes) {
            store.cancelReclaiming();
          }
          later.accept(this);
        }
      }
    }.run();
    return done;
  }

  /** When the pass after one with these times is due. */
  public static long nextNanos(long startNanos, long endNanos) {
    return endNanos + Math.max(LEAST_REST_NANOS, (endNanos - startNanos) * REST_PER_PASS);
  }
}
