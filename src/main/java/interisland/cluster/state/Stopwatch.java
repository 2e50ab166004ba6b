package interisland.cluster.state;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import org.jspecify.annotations.Nullable;

/**
 * An island's count of time that never runs fast. One process holds it at a time, and each of its
 * commands says how long it has held it, by its own timer. It begins to count only once the log has
 * given it the stopwatch, so no time is counted twice. No two timers or clocks are ever compared.
 * The time between one holder's last command and the next holder's start is lost.
 */
final class Stopwatch {
  private static final byte[] KEY = Keyspace.CLOCK.key(5).toBytes();
  private static final long NOBODY = 0;

  /**
   * The replicated part.
   *
   * @param holder the log position at which the holder took the stopwatch
   * @param takenAtMs the reading at that position
   */
  private record Dial(long holder, long takenAtMs, long heldMs) {
    long reading() {
      return takenAtMs + heldMs;
    }
  }

  /** This process's last turn as the holder, and its machine's timer when that turn began. */
  private record Turn(long holder, long began) {}

  private final StateContext state;
  private volatile Turn turn = new Turn(NOBODY, 0);
  private boolean taking;
  private @Nullable Dial dial;
  private boolean unsaved;

  /** Whether the holder proposed the command being applied. */
  private boolean fromHolder;

  Stopwatch(StateContext state) {
    this.state = state;
  }

  /** Has this leader take the stopwatch, unless it holds it. */
  @SuppressWarnings("FutureReturnValueIgnored") // after a failure it is still due
  void lead() {
    if (taking || (dial != null && dial.holder != NOBODY && dial.holder == turn.holder)) {
      return;
    }
    taking = true;
    state
        .propose(new Timekeeper.TakeStopwatch())
        .whenComplete(
            (position, failure) -> {
              taking = false;
              if (failure == null) {
                turn = new Turn(position, state.clock().machineElapsed());
              }
            });
  }

  /** Gives the stopwatch to the proposer of the command being applied. */
  long take() {
    giveTo(state.position());
    return state.position();
  }

  /** Adds this process's count to a command that it proposes. Any thread may call. */
  ByteWriter write(ByteWriter command) {
    Turn own = turn;
    long heldMs = own.holder == NOBODY ? 0 : state.clock().machineElapsed() - own.began;
    return command.varint(own.holder).varint(Math.max(0, heldMs));
  }

  /** Takes the count of the command being applied. */
  void count(ByteReader command) {
    long holder = command.varint();
    long heldMs = command.varint();
    fromHolder = false;
    if (dial != null && holder != NOBODY && holder == dial.holder) {
      fromHolder = true;
      if (heldMs > dial.heldMs) {
        set(new Dial(holder, dial.takenAtMs, heldMs));
      }
    }
  }

  /** See {@link StateContext#stopwatch}. It starts from the island's elapsed time. */
  long read() {
    return (dial == null ? set(new Dial(NOBODY, state.elapsed(), 0)) : dial).reading();
  }

  /**
   * See {@link StateContext#beginWait}. The holder's next command would add time that passed before
   * another node's, so that stops the stopwatch until a leader takes it again.
   */
  long beginWait() {
    if (!fromHolder) {
      giveTo(NOBODY);
    }
    return read();
  }

  void flush() {
    if (unsaved && dial != null) {
      state.store().put(KEY, Cbor.encode(dial));
      unsaved = false;
    }
  }

  void reload() {
    byte[] saved = state.store().get(KEY);
    dial = saved == null ? null : Cbor.decode(saved, Dial.class);
    unsaved = false;
  }

  private void giveTo(long holder) {
    set(new Dial(holder, read(), 0));
  }

  private Dial set(Dial next) {
    unsaved = true;
    dial = next;
    return next;
  }
}
