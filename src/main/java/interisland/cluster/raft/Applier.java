package interisland.cluster.raft;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies committed entries from the log on disk, one a task, and writes checkpoints in the
 * background. The state loop owns it; the methods that the raft loop calls say so.
 */
final class Applier {
  /** Told on the raft loop. */
  interface Listener {
    /** A sealed checkpoint lies in scratch. */
    void checkpointed(Checkpoint sealed, long logBytes);

    void checkpointFailed(RuntimeException cause);

    /** The leader's effects after a position are wanted; see {@link Return}. */
    void wantsEffects(long after);

    /** A member has called for a {@link SwitchTrial} at this position. */
    void trialCalled(Member caller, long position, CompletableFuture<Map<String, Long>> digest);

    void reachedFinalEntry();

    /** Applying has stopped, and needs a {@link #load}. */
    void failed(LogStore source, RuntimeException cause);
  }

  /** While work goes on, checkpoints that are not asked for take at most a tenth of the time. */
  private static final int REST_PER_CHECKPOINT = 9;

  private static final long LULL_MS = 2000;

  /** In a lull a checkpoint is due at this share of the usual work. */
  private static final int LULL_DIVISOR = 4;

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RULING_MS = 100;

  /** What an entry costs to replay besides its bytes, as bytes. */
  private static final int ENTRY_OVERHEAD = 256;

  private final DataFolder data;
  private final Environment around;
  private final CheckpointPolicy policy;
  private final ReplicatedState state;
  private final Proposer proposer;
  private final FailedEntries failures;
  private final Comparer comparer;
  private final Witnesses witnesses;
  private final EffectLog effects;
  private final Stretches stretches;
  private final Listener listener;
  private final AtomicBoolean stepDue = new AtomicBoolean();
  private volatile @Nullable LogStore newestLog;
  private volatile long committed;
  private volatile long applied;
  private volatile @Nullable Mark finalEntry;
  private volatile boolean returned;
  private volatile boolean sharesFiles = true;
  private volatile @Nullable Checkpoint newestCheckpoint;

  private @Nullable LogStore log;
  private boolean sound;
  private long bytesSinceCheckpoint;
  private long savedReplayNanos;
  private volatile @Nullable Return returning;
  private boolean watchingForLull;
  private boolean lull;
  private long checkpointed;
  private long wanted;
  private long restUntilNanos;
  private boolean writing;
  private boolean awaitingRuling;

  /** The last checkpoint could not be written. Only another clears the alarm. */
  private boolean failed;

  Applier(
      DataFolder data,
      Environment around,
      CheckpointPolicy policy,
      ReplicatedState state,
      Proposer proposer,
      FailedEntries failures,
      Comparer comparer,
      Witnesses witnesses,
      Listener listener) {
    this.data = data;
    this.around = around;
    this.policy = policy;
    this.state = state;
    this.proposer = proposer;
    this.failures = failures;
    this.comparer = comparer;
    this.witnesses = witnesses;
    this.listener = listener;
    effects = new EffectLog(data.effects(), around);
    stretches = new Stretches(state, effects);
    restUntilNanos = around.state().nanos();
  }

  long applied() {
    return applied;
  }

  long committed() {
    return committed;
  }

  /** The entry after which none is applied, once the state is there. Any thread may call. */
  @Nullable Mark finalEntry() {
    return finalEntry;
  }

  /** The digest of the whole state at the final entry. Any thread may call. */
  CompletableFuture<Map<String, Long>> digestFinalState() {
    return CompletableFuture.completedFuture(true)
        .thenComposeAsync(
            _ -> {
              if (!sound || !state.isFinal()) {
                throw new Refusal(Refusal.Reason.UNAVAILABLE, "its state is being replaced");
              }
              return digestAll();
            },
            around.state());
  }

  private CompletableFuture<Map<String, Long>> digestAll() {
    return CompletableFuture.supplyAsync(state.beginWholeDigest(), around.background());
  }

  /**
   * From the raft loop: reads this log from now on, from the checkpoint if the state is no good.
   * The pin keeps its files from a later checkpoint's sweep, and is closed once they have been
   * read.
   */
  void load(LogStore source, Checkpoint checkpoint, PinnedCheckpoint pin) {
    newestLog = source;
    committed = 0;
    published(checkpoint);
    around
        .state()
        .execute(
            () -> {
              try (pin) {
                if (source.equals(newestLog)) {
                  follow(source, checkpoint);
                }
              }
            });
  }

  /** From the raft loop: the log is about to close. */
  void unload() {
    newestLog = null;
  }

  /** For the calls that a store takes from any thread. */
  Store store() {
    return state.store();
  }

  /** The state loop owns them. */
  Witnesses witnesses() {
    return witnesses;
  }

  /** Any thread may read them. */
  EffectLog effects() {
    return effects;
  }

  /** Whether the node has yet to end its {@link Return}. Any thread may call. */
  boolean isReturning() {
    return !returned;
  }

  /** From the raft loop: tells the {@link Return} something, if it is under way. */
  void onReturn(Consumer<Return> news) {
    Return way = returning;
    if (way != null) {
      news.accept(way);
      wake();
    }
  }

  /** From the raft loop. */
  void published(Checkpoint checkpoint) {
    newestCheckpoint = checkpoint;
  }

  /** From the raft loop. */
  void commit(long position) {
    if (position > committed) {
      committed = position;
      wake();
    }
  }

  /** From the raft loop: goes back to a checkpoint, and applies the log from there once more. */
  void reapply(PinnedCheckpoint pin) {
    around
        .state()
        .execute(
            () -> {
              try (pin) {
                LogStore source = log;
                if (source != null && sound && returned && source.equals(newestLog)) {
                  // A start must not redo the effects of the first time.
                  wanted = Math.max(wanted, applied);
                  guarded(
                      source,
                      () -> restore(new Checkpoint(pin.folder(), pin.manifest()).glanced()));
                  wake();
                }
              }
            });
  }

  /** Whether the machine's files may be links to the last checkpoint's. Any thread may call. */
  void shareFiles(boolean allowed) {
    sharesFiles = allowed;
  }

  /** Has a checkpoint written at or past a position. Any thread may call. */
  void requestCheckpoint(long position) {
    around
        .state()
        .execute(
            () -> {
              wanted = Math.max(wanted, position);
              wake();
            });
  }

  private void follow(LogStore source, Checkpoint checkpoint) {
    log = source;
    failures.follow(source);
    checkpointed = checkpoint.position();
    if (!sound || applied < checkpoint.position()) {
      try {
        guarded(source, () -> take(source, checkpoint));
      } catch (RuntimeException e) {
        // A folder that lost the node's trust is set aside, pinned or not. The next load restores.
        if (source.equals(newestLog)) {
          throw e;
        }
      }
    }
    wake();
  }

  private void restore(Checkpoint checkpoint) {
    finalEntry = null;
    witnesses.restoring();
    state.restore(checkpoint);
    state.store().onDamage(this::damaged);
    applied = checkpoint.position();
    bytesSinceCheckpoint = 0;
    stretches.restored();
    savedReplayNanos = stretches.replayNanos();
    sound = true;
    if (returned) {
      proposer.restored(state.mark().voters());
    }
  }

  /** Whichever thread meets damage in the store, the node goes back to its checkpoint. */
  private void damaged(DamagedException damage) {
    around.state().execute(() -> giveUpState(requireNonNull(log), damage));
  }

  private void giveUpState(LogStore source, UncheckedIOException cause) {
    sound = false;
    finalEntry = null;
    around.raft().execute(() -> listener.failed(source, cause));
  }

  /** Until the node has first returned, it goes on from a checkpoint by effects. */
  private void take(LogStore source, Checkpoint checkpoint) {
    restore(checkpoint);
    LOG.info("opened the checkpoint at {}", applied);
    if (!returned && source.orderedSkip() <= applied) {
      stretches.redoOwn(mark -> holds(source, mark));
      applied = state.mark().position();
    }
    if (!returned) {
      returning =
          new Return(
              state.cluster(),
              around.state()::nanos,
              after -> around.raft().execute(() -> listener.wantsEffects(after)));
      LOG.info("at {} by its own effects", applied);
    }
  }

  private static boolean holds(LogStore source, Mark mark) {
    LogRecord entry = source.entry(mark.position());
    return entry != null && entry.term() == mark.term();
  }

  /** Takes a step of the return, unless that is to apply the next entry from the log. */
  private boolean isEntryDue(LogStore source, Return way, long limit) {
    List<Effects> run = way.take(applied, limit);
    if (!run.isEmpty()) {
      guarded(source, () -> stretches.redo(run));
      applied = state.mark().position();
      failures.applied(applied, new ReplicatedState.Nothing());
      wake();
      return false;
    }
    way.askForTheRest(applied);
    if (way.isOver()) {
      LOG.info("at {} by the leader's effects, with the log committed to {}", applied, limit);
      returning = null;
      returned = true;
      proposer.restored(state.mark().voters());
      // Its code is yet to be compiled, and it has lookups to answer.
      restUntilNanos = around.state().nanos() + Math.min(dueNanos(), unsavedNanos());
      watchForLull();
    }
    return returned || way.hasGapAfter(applied);
  }

  private void wake() {
    if (!stepDue.getAndSet(true)) {
      around.state().execute(this::step);
    }
  }

  private void step() {
    stepDue.set(false);
    LogStore source = log;
    long limit = committed;
    if (source == null || !sound || awaitingRuling || !source.equals(newestLog)) {
      return;
    }
    if (stopAtFinalEntry(source)) {
      return;
    }
    Return way = returning;
    if (way != null && !isEntryDue(source, way, limit)) {
      return;
    }
    if (applied < limit) {
      LogRecord entry = read(source);
      if (entry == null) {
        return;
      }
      guarded(source, () -> advance(source, entry, limit));
      if (awaitingRuling) {
        return;
      }
    }
    if (stopAtFinalEntry(source)) {
      return;
    }
    if (sound && isCheckpointDue()) {
      guarded(source, this::checkpoint);
    }
    if (applied < committed) {
      wake();
    }
  }

  /**
   * Returns whether the state is at the final entry, where all that is left to do is a checkpoint.
   * The state may have got there by the log, by effects or by a checkpoint.
   */
  private boolean stopAtFinalEntry(LogStore source) {
    if (sound && finalEntry == null) {
      guarded(source, this::noteFinalEntry);
    }
    if (finalEntry != null && isCheckpointDue()) {
      guarded(source, this::checkpoint);
    }
    return !sound || finalEntry != null;
  }

  private void noteFinalEntry() {
    if (state.isFinal()) {
      finalEntry = state.mark();
      returning = null;
      returned = true;
      proposer.giveUp(Proposer.SWITCHING);
      around.raft().execute(listener::reachedFinalEntry);
    }
  }

  /** A failure to read leaves the state as good as it was. */
  private @Nullable LogRecord read(LogStore source) {
    try {
      LogRecord entry = source.entry(applied + 1);
      if (entry == null) {
        throw new MalformedException("the log lacks entry " + (applied + 1));
      }
      return entry;
    } catch (UncheckedIOException | MalformedException e) {
      around.raft().execute(() -> listener.failed(source, e));
      return null;
    }
  }

  private void advance(LogStore source, LogRecord entry, long limit) {
    long start = around.state().nanos();
    switch (failures.rule(source, entry.position(), limit, state.mark().voters())) {
      case WAIT -> {
        awaitingRuling = true;
        around
            .state()
            .schedule(
                RULING_MS,
                () -> {
                  awaitingRuling = false;
                  wake();
                });
      }
      case SKIP -> {
        passed(entry, state.skip(entry), start);
        wanted = Math.max(wanted, applied);
      }
      case APPLY -> {
        int format = state.format();
        ReplicatedState.Outcome outcome;
        try {
          outcome = state.apply(entry);
        } catch (UncheckedIOException e) {
          throw e;
        } catch (RuntimeException | StackOverflowError e) {
          // At once, so that no other task meets a state that is half changed.
          failures.failed(entry.position(), e);
          restore(requireNonNull(newestCheckpoint).glanced());
          return;
        }
        passed(entry, outcome, start);
        if (state.format() != format) {
          wanted = Math.max(wanted, applied); // so that an earlier version refuses the folder
        }
      }
    }
  }

  private void passed(LogRecord entry, ReplicatedState.Outcome outcome, long start) {
    applied = entry.position();
    bytesSinceCheckpoint += entry.operation().length + ENTRY_OVERHEAD;
    stretches.applied(around.state().nanos() - start);
    watchForLull();
    failures.applied(applied, outcome);
    witnesses.applied();
    if (returned) {
      comparer.applied(state, outcome);
      if (outcome instanceof ReplicatedState.Applied(Operation.Batch batch, _)
          && batch.items().stream().anyMatch(Operation.Item::callsForTrial)) {
        CompletableFuture<Map<String, Long>> digest = digestAll();
        around.raft().execute(() -> listener.trialCalled(batch.member(), entry.position(), digest));
      }
      proposer.applied(outcome, state.mark());
    }
  }

  /** After any failure the state may be half changed. Only a disk's can be recovered from. */
  private void guarded(LogStore source, Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException e) {
      giveUpState(source, e);
    } catch (MalformedException e) {
      giveUpState(source, new UncheckedIOException(e.getMessage(), new IOException(e)));
    } catch (RuntimeException | Error e) {
      sound = false;
      throw e;
    }
  }

  private boolean isCheckpointDue() {
    if (writing || applied <= checkpointed) {
      return false;
    }
    boolean large = bytesSinceCheckpoint >= policy.logBytes() || unsavedNanos() >= dueNanos();
    return (wanted > checkpointed && applied >= wanted)
        || ((large || lull || failed) && returned && around.state().nanos() - restUntilNanos >= 0);
  }

  private long unsavedNanos() {
    return stretches.replayNanos() - savedReplayNanos;
  }

  private long dueNanos() {
    return policy.replayMs() * 1_000_000;
  }

  private void checkpoint() {
    long start = around.state().nanos();
    long bytes = bytesSinceCheckpoint;
    stretches.end();
    long nanos = stretches.replayNanos();
    lull = false;
    Path folder = data.newScratch("checkpoint");
    Checkpoint previous = newestCheckpoint;
    Supplier<Checkpoint> writer = state.beginCheckpoint(folder, previous, sharesFiles);
    writing = true;
    failed = false;
    around
        .background()
        .execute(
            () -> {
              try {
                Checkpoint sealed = writer.get();
                data.twins().renew(sealed, previous);
                around.raft().execute(() -> listener.checkpointed(sealed, bytes));
                around
                    .state()
                    .execute(
                        () -> {
                          checkpointed = Math.max(checkpointed, sealed.position());
                          bytesSinceCheckpoint = Math.max(0, bytesSinceCheckpoint - bytes);
                          savedReplayNanos = Math.max(savedReplayNanos, nanos);
                          rest((around.state().nanos() - start) * REST_PER_CHECKPOINT);
                        });
              } catch (UncheckedIOException e) {

                around
                    .state()
                    .execute(
                        () -> {
                          wanted = 0;
                          failed = true;
                          rest(RETRY_NANOS);
                        });
                around.raft().execute(() -> listener.checkpointFailed(e));
                data.discard(folder, around.background());
                if (e instanceof DamagedException damage) {
                  damaged(damage);
                }
              }
            });
  }

  /** Once a burst is over, a checkpoint spares every later start its effects. */
  private void watchForLull() {
    if (watchingForLull || unsavedNanos() < dueNanos() / LULL_DIVISOR) {
      return;
    }
    watchingForLull = true;
    long before = stretches.replayNanos();
    around
        .state()
        .schedule(
            LULL_MS,
            () -> {
              watchingForLull = false;
              long least = dueNanos() / LULL_DIVISOR;
              if (writing || stretches.replayNanos() - before > least / REST_PER_CHECKPOINT) {
                watchForLull();
              } else if (unsavedNanos() >= least) {
                lull = true;
                restUntilNanos = around.state().nanos();
                wake();
              }
            });
  }

  private void rest(long nanos) {
    writing = false;
    restUntilNanos = around.state().nanos() + nanos;
    wake();
    around.state().schedule(nanos / 1_000_000 + 1, this::wake);
  }
}
