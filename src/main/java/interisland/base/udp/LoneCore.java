package interisland.base.udp;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * On a machine of one core, lets a starting gateway catch up before it optimises and warms up its
 * code. Until it has, its island has no gateway to spare. See journal/returns-on-one-core.md.
 */
public final class LoneCore {
  /** A return that takes longer has enough work to gain from optimised code. */
  private static final int MOST_SECONDS = 6;

  private LoneCore() {}

  /** Call it once the warm-up has begun. A process that may not raise a priority lowers none. */
  public static void holdBackUntil(CompletableFuture<?> caughtUp) {
    if (Runtime.getRuntime().availableProcessors() == 1) {
      holdBack(
          caughtUp.thenApply(_ -> true).completeOnTimeout(true, MOST_SECONDS, TimeUnit.SECONDS));
    }
  }

  static void holdBack(CompletableFuture<?> until) {
    List<OwnThread> threads =
        OwnThread.all().stream()
            .filter(each -> each.isNamed("C2 Compiler") || each.isNamed("warm-up"))
            .filter(each -> ThreadPriority.WRITES.grant(each.id()))
            .toList();
    threads.forEach(each -> ThreadPriority.SPARE.grant(each.id()));
    if (!threads.isEmpty()) {
      var _ = until.whenComplete((_, _) -> release());
    }
  }

  /** A thread that the warm-up has started meanwhile has its low priority too. */
  private static void release() {
    OwnThread.all().stream()
        .filter(ThreadPriority.SPARE::isOf)
        .forEach(each -> ThreadPriority.ORDINARY.grant(each.id()));
  }
}
