package interisland.cluster.state;

import interisland.base.health.Failures;
import java.util.Iterator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
  private int proposed;
  private int applied;
  private boolean making;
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
    if (ended && applied == proposed) {
      result.complete(applied);
    } else if (!ended && !making && proposed - applied < MAX_UNAPPLIED) {
      making = true;
      int index = proposed;
      after(
          CompletableFuture.supplyAsync(
              () -> Optional.<Command<?>>ofNullable(commands.apply(index)), replica.background()),
          this::made);
    }
  }

  private void made(Optional<Command<?>> command) {
    making = false;
    ended = command.isEmpty();
    if (command.isPresent()) {
      proposed++;
      after(replica.propose(command.get()), _ -> applied++);
    }
  }

  private <T> void after(CompletableFuture<T> first, Consumer<T> step) {
    first.whenCompleteAsync(
        (value, failure) -> {
          if (failure != null) {
            result.completeExceptionally(Failures.cause(failure));
          } else if (!result.isDone()) {
            step.accept(value);
            proceed();
          }
        },
        replica.loop());
  }
}
