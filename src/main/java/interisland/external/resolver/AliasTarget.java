package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the names to which a held alias is about to lead, so that the alias never misses. The
 * state loop owns it.
 */
final class AliasTarget {
  private static final long POLL_MS = 50;
  private static final int MAX_POLLS = 300;

  private final StateContext replica;
  private final Outside outside;
  private final Name target;
  private final Function<Name, OutsideCommand> want;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private @Nullable Name wanted;
  private int polls;

  /** The function makes the command that wants one name of the chain. */
  AliasTarget(
      StateContext replica, Outside outside, Name target, Function<Name, OutsideCommand> want) {
    this.replica = replica;
    this.outside = outside;
    this.target = target;
    this.want = want;
  }

  /**
   * Ends on the loop: with true once the chain is held or is known not to come, and with false if a
   * name of it is failing or slow, and may still come.
   */
  CompletableFuture<Boolean> fetch() {
    poll();
    return ready;
  }

  private void poll() {
    Name missing = outside.missingFrom(target);
    if (missing == null) {
      ready.complete(true);
    } else if (++polls > MAX_POLLS || (missing.equals(wanted) && !outside.isSound(missing))) {
      ready.complete(false);
    } else if (missing.equals(wanted)) {
      replica.loop().schedule(POLL_MS, this::poll);
    } else {
      wanted = missing;
      var _ =
          replica
              .propose(want.apply(missing))
              .whenCompleteAsync(
                  (coming, failure) -> {
                    if (Boolean.TRUE.equals(coming)) {
                      poll();
                    } else {
                      ready.complete(failure == null);
                    }
                  },
                  replica.loop());
    }
  }
}
