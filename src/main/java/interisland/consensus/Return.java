package interisland.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A node's way from its start to its island's present, by the leader's {@link Effects}. It asks for
 * them until the leader has next to none left, and the node opens its session only then. The state
 * loop owns it.
 */
final class Return {
  /** The most that waits here, unless one answer is larger. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** Once no more than this is missing, the log is as quick. */
  private static final int LAST_BYTES = 256 << 10;

  private static final int PATIENCE_TICKS = 4;

  /** Ticks that waited behind a long task come together, and count as one. */
  private static final long LEAST_TICK_NANOS = 400_000_000;

  private final LongSupplier nanos;
  private final LongConsumer ask;
  private final Deque<Effects> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long reached;
  private long asked = -1;
  private boolean askedWithNoneWaiting;
  private boolean atEnd;
  private boolean ended;
  private int silentTicks;
  private long tickedNanos;

  /** {@code ask} asks the leader for the effects after a position. */
  Return(LongSupplier nanos, LongConsumer ask) {
    this.nanos = nanos;
    this.ask = ask;
  }

  /** Whether the rest is to be applied from the log. */
  boolean isOver() {
    return ended && waiting.isEmpty();
  }

  /** The leader has no effects for this node, which goes on with those that it has. */
  void end() {
    ended = true;
  }

  /** Asks again, as a message may be lost, and gives up on a leader that does not answer. */
  void tick() {
    if (asked >= 0 && !ended && nanos.getAsLong() - tickedNanos >= LEAST_TICK_NANOS) {
      ended = ++silentTicks > PATIENCE_TICKS;
      send();
    }
  }

  /** The question went to nobody, or another leader has come. */
  void askAgain() {
    silentTicks = 0;
    if (asked >= 0 && !ended) {
      send();
    }
  }

  void received(long after, List<Effects> effects) {
    if (after != asked) {
      return;
    }
    long bytes = effects.stream().mapToLong(each -> each.length()).sum();
    waiting.addAll(effects);
    waitingBytes += bytes;
    reached = effects.isEmpty() ? after : effects.getLast().to().position();
    atEnd = bytes < EffectLog.READ_BYTES;
    ended |= atEnd && askedWithNoneWaiting && bytes < LAST_BYTES;
    asked = -1;
    silentTicks = 0;
    askIfDue(after);
  }

  /** The committed effects that lead on from a position without a gap. */
  List<Effects> take(long applied, long committed) {
    List<Effects> run = new ArrayList<>();
    long at = applied;
    while (!waiting.isEmpty()
        && (waiting.element().from() < at
            || (waiting.element().from() == at
                && waiting.element().to().position() <= committed))) {
      Effects next = waiting.remove();
      waitingBytes -= next.length();
      if (next.from() == at) {
        run.add(next);
        at = next.to().position();
      }
    }
    if (!run.isEmpty() && !atEnd) {
      askIfDue(at);
    }
    return run;
  }

  /** Whether the next entry must come from the log, because the effects start later. */
  boolean hasGapAfter(long applied) {
    return !waiting.isEmpty() && waiting.element().from() > applied;
  }

  /** At the leader's end it waits for all to be redone, so that the next answer is the rest. */
  void askIfDue(long applied) {
    if (asked < 0 && !ended && (atEnd ? waiting.isEmpty() : waitingBytes < WINDOW_BYTES)) {
      asked = Math.max(applied, reached);
      askedWithNoneWaiting = waiting.isEmpty();
      send();
    }
  }

  private void send() {
    tickedNanos = nanos.getAsLong();
    ask.accept(asked);
  }
}
