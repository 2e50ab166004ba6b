package interisland.origin.transfer;

import interisland.base.time.Loop;
import interisland.origin.update.Updater;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Gives requests their turns on a loop, and knows how long they wait for them. Any thread may call.
 */
final class TimedTurns implements Executor {
  /** A queue of at most this many requests is soon worked off, however long a stall has kept it. */
  private static final int FEW = 64;

  private final Loop loop;
  private final Queue<Long> queuedAt = new ArrayDeque<>();

  TimedTurns(Loop loop) {
    this.loop = loop;
  }

  /** Whether one more request would wait for longer than {@link Updater#MAX_QUEUED_NANOS}. */
  synchronized boolean areLate() {
    return queuedAt.size() > FEW && loop.nanos() - queuedAt.element() > Updater.MAX_QUEUED_NANOS;
  }

  @Override
  public synchronized void execute(Runnable request) {
    queuedAt.add(loop.nanos());
    loop.execute(
        () -> {
          synchronized (this) {
            queuedAt.remove();
          }
          request.run();
        });
  }
}
