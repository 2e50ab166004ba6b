package interisland.cluster.apply;

import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Effects;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A node's way from its start to its island's present, by the leader's {@link Effects}. It asks for
 * them until the leader has next to none left, or they bring it no nearer, and the node opens its
 * session only then. The raft loop gathers them while the state loop redoes the last, so that the
 * slower that is, the fewer times the machine has to reload.
 */
public final class Return {
  /** The most that waits here, unless one answer is larger. */
  private static final int WINDOW_BYTES = 12 << 20;

  /** While more is on its way, less than this is not worth a reload of the machine. */
  private static final int LEAST_RUN_BYTES = WINDOW_BYTES / 2;

  /** Once no more than this is missing, the log is as quick. */
  private static final int LAST_BYTES = 256 << 10;

  /**
   * Each run costs a reload of the machine, during which the island goes on. After so many in a row
   * that have not narrowed the gap, the log is the better way, as it needs no reload.
   */
  private static final int MAX_FUTILE_RUNS = 2;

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

  /** How far a peer has said that the log is committed. This node's own may be far behind. */
  private long present;

  /** The fewest entries that were missing at the start of a run. */
  private long leastGap = Long.MAX_VALUE;

  private int futileRuns;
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

  /** Takes an answer from a peer whose log is committed at least this far. */
  public synchronized void received(long after, ByteBuffer frames, long committed) {
    present = Math.max(present, committed);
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
    if (!forDraft && !run.isEmpty()) {
      noteGap(Math.max(present, committed) - applied);
    }
    askAhead();
    return run;
  }

  private void noteGap(long entries) {
    futileRuns = entries < leastGap ? 0 : futileRuns + 1;
    leastGap = Math.min(leastGap, entries);
    ended |= futileRuns >= MAX_FUTILE_RUNS;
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
