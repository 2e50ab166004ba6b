package interisland.consensus;

import static java.util.Objects.requireNonNull;

import interisland.codec.MalformedException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed entries from the log on disk, one a task, and writes checkpoints in the
 * background. The state loop owns it; the methods that the raft loop calls say so.
 */
final class Applier {
  /** Told on the raft loop. */
  interface Listener {
    /** A sealed checkpoint lies in scratch. */
    void checkpointed(Checkpoint sealed, LogCost sinceLast);

    void checkpointFailed(RuntimeException cause);

    /** Applying has stopped, and needs a {@link #load}. */
    void failed(LogStore source, RuntimeException cause);
  }

  /** While work goes on, checkpoints that are not asked for take at most a tenth of the time. */
  private static final int REST_PER_CHECKPOINT = 9;

  /** A burst is over once applying takes less than a twentieth of this time. */
  private static final long LULL_MS = 200;

  private static final long LULL_WORK_NANOS = LULL_MS * 1_000_000 / 20;

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long RULING_MS = 100;

  /** What an entry costs to replay besides its bytes, as bytes. */
  private static final int ENTRY_OVERHEAD = 256;

  private final DataFolder data;
  private final Surroundings around;
  private final CheckpointPolicy policy;
  private final ReplicatedState state;
  private final Proposer proposer;
  private final FailedEntries failures;
  private final Listener listener;
  private final AtomicBoolean stepDue = new AtomicBoolean();
  private volatile @Nullable LogStore newestLog;
  private volatile long committed;
  private volatile long applied;
  private volatile boolean held;
  private final AtomicLong nanosSinceCheckpoint = new AtomicLong();
  private volatile @Nullable Checkpoint newestCheckpoint;

  private @Nullable LogStore log;
  private boolean sound;
  private long bytesSinceCheckpoint;
  private long checkpointed;
  private long wanted;
  private long restUntilNanos;
  private boolean writing;
  private boolean awaitingRuling;

  /** The last checkpoint could not be written. Only another clears the alarm. */
  private boolean failed;

  Applier(
      DataFolder data,
      Surroundings around,
      CheckpointPolicy policy,
      ReplicatedState state,
      Proposer proposer,
      FailedEntries failures,
      Listener listener) {
    this.data = data;
    this.around = around;
    this.policy = policy;
    this.state = state;
    this.proposer = proposer;
    this.failures = failures;
    this.listener = listener;
    restUntilNanos = around.state().nanos();
  }

  long applied() {
    return applied;
  }

  long committed() {
    return committed;
  }

  /**
   * From the raft loop: reads this log from now on, from the checkpoint if the state is no good.
   * The pin keeps its files from a later checkpoint's sweep, and is closed once they have been
   * read.
   */
  void load(LogStore source, Checkpoint checkpoint, PinnedCheckpoint pin) {
    newestLog = source;
    committed = 0;
    held = false;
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

  /**
   * From the raft loop: stops or resumes a replay that a checkpoint on its way would overtake, and
   * that would only slow its coming. A {@link #load} resumes too.
   */
  void hold(boolean hold) {
    if (held != hold) {
      held = hold;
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

  /**
   * From the raft loop: what no checkpoint holds yet, if writing one is quicker than replaying it
   * cold.
   */
  CheckpointShelf.@Nullable Stretch unsaved() {
    long nanos = nanosSinceCheckpoint.get();
    return nanos < policy.applyMs() * 1_000_000 / 4
        ? null
        : new CheckpointShelf.Stretch(applied, new LogCost(0, nanos));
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
        guarded(source, () -> restore(checkpoint));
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
    state.restore(checkpoint);
    applied = checkpoint.position();
    bytesSinceCheckpoint = 0;
    nanosSinceCheckpoint.set(0);
    sound = true;
    proposer.restored(state.mark().voters());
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
    if (source == null || held || !sound || awaitingRuling || !source.equals(newestLog)) {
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
    if (sound && isCheckpointDue()) {
      guarded(source, this::checkpoint);
    }
    if (applied < committed) {
      wake();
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
          restore(requireNonNull(newestCheckpoint));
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
    nanosSinceCheckpoint.addAndGet(around.state().nanos() - start);
    failures.applied(applied, outcome);
    proposer.applied(outcome, state.mark());
  }

  /** After any failure the state may be half changed. Only a disk's can be recovered from. */
  private void guarded(LogStore source, Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException e) {
      sound = false;
      around.raft().execute(() -> listener.failed(source, e));
    } catch (RuntimeException | Error e) {
      sound = false;
      throw e;
    }
  }

  private boolean isCheckpointDue() {
    if (writing || applied <= checkpointed) {
      return false;
    }
    boolean large =
        bytesSinceCheckpoint >= policy.logBytes()
            || nanosSinceCheckpoint.get() >= policy.applyMs() * 1_000_000;
    return (wanted > checkpointed && applied >= wanted)
        || ((large || failed) && around.state().nanos() - restUntilNanos >= 0);
  }

  private void checkpoint() {
    long start = around.state().nanos();
    long bytes = bytesSinceCheckpoint;
    long nanos = nanosSinceCheckpoint.get();
    Path folder = data.newScratch("checkpoint");
    Supplier<Checkpoint> writer = state.beginCheckpoint(folder, newestCheckpoint);
    writing = true;
    failed = false;
    around
        .background()
        .execute(
            () -> {
              try {
                Checkpoint sealed = writer.get();
                around
                    .raft()
                    .execute(() -> listener.checkpointed(sealed, new LogCost(bytes, nanos)));
                around
                    .state()
                    .execute(
                        () -> {
                          checkpointed = Math.max(checkpointed, sealed.position());
                          bytesSinceCheckpoint = Math.max(0, bytesSinceCheckpoint - bytes);
                          nanosSinceCheckpoint.updateAndGet(all -> Math.max(0, all - nanos));
                          rest((around.state().nanos() - start) * REST_PER_CHECKPOINT);
                          awaitLull(restUntilNanos);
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
              }
            });
  }

  /** Ends a rest early once a burst is over that a restart would be slow to replay. */
  private void awaitLull(long restEnd) {
    long before = nanosSinceCheckpoint.get();
    around
        .state()
        .schedule(
            LULL_MS,
            () -> {
              if (restEnd != restUntilNanos || around.state().nanos() - restEnd >= 0) {
                return;
              }
              if (before >= policy.applyMs() * 1_000_000
                  && nanosSinceCheckpoint.get() - before < LULL_WORK_NANOS) {
                restUntilNanos = around.state().nanos();
                wake();
              } else {
                awaitLull(restEnd);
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
