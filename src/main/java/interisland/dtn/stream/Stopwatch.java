package interisland.dtn.stream;

import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.cluster.state.StateContext;

/**
 * A count of time that never runs fast, for the waits in an {@link Echo}. Elapsed time leaps when a
 * restarted gateway's count gives way to a peer's, and mission time leaps when clocks are set. So
 * this is elapsed time, less each leap of it that mission time did not share.
 *
 * @param offset mission time less elapsed time, as last seen
 * @param leaptMs the sum of those leaps
 */
record Stopwatch(long offset, long leaptMs) {
  private static final byte[] KEY = Keyspace.POST.key(40).toBytes();

  /** An ordinary commit moves the offset by less than the clocks' tolerance over this number. */
  private static final int JITTER = 100;

  /** Only in a command. */
  static long read(StateContext state) {
    Stopwatch last = load(state);
    long elapsed = state.preciseElapsed();
    long offset = state.time() - elapsed;
    if (Math.abs(offset - last.offset) > state.toleranceMs() / JITTER) {
      last = new Stopwatch(offset, last.leaptMs + Math.max(0, last.offset - offset));
      state.store().put(KEY, Cbor.encode(last));
    }
    return Math.max(0, elapsed - last.leaptMs);
  }

  /** Clocks that are set back lower the offset too, and that is no leap. */
  static void setBack(StateContext state, long byMs) {
    Stopwatch last = load(state);
    state.store().put(KEY, Cbor.encode(new Stopwatch(last.offset - byMs, last.leaptMs)));
  }

  private static Stopwatch load(StateContext state) {
    byte[] saved = state.store().get(KEY);
    return saved == null ? new Stopwatch(0, 0) : Cbor.decode(saved, Stopwatch.class);
  }
}
