package interisland.origin.serial;

import static java.util.concurrent.CompletableFuture.completedFuture;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.zone.journal.Ledger;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/** Makes room for a serial's jump at an island that has no backup. Any thread may call. */
public final class Headroom {
  private static final long POLL_MS = 10;
  private static final int MOST_POLLS = 300;

  private final StateContext state;
  private final OwnSerials serials;

  public Headroom(StateContext state, Ledger ledger) {
    this.state = state;
    serials = new OwnSerials(state, ledger);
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
    if (!isShort(apex, serial)) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> settled = new CompletableFuture<>();
    return state
        .propose(new CeilingCommand.Raise(apex, serial))
        .thenAcceptAsync(round -> poll(round, MOST_POLLS, settled), state.loop())
        .thenCompose(_ -> settled);
  }

  /** Whether the island has no backup, and this serial would leave the apex short of room. */
  boolean isShort(Name apex, int serial) {
    IslandSerials island = IslandSerials.read(state);
    Line line = serials.lineAt(apex, ApexSerials.read(state.store(), apex));
    OptionalInt last = serials.serialAt(apex);
    return island.backups == IslandSerials.Backups.NONE
        && line != null
        && last.isPresent()
        && Serials.isAtLeast(serial, last.getAsInt())
        && line.height(last.getAsInt()) + Line.distance(last.getAsInt(), serial)
            > line.limit(island.now(state), island.settled) - CeilingWatch.LEAST_ROOM;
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
