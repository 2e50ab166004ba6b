package interisland.origin.serial;

import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import java.util.concurrent.CompletableFuture;

/** Makes room for a serial's jump at an island that has no backup. Any thread may call. */
public final class Headroom {
  private static final long POLL_MS = 10;
  private static final int MOST_POLLS = 300;

  private final Ceilings ceilings;
  private final IslandState state;

  public Headroom(Ceilings ceilings) {
    this.ceilings = ceilings;
    state = ceilings.state();
  }

  /**
   * Ends once the apex may take this serial, or it is clear that it may not. It never fails: the
   * change itself is refused, with the reason.
   */
  public CompletableFuture<?> makeFor(Name apex, int serial) {
    return completedFuture(true)
        .thenComposeAsync(_ -> raise(apex, serial), state.loop())
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> raise(Name apex, int serial) {
    if (!ceilings.mayRaise(IslandSerials.read(state), apex, serial)) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> settled = new CompletableFuture<>();
    return state
        .propose(new CeilingCommand.Raise(apex, serial))
        .thenAcceptAsync(round -> poll(round, MOST_POLLS, settled), state.loop())
        .thenCompose(_ -> settled);
  }

  private void poll(long round, int left, CompletableFuture<Boolean> settled) {
    IslandSerials island = IslandSerials.read(state);
    boolean over = island.pending == null || island.settled >= round;
    if (over || left == 0) {
      settled.complete(over);
    } else {
      state.loop().schedule(POLL_MS, () -> poll(round, left - 1, settled));
    }
  }
}
