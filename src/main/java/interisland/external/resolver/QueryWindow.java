package interisland.external.resolver;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Keeps at most so many queries under way, and starts the others in order. One loop owns it. */
final class QueryWindow {
  /** How many names may wait for queries that no look awaits. The others try at their next look. */
  static final int MOST_ASIDE = 10_000;

  final Executor loop;
  private final Queue<CompletableFuture<Boolean>> waiting = new ArrayDeque<>();
  private int free;

  QueryWindow(Executor loop, int size) {
    this.loop = loop;
    free = size;
  }

  <T> CompletableFuture<T> send(Supplier<CompletableFuture<T>> query) {
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    if (free > 0) {
      free--;
      turn.complete(true);
    } else {
      waiting.add(turn);
    }
    return turn.thenCompose(_ -> query.get()).whenComplete((_, _) -> loop.execute(this::passOn));
  }

  /** The queries that still wait are never sent, and their futures never end. */
  void close() {
    waiting.clear();
  }

  private void passOn() {
    CompletableFuture<Boolean> next = waiting.poll();
    if (next == null) {
      free++;
    } else {
      next.complete(true);
    }
  }
}
