package interisland.cluster.state;

import interisland.base.health.Failures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proposes large commands in order. Each is made in the background while those before it go through
 * the log, so few are on the heap, and other commands pass between them. The state loop owns it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // every failure reaches the result
public final class CommandSeries {
  private static final int MAX_UNAPPLIED = 3;

  /** Makes the command that carries one of several parts. */
  public interface PartCommand {
    Command<?> of(int index, byte[] part, boolean last);
  }

  private final StateContext replica;
  private final IntFunction<@Nullable Command<?>> commands;
  private final CompletableFuture<Integer> result = new CompletableFuture<>();

  /** The commands that are being made, in order. None follows an empty one. */
  private final Deque<CompletableFuture<Optional<Command<?>>>> making = new ArrayDeque<>();

  private int proposed;
  private int applied;
  private boolean ended;

  private CommandSeries(StateContext replica, IntFunction<@Nullable Command<?>> commands) {
    this.replica = replica;
    this.commands = commands;
  }

  /**
   * Gives the number of commands once all are applied, or else the first failure. A command may
   * have been proposed before the one ahead of it is refused, so each must check that it follows.
   * Any thread may call.
   *
   * @param commands gives the command with each index in turn, and null after the last
   */
  public static CompletableFuture<Integer> propose(
      StateContext replica, IntFunction<@Nullable Command<?>> commands) {
    CommandSeries series = new CommandSeries(replica, commands);
    replica.loop().execute(series::proceed);
    return series.result;
  }

  /** Proposes one command for each part, in order. */
  public static CompletableFuture<Integer> propose(
      StateContext replica, Iterator<byte[]> parts, PartCommand command) {
    return propose(
        replica,
        index -> parts.hasNext() ? command.of(index, parts.next(), !parts.hasNext()) : null);
  }

  private void proceed() {
    while (!ended && !making.isEmpty() && making.getFirst().state() == Future.State.SUCCESS) {
      Optional<Command<?>> command = making.removeFirst().resultNow();
      ended = command.isEmpty();
      if (command.isPresent()) {
        proposed++;
        after(replica.propose(command.get()), () -> applied++);
      }
    }
    if (ended && applied == proposed) {
      result.complete(applied);
    }
    while (!ended && proposed - applied + making.size() < MAX_UNAPPLIED) {
      makeNext();
    }
  }

  /** Each begins as the last ends, without waiting for a turn on the state loop. */
  private void makeNext() {
    int index = proposed + making.size();
    CompletableFuture<Boolean> follows =
        making.isEmpty()
            ? CompletableFuture.completedFuture(true)
            : making.getLast().thenApply(Optional::isPresent);
    making.add(
        follows.thenApplyAsync(
            more -> Optional.ofNullable(more && !result.isDone() ? commands.apply(index) : null),
            replica.background()));
    after(making.getLast(), () -> {});
  }

  private void after(CompletableFuture<?> first, Runnable step) {
    first.whenCompleteAsync(
        (_, failure) -> {
          if (failure != null) {
            result.completeExceptionally(Failures.cause(failure));
          } else if (!result.isDone()) {
            step.run();
            proceed();
          }
        },
        replica.loop());
  }
}
