package interisland.cluster.apply;

import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Effects;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A node's way from its start to its island's present, by the leader's {@link Effects}. It asks for
 * them until the leader has next to none left, and the node opens its session only then. The raft
 * loop gathers them while the state loop redoes the last, so that the slower that is, the fewer
 * times the machine has to reload.
 */
public final class Return {
  /** The most that waits here, unless one answer is larger. */
  private static final int WINDOW_BYTES = 12 << 20;

  /** While more is on its way, less than this is not worth a reload of the machine. */
  private static final int LEAST_RUN_BYTES = WINDOW_BYTES / 2;

  /** Once no more than this is missing, the log is as quick. */
  private static final int LAST_BYTES = 256 << 10;

  private static final int PATIENCE_TICKS = 4;

  /** Ticks that waited behind a long task come together, and count as one. */
  private static final long LEAST_TICK_NANOS = 400_000_000;

  private final long cluster;
  private final LongSupplier nanos;
  private final LongConsumer ask;
  private final Deque<Effects> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private long reached;
  private long asked = -1;
  private boolean mayBeLastQuestion;
  private boolean atEnd = true;
  private boolean ended;

  /** Whether the leader has once had no more to give. */
  private boolean drained;

  private boolean stalled;
  private int silentTicks;
  private long tickedNanos;

  /** {@code ask} asks the leader for the effects after a position. */
  Return(long cluster, LongSupplier nanos, LongConsumer ask) {
    this.cluster = cluster;
    this.nanos = nanos;
    this.ask = ask;
  }

  /** Whether the rest is to be applied from the log. */
  synchronized boolean isOver() {
    return ended && waiting.isEmpty();
  }

  /** The leader has no effects for this node, which goes on with those that it has. */
  public synchronized void end() {
    ended = true;
  }

  /** Asks again, as a message may be lost, and gives up on a leader that does not answer. */
  public synchronized void tick() {
    if (asked >= 0 && !ended && nanos.getAsLong() - tickedNanos >= LEAST_TICK_NANOS) {
      ended = ++silentTicks > PATIENCE_TICKS;
      send();
    }
  }

  /** Repeats the question, if it went to nobody or another leader has come. */
  public synchronized void askAgain() {
    silentTicks = 0;
    if (asked >= 0 && !ended) {
      send();
    }
  }

  public synchronized void received(long after, byte[] frames) {
    if (after != asked) {
      return;
    }
    List<Effects> effects = Effects.parse(cluster, frames);
    long bytes = effects.stream().mapToLong(Effects::size).sum();
    waiting.addAll(effects);
    waitingBytes += bytes;
    reached = effects.isEmpty() ? after : effects.getLast().to().position();
    atEnd = bytes < EffectLog.READ_BYTES;
    drained |= atEnd;
    ended |= atEnd && mayBeLastQuestion && bytes < LAST_BYTES;
    asked = -1;
    silentTicks = 0;
    askAhead();
  }

  synchronized void stalled() {
    stalled = true;
  }

  /**
   * Whether a draft at this position, for which there are no effects now, is to be given to the
   * machine. That is slow, so it goes before the last question.
   */
  synchronized boolean needsMachine(long position) {
    return ((ended || drained) && waiting.isEmpty()) || stalled || hasGapAfter(position);
  }

  /**
   * The committed effects that lead on from a position without a gap.
   *
   * @param forDraft whether they need no reload of the machine
   */
  synchronized List<Effects> take(long applied, long committed, boolean forDraft) {
    List<Effects> run = new ArrayList<>();
    if (!forDraft && asked >= 0 && !ended && !atEnd && waitingBytes < LEAST_RUN_BYTES) {
      return run;
    }
    long at = applied;
    while (!waiting.isEmpty()
        && (waiting.element().from() < at
            || (waiting.element().from() == at
                && waiting.element().to().position() <= committed))) {
      Effects next = waiting.remove();
      waitingBytes -= next.size();
      if (next.from() == at) {
        run.add(next);
        at = next.to().position();
      }
    }
    askAhead();
    return run;
  }

  /** Whether the next entry must come from the log, because the effects start later. */
  synchronized boolean hasGapAfter(long applied) {
    return !waiting.isEmpty() && waiting.element().from() > applied;
  }

  /**
   * Called when nothing is being redone, so that the answer is all that the node still lacks.
   *
   * @param forDraft whether the machine has yet to load, so that another question is to follow
   */
  synchronized void askForTheRest(long applied, boolean forDraft) {
    if (asked < 0 && !ended && waiting.isEmpty()) {
      asked = Math.max(applied, reached);
      mayBeLastQuestion = !forDraft;
      send();
    }
  }

  private void askAhead() {
    if (asked < 0 && !ended && !atEnd && waitingBytes < WINDOW_BYTES) {
      asked = reached;
      mayBeLastQuestion = false;
      send();
    }
  }

  private void send() {
    tickedNanos = nanos.getAsLong();
    ask.accept(asked);
  }
}
