package interisland.state;

import interisland.time.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps the leader from proposing the slices of long work faster than its followers can apply them.
 * The log does not wait for that, and a node that is far behind can serve nothing. The state loop
 * owns it.
 */
public final class Stride {
  /** A majority is never more than twice this many slices behind. */
  public static final int SLICES = 16;

  /** The longest pause between slices, and so all that one slow node can cost the others. */
  static final long MAX_REST_MS = 100;

  private static final long LOOK_MS = 2;

  private final Loop loop;
  private final Runnable resume;
  private Supplier<CompletableFuture<?>> majority = () -> CompletableFuture.completedFuture(true);
  private CompletableFuture<?> reached = majority.get();
  private LongSupplier builtByAll = () -> Long.MAX_VALUE;
  private int slices;
  private long lastSlice;
  private long sliceBefore;
  private long restMs;
  private long restedMs;
  private boolean waiting;

  /** The task runs on the loop when a wait has ended. */
  public Stride(Loop loop, Runnable resume) {
    this.loop = loop;
    this.resume = resume;
  }

  /** Watches the followers through the read fence. Call it before the start. */
  public void keepUpWith(Views views) {
    keepUpWith(() -> views.readAtLeast(views.latest().position()), views::builtByAll);
  }

  /**
   * Says how to watch the followers.
   *
   * @param applied each of its futures ends once a majority has applied all that this node had
   * @param slowest the position of the slowest node that still gets on
   */
  void keepUpWith(Supplier<CompletableFuture<?>> applied, LongSupplier slowest) {
    majority = applied;
    builtByAll = slowest;
  }

  /** Does one slice, as part of a command. */
  public void slice(Replica replica, Runnable work) {
    long start = loop.nanos();
    work.run();
    replica.makeView();
    sliceTook(replica.position(), loop.nanos() - start);
  }

  void sliceTook(long position, long nanos) {
    sliceBefore = lastSlice;
    lastSlice = position;
    restedMs = 0;
    restMs = Math.min(MAX_REST_MS, restMs + nanos / 1_000_000);
  }

  /**
   * Whether the next slice may be proposed now. A rest as long as the last slice leaves the
   * processors to lookups, and it goes on until every node has applied the one before.
   */
  public boolean mayStep() {
    if (waiting) {
      return false;
    }
    if (restMs == 0 && restedMs < MAX_REST_MS && builtByAll.getAsLong() < sliceBefore) {
      restMs = LOOK_MS;
    }
    if (restMs > 0) {
      waiting = true;
      restedMs += restMs;
      loop.schedule(restMs, this::carryOn);
      restMs = 0;
    } else if (slices == SLICES && !reached.isDone()) {
      waiting = true;
      var _ = reached.whenCompleteAsync((_, _) -> carryOn(), loop);
    } else {
      if (slices == SLICES) {
        slices = 0;
        reached = majority.get();
      }
      slices++;
    }
    return !waiting;
  }

  private void carryOn() {
    waiting = false;
    resume.run();
  }
}
