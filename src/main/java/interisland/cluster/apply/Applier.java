package interisland.cluster.apply;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.DamagedException;
import interisland.base.store.Store;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Effects;
import interisland.cluster.log.Environment;
import interisland.cluster.log.LogRecord;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
public final class Applier {
  /** Told on the raft loop. */
  public interface Listener {
    /** A sealed checkpoint lies in scratch. */
    void checkpointed(Checkpoint sealed, long logBytes);

    void checkpointFailed(RuntimeException cause);

    /** The leader's effects after a position are wanted; see {@link Return}. */
    void wantsEffects(long after);

    /** Applying has stopped, and needs a {@link #load}. */
    void failed(LogStore source, RuntimeException cause);
  }

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);
  private static final long RULING_MS = 100;
  private static final long IDLE_DRAFT_MS = 1000;
  private static final long LOADING_MS = 100;

  private final DataFolder data;
  private final Environment environment;
  private final ReplicatedState state;
  private final Proposer proposer;
  private final FailedEntries failures;
  private final Comparer comparer;
  private final Witnesses witnesses;
  private final EffectLog effects;
  private final Stretches stretches;
  private final CheckpointSchedule schedule;
  private final Listener listener;
  private final AtomicBoolean stepDue = new AtomicBoolean();
  private volatile @Nullable LogStore newestLog;
  private volatile long committed;
  private volatile long applied;

  /** The position of a state that is still a draft, or 0. */
  private volatile long drafted;

  private volatile boolean returned;
  private volatile boolean sharesFiles = true;
  private volatile @Nullable Checkpoint newestCheckpoint;

  private @Nullable LogStore log;
  private boolean sound;
  private volatile @Nullable Return returning;
  private boolean awaitingRuling;

  /** These keep the files that a draft may still be reading. */
  private final List<PinnedCheckpoint> loading = new ArrayList<>();

  public Applier(
      DataFolder data,
      Environment environment,
      CheckpointPolicy policy,
      ReplicatedState state,
      Proposer proposer,
      FailedEntries failures,
      Comparer comparer,
      Witnesses witnesses,
      Listener listener) {
    this.data = data;
    this.environment = environment;
    this.state = state;
    this.proposer = proposer;
    this.failures = failures;
    this.comparer = comparer;
    this.witnesses = witnesses;
    this.listener = listener;
    effects = new EffectLog(data.effects(), environment);
    stretches = new Stretches(state, effects);
    schedule =
        new CheckpointSchedule(
            proposer.self(), policy, environment.state(), stretches::replayNanos, this::wake);
  }

  public long applied() {
    return applied;
  }

  /** As {@link #applied}, but a draft of the state counts too. */
  public long reached() {
    return Math.max(drafted, applied);
  }

  /** See {@link ReplicatedState#hasSwitched}. */
  public boolean hasSwitched() {
    return state.hasSwitched();
  }

  public long committed() {
    return committed;
  }

  /**
   * From the raft loop: reads this log from now on, from the checkpoint if the state is no good.
   * The pin keeps its files from a later checkpoint's sweep, and is closed once they have been
   * read.
   */
  public void load(LogStore source, Checkpoint checkpoint, PinnedCheckpoint pin) {
    newestLog = source;
    committed = 0;
    published(checkpoint);
    environment
        .state()
        .execute(
            () -> {
              loading.add(pin);
              try {
                if (source.equals(newestLog)) {
                  follow(source, checkpoint);
                }
              } finally {
                unpinIfLoaded();
              }
            });
  }

  /** From the raft loop: the log is about to close. */
  public void unload() {
    newestLog = null;
  }

  /** For the calls that a store takes from any thread. */
  public Store store() {
    return state.store();
  }

  /** The witnesses, which only the state loop may use. */
  public Witnesses witnesses() {
    return witnesses;
  }

  /** The effects of the applied entries. Any thread may read them. */
  public EffectLog effects() {
    return effects;
  }

  /** Whether the node has yet to end its {@link Return}. Any thread may call. */
  public boolean isReturning() {
    return !returned;
  }

  /** From the raft loop: tells the {@link Return} something, if it is under way. */
  public void onReturn(Consumer<Return> news) {
    Return way = returning;
    if (way != null) {
      news.accept(way);
      wake();
    }
  }

  /** From the raft loop. */
  public void published(Checkpoint checkpoint) {
    newestCheckpoint = checkpoint;
    schedule.published(checkpoint.manifest());
  }

  /** From the raft loop. */
  public void commit(long position) {
    if (position > committed) {
      committed = position;
      wake();
    }
  }

  /** From the raft loop: goes back to a checkpoint, and applies the log from there once more. */
  public void reapply(PinnedCheckpoint pin, Runnable first) {
    environment
        .state()
        .execute(
            () -> {
              try (pin) {
                LogStore source = log;
                if (source != null
                    && sound
                    && returned
                    && !hasSwitched()
                    && source.equals(newestLog)) {
                  first.run();
                  // A start must not redo the effects of the first time.
                  schedule.want(applied);
                  guarded(
                      source,
                      () -> restore(new Checkpoint(pin.folder(), pin.manifest()).glanced()));
                  wake();
                }
              }
            });
  }

  /** Whether the machine's files may be links to the last checkpoint's. Any thread may call. */
  public void shareFiles(boolean allowed) {
    sharesFiles = allowed;
  }

  /** Has a checkpoint written at or past a position. Any thread may call. */
  public void requestCheckpoint(long position) {
    environment
        .state()
        .execute(
            () -> {
              schedule.want(position);
              wake();
            });
  }

  /**
   * As {@link Proposer#barrier}, but past the ruling on each vote to skip. A member that is
   * refilled from there can have forgotten no vote that still counts. Any thread may call.
   */
  public CompletableFuture<Long> undisputedBarrier() {
    return proposer
        .barrier()
        .thenComposeAsync(
            position ->
                failures.contestVotes()
                    ? undisputedBarrier()
                    : CompletableFuture.completedFuture(position),
            environment.state());
  }

  private void follow(LogStore source, Checkpoint checkpoint) {
    log = source;
    failures.follow(source);
    schedule.found(checkpoint.position());
    if (!sound || reached() < checkpoint.position()) {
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
    beginDraft(checkpoint);
    show();
    if (returned) {
      proposer.restored(state.mark().voters());
    }
  }

  private void beginDraft(Checkpoint checkpoint) {
    witnesses.restoring();
    state.beginDraft(checkpoint);
    drafted = checkpoint.position();
    stretches.restored();
    schedule.restored();
    sound = true;
  }

  /** Gives the machine, and all who read it, what a checkpoint or effects have brought. */
  private void show() {
    state.redone();
    state.store().onDamage(this::damaged);
    applied = state.mark().position();
    drafted = 0;
    unpinIfLoaded();
  }

  private void unpinIfLoaded() {
    if (!sound || !state.isDraft()) {
      loading.forEach(PinnedCheckpoint::close);
      loading.clear();
    }
  }

  /** Whichever thread meets damage in the store, the node goes back to its checkpoint. */
  private void damaged(DamagedException damage) {
    environment.state().execute(() -> giveUpState(requireNonNull(log), damage));
  }

  private void giveUpState(LogStore source, UncheckedIOException cause) {
    sound = false;
    unpinIfLoaded();
    environment.raft().execute(() -> listener.failed(source, cause));
  }

  /** Loads a checkpoint. Until the node has first returned, it goes on from there by effects. */
  private void take(LogStore source, Checkpoint checkpoint) {
    if (returned) {
      restore(checkpoint);
      failures.reached(applied);
      LOG.info("opened the checkpoint at {}", applied);
      return;
    }
    beginDraft(checkpoint);
    LOG.info("opened the checkpoint at {}", drafted);
    redoOwn(source, false);
    LOG.info("at {} by its own effects", drafted);
    Return way =
        new Return(
            state.cluster(),
            environment.state()::nanos,
            after -> environment.raft().execute(() -> listener.wantsEffects(after)));
    if (hasOrderAhead(source)) {
      way.end();
    }
    returning = way;
    watchDraft(way);
  }

  /** Effects would pass an entry that was ordered skipped, and leave the order without a ruling. */
  private boolean hasOrderAhead(LogStore source) {
    return source.orderedSkips().stream().anyMatch(entry -> entry > drafted);
  }

  private void redoOwn(LogStore source, boolean all) {
    if (!hasOrderAhead(source)) {
      stretches.redoOwn(mark -> holds(source, mark), all);
      drafted = state.mark().position();
    }
  }

  /** A node whose peers give it nothing, as when it is alone, still has a status to report. */
  private void watchDraft(Return way) {
    if (state.isLoading()) {
      // It has no status to report yet, so giving up on effects would gain nothing.
      environment.state().schedule(LOADING_MS, () -> watchDraft(way));
      return;
    }
    long before = drafted;
    environment
        .state()
        .schedule(
            IDLE_DRAFT_MS,
            () -> {
              if (drafted == before) {
                way.stalled();
                wake();
              } else if (state.isDraft()) {
                watchDraft(way);
              }
            });
  }

  private static boolean holds(LogStore source, Mark mark) {
    LogRecord entry = source.entry(mark.position());
    return entry != null && entry.term() == mark.term();
  }

  /** Takes a step of the return, unless that is to apply the next entry from the log. */
  private boolean isEntryDue(LogStore source, Return way, long limit) {
    List<Effects> run = way.take(state.mark().position(), limit, state.isDraft());
    if (!run.isEmpty() || (state.isDraft() && way.needsMachine(drafted))) {
      guarded(source, () -> redo(source, run));
      wake();
      return false;
    }
    way.askForTheRest(state.mark().position(), state.isDraft());
    if (state.isDraft()) {
      return false;
    }
    if (way.isOver()) {
      LOG.info("at {} by the leader's effects, with the log committed to {}", applied, limit);
      returning = null;
      returned = true;
      guarded(source, () -> proposer.returned(state));
      schedule.returned();
      // Joining goes before the next entry, which may take long in code that has yet to run.
      wake();
      return false;
    }
    return way.hasGapAfter(applied);
  }

  /** Redoes a run of effects. A draft of the state is not shown while more effects follow. */
  private void redo(LogStore source, List<Effects> run) {
    stretches.redo(run);
    if (state.isDraft() && !run.isEmpty()) {
      drafted = state.mark().position();
    } else {
      boolean drafting = state.isDraft();
      if (drafting) {
        redoOwn(source, true);
        proposer.announce();
      }
      show();
      if (drafting) {
        LOG.info("loaded the state at {}", applied);
      }
      failures.applied(applied, new ReplicatedState.Nothing());
    }
  }

  private void wake() {
    if (!stepDue.getAndSet(true)) {
      environment.state().execute(this::step);
    }
  }

  private void step() {
    stepDue.set(false);
    LogStore source = log;
    long limit = committed;
    if (source == null || !sound || awaitingRuling || !source.equals(newestLog)) {
      return;
    }
    if (state.hasSwitched()) {
      // The next program starts from this checkpoint.
      if (schedule.isDue(applied, true, true)) {
        guarded(source, this::checkpoint);
      }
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
    if (sound && isCheckpointDue()) {
      guarded(source, this::checkpoint);
    }
    if (applied < committed) {
      wake();
    }
  }

  /** Reads the next log entry. A failure to read does no harm to the state. */
  private @Nullable LogRecord read(LogStore source) {
    try {
      LogRecord entry = source.entry(applied + 1);
      if (entry == null) {
        throw new MalformedException("the log lacks entry " + (applied + 1));
      }
      return entry;
    } catch (UncheckedIOException | MalformedException e) {
      environment.raft().execute(() -> listener.failed(source, e));
      return null;
    }
  }

  private void advance(LogStore source, LogRecord entry, long limit) {
    long start = environment.state().nanos();
    switch (failures.rule(source, entry.position(), limit, state.mark().voters())) {
      case WAIT -> {
        awaitingRuling = true;
        environment
            .state()
            .schedule(
                RULING_MS,
                () -> {
                  awaitingRuling = false;
                  wake();
                });
      }
      case SKIP -> {
        passed(entry, failures.skip(entry), start);
        schedule.want(applied);
      }
      case APPLY -> {
        ReplicatedState.Outcome outcome;
        try {
          outcome = state.apply(entry);
        } catch (UncheckedIOException e) {
          throw e;
        } catch (RuntimeException | StackOverflowError e) {
          // At once, so that no other task meets a state that is half changed.
          failures.failed(entry.position(), e);
          state.commandFailed();
          restore(requireNonNull(newestCheckpoint).glanced());
          return;
        }
        passed(entry, outcome, start);
      }
    }
  }

  private void passed(LogRecord entry, ReplicatedState.Outcome outcome, long start) {
    applied = entry.position();
    stretches.applied(environment.state().nanos() - start);
    if (outcome instanceof ReplicatedState.Opened) {
      // A node that returns is about to ask for these effects.
      stretches.end();
    }
    if (state.hasSwitched()) {
      schedule.want(applied);
    }
    schedule.applied(entry.operation().length);
    failures.applied(applied, outcome);
    witnesses.applied();
    if (returned) {
      comparer.applied(state, outcome);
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
    // An island that has shrunk to two members or one needs second copies from now on.
    boolean uncopied =
        !state.mark().canRefill() && requireNonNull(newestCheckpoint).manifest().mark().canRefill();
    return schedule.isDue(applied, returned, uncopied);
  }

  private void checkpoint() {
    long start = environment.state().nanos();
    stretches.end();
    Path folder = data.newScratch("checkpoint");
    Supplier<Checkpoint> writer = state.beginCheckpoint(folder, newestCheckpoint, sharesFiles);
    CheckpointSchedule.Attempt attempt = schedule.begun(start);
    environment.background().execute(() -> write(writer, folder, attempt));
  }

  /** Runs in the background. */
  private void write(Supplier<Checkpoint> writer, Path folder, CheckpointSchedule.Attempt attempt) {
    try {
      Checkpoint sealed = writer.get();
      data.twins().add(sealed);
      environment
          .raft()
          .execute(
              () -> {
                listener.checkpointed(sealed, attempt.logBytes());
                // Only now, since the next checkpoint builds on this one.
                environment.state().execute(() -> schedule.written(attempt, sealed.position()));
              });
    } catch (UncheckedIOException e) {
      environment.state().execute(schedule::failed);
      environment.raft().execute(() -> listener.checkpointFailed(e));
      data.discard(folder, environment.background());
      if (e instanceof DamagedException damage) {
        damaged(damage);
      }
    }
  }
}
