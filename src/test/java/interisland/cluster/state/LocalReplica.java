package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryStore;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.base.time.AgreedTime;
import interisland.base.time.MissionClock;
import interisland.base.time.Scheduler;
import interisland.cluster.log.Member;
import interisland.cluster.log.ReplicatedLog;
import interisland.zone.ZoneEditor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A one-node island for tests of subjects: its log commits each command a moment after it is
 * proposed, as the scheduler runs. Give subjects {@link #state} as their replica, and add them to
 * it.
 */
public final class LocalReplica implements ReplicatedLog, Views {
  public static final long EPOCH = 1;
  private static final List<Member> VOTERS = List.of(new Member("only", "127.0.0.1:1"));

  public final IslandState state;
  public boolean diskNearlyFull;
  public Role role = Role.LEADER;

  /** While set, the log refuses everything. */
  public boolean diskFull;

  /** While set, commands fail at once for want of a majority. */
  public boolean noMajority;

  /** Which proposals fail as if there were no majority. */
  public Predicate<byte[]> lost = _ -> false;

  private final Scheduler scheduler;
  private final Scheduler.Host loop;

  /** While set, as without a majority, commands get no answer. */
  public boolean stalled;

  /** While set, the log works but the read fence fails. */
  public boolean fenceDown;

  /** How far the island's other nodes have applied. */
  public long appliedByMajority = Long.MAX_VALUE;

  /** If set, the latest view, as on a node that has gone back to its checkpoint. */
  public @Nullable View keptView;

  private long position;

  public LocalReplica(String island, ZoneEditor zones, Scheduler scheduler, MissionClock clock) {
    this(island, new MemoryStore(), zones, scheduler, clock);
  }

  public LocalReplica(
      String island, Store store, ZoneEditor zones, Scheduler scheduler, MissionClock clock) {
    this.scheduler = scheduler;
    loop = scheduler.newHost();
    state =
        new IslandState(
            island,
            store,
            zones,
            this,
            new IslandState.Surroundings(loop, loop, clock, new Alarms()),
            view -> {});
    state.found(EPOCH, clock.now());
    state.start();
  }

  /** Runs the scheduler until the future ends, and returns its value or throws its failure. */
  public <R> R await(CompletableFuture<R> future) {
    assertThat(scheduler.runUntil(future::isDone, 60_000)).as("the future ends").isTrue();
    if (future.isCompletedExceptionally() && future.exceptionNow() instanceof Refusal refusal) {
      throw refusal;
    }
    return future.join();
  }

  /** Has the island agree on its clock, which is now so far ahead of its elapsed time. */
  public void reportClock(long offsetMs) {
    var reading =
        new AgreedTime.Reading(
            "only", state.clock().now() - offsetMs, offsetMs, AgreedTime.TOLERANCE_MS);
    entry(() -> state.timekeeper().apply(new Timekeeper.Report(reading)));
  }

  /** Ends its tasks and timers. */
  public void kill() {
    loop.kill();
  }

  /** Makes a change as one log entry, at once. */
  public void entry(Runnable change) {
    state.begin(++position, state.clock().now(), state.clock().elapsed());
    change.run();
    state.applied(position, VOTERS);
  }

  /** Saves a checkpoint and takes it on again, as a restart does. */
  public void restart(Path emptyFolder) {
    snapshot(emptyFolder).run();
  }

  /** Saves a checkpoint, and returns what takes the state back to it. */
  public Runnable snapshot(Path emptyFolder) {
    state.checkpoint(emptyFolder).run();
    return () -> state.restore(emptyFolder, position, VOTERS);
  }

  /** As {@link #snapshot}, and the store goes back too. */
  public Runnable copyMemory(Path emptyFolder) {
    Runnable back = snapshot(emptyFolder);
    Store store = state.store();
    List<Page.Row> rows = new ArrayList<>();
    store.scan(new byte[0], new byte[] {-1}, (key, value) -> rows.add(new Page.Row(key, value)));
    return () -> {
      Stream.of(Keyspace.values())
          .forEach(each -> store.deletePrefix(new byte[] {(byte) each.code()}));
      rows.forEach(row -> store.put(row.key(), row.value()));
      back.run();
    };
  }

  @Override
  public CompletableFuture<Object> propose(byte[] command) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    if (diskFull) {
      Refusal full = new Refusal(Refusal.Reason.DISK_FULL, "the disk is full");
      state.loop().schedule(1, () -> result.completeExceptionally(full));
      return result;
    }
    if (noMajority || lost.test(command)) {
      Refusal alone = new Refusal(Refusal.Reason.UNAVAILABLE, "there is no majority");
      state.loop().schedule(1, () -> result.completeExceptionally(alone));
      return result;
    }
    if (stalled) {
      return result;
    }
    long time = state.clock().now();
    state
        .loop()
        .schedule(
            1,
            () -> {
              try {
                Object value = state.apply(++position, time, command);
                state.applied(position, VOTERS);
                result.complete(value);
              } catch (Refusal refusal) {
                state.applied(position, VOTERS);
                result.completeExceptionally(refusal);
              }
            });
    return result;
  }

  @Override
  public CompletableFuture<Long> barrier() {
    return diskFull
        ? propose(new byte[0]).thenApply(_ -> position)
        : CompletableFuture.supplyAsync(() -> position, state.loop());
  }

  @Override
  public Role role() {
    return role;
  }

  @Override
  public boolean majorityKeepsUp() {
    return appliedByMajority >= position - 24;
  }

  @Override
  public boolean diskNearlyFull() {
    return diskNearlyFull;
  }

  @Override
  public CompletableFuture<View> readAtLeast(long wanted) {
    return fenceDown
        ? CompletableFuture.failedFuture(new Refusal(Refusal.Reason.UNAVAILABLE, "no majority"))
        : CompletableFuture.completedFuture(state.view());
  }

  @Override
  public View latest() {
    return keptView == null ? state.view() : keptView;
  }

  @Override
  public boolean mayAnswer() {
    return true;
  }
}
