package interisland.cluster.state;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Long work that a leader does as a series of small commands, one at a time, so that other commands
 * pass between them. The state loop owns it.
 */
public final class LeaderTask {
  private final StateContext replica;
  private final Supplier<@Nullable Command<?>> next;
  private boolean inFlight;

  /** The supplier gives the command that is due, or null. */
  public LeaderTask(StateContext replica, Supplier<@Nullable Command<?>> next) {
    this.replica = replica;
    this.next = next;
  }

  /**
   * Starts the series, unless it is running. After a failure, or while the followers are behind, it
   * waits for the next call.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // work that failed is still due
  public void lead() {
    if (inFlight || !replica.leads() || !replica.log().majorityKeepsUp()) {
      return;
    }
    Command<?> command = next.get();
    if (command != null) {
      inFlight = true;
      replica
          .propose(command)
          .whenComplete(
              (result, failure) -> {
                inFlight = false;
                if (failure == null) {
                  replica.loop().execute(this::lead);
                }
              });
    }
  }
}
