package interisland.cluster.state;

import interisland.base.time.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Slows the state loop's quick polls while nothing happens, so that an idle gateway seldom wakes.
 * The state loop owns it, once its polls have been added.
 */
final class Doze {
  static final long PAUSE_MS = 500;

  /**
   * Longer than between the clock reports of an island with several gateways, which never dozes.
   */
  private static final long AFTER_NANOS = 11_000_000_000L;

  /** Time for the polls to propose whatever a heartbeat has made due. */
  private static final long AFTER_ROUTINE_NANOS = 1_000_000_000L;

  private final class Poll {
    final long pauseMs;
    final Runnable task;
    boolean quick = true;

    Poll(long pauseMs, Runnable task) {
      this.pauseMs = pauseMs;
      this.task = task;
    }

    void runQuickly() {
      task.run();
      quick = loop.nanos() - quickUntil < 0;
      dozing |= !quick;
      if (quick) {
        loop.soon(pauseMs, this::runQuickly);
      }
    }

    void runIfDozing() {
      if (!quick) {
        task.run();
      }
    }
  }

  private final Loop loop;
  private final List<Poll> polls = new CopyOnWriteArrayList<>();
  private long quickUntil;
  private boolean dozing;

  Doze(Loop loop) {
    this.loop = loop;
    quickUntil = loop.nanos() + AFTER_NANOS;
  }

  /** As {@link Loop#repeat}. Any thread may call. */
  void repeat(long pauseMs, Runnable task) {
    if (pauseMs >= PAUSE_MS) {
      loop.repeat(pauseMs, task);
      return;
    }
    Poll poll = new Poll(pauseMs, task);
    polls.add(poll);
    loop.soon(pauseMs, poll::runQuickly);
    loop.repeat(PAUSE_MS, poll::runIfDozing);
  }

  /** Something has happened, so the polls return to their own pace. */
  void stir() {
    stirFor(AFTER_NANOS);
  }

  /** For any entry, even one of {@linkplain Command#routine routine} commands. */
  void stirBriefly() {
    stirFor(AFTER_ROUTINE_NANOS);
  }

  private void stirFor(long nanos) {
    long now = loop.nanos();
    quickUntil = now + Math.max(quickUntil - now, nanos);
    if (dozing) {
      dozing = false;
      for (Poll poll : polls) {
        if (!poll.quick) {
          poll.quick = true;
          loop.execute(poll::runQuickly);
        }
      }
    }
  }
}
