package interisland.zone;

import interisland.base.health.Failures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Shares tasks between the caller and its helpers. The caller never waits for a helper to begin, so
 * it may be one of them.
 */
final class SharedTasks {
  private SharedTasks() {}

  static <T> void run(List<T> inputs, Consumer<T> task, Executor helpers) {
    var _ =
        map(
            inputs,
            input -> {
              task.accept(input);
              return input;
            },
            helpers);
  }

  /** Returns once every task has ended, and throws if one has failed. */
  static <T, R> List<R> map(List<T> inputs, Function<T, R> task, Executor helpers) {
    List<CompletableFuture<R>> results =
        inputs.stream().map(_ -> new CompletableFuture<R>()).toList();
    AtomicInteger taken = new AtomicInteger();
    Runnable work =
        () -> {
          for (int next; (next = taken.getAndIncrement()) < inputs.size(); ) {
            T input = inputs.get(next);
            var _ = results.get(next).completeAsync(() -> task.apply(input), Runnable::run);
          }
        };
    for (int helper = 1; helper < inputs.size(); helper++) {
      helpers.execute(work);
    }
    work.run();
    Failures.await(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
    return results.stream().map(CompletableFuture::join).toList();
  }
}
