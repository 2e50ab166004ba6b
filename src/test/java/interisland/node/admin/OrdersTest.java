package interisland.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.MemoryStore;
import interisland.base.time.Loop;
import interisland.base.time.Scheduler;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.IslandState;
import interisland.cluster.state.LocalReplica;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class OrdersTest {
  private final Scheduler scheduler = new Scheduler();
  private final LocalReplica replica =
      new LocalReplica("earth", new ZoneTables(), scheduler, () -> 5);

  @Test
  void aReadingIsToldOnlyOnceLookupsShowIt() {
    assertThat(read(() -> 7)).isEqualTo(7);
    replica.fenceDown = true;
    assertThatThrownBy(() -> read(() -> 7)).hasMessage("no majority");
  }

  @Test
  void soIsARefusalThatTellsOfTheState() {
    Supplier<Integer> refusing =
        () -> {
          throw new Refusal(Refusal.Reason.CONFLICT, "the zone is at serial 7");
        };
    assertThatThrownBy(() -> read(refusing)).hasMessage("the zone is at serial 7");
    replica.fenceDown = true;
    assertThatThrownBy(() -> read(refusing)).hasMessage("no majority");
  }

  /** Another gateway has applied a move's deed, and has raised {@code zone-moved}. */
  @Test
  void anExportHasWhatAnotherNodeHasAppliedAndNoLookupShowsYet() {
    LaggingViews views = new LaggingViews();

    Zones exported = orders(views, () -> views.applied = views.frozen).appliedZones();

    assertThat(exported).isSameAs(views.frozen.zones()).isNotSameAs(views.shown.zones());
  }

  private int read(Supplier<Integer> reading) {
    return orders(replica, () -> {}).read(reading);
  }

  private static final class LaggingViews implements Views {
    final View shown = view(149);
    final View frozen = view(151);
    View applied = shown;

    private static View view(long position) {
      ZoneTables tables = new ZoneTables();
      tables.setConfirmedAt("earth", position);
      return new View(position, List.of(), tables.snapshot());
    }

    @Override
    public CompletableFuture<View> readAtLeast(long position) {
      return CompletableFuture.completedFuture(position > shown.position() ? frozen : shown);
    }

    @Override
    public View latest() {
      return applied;
    }

    @Override
    public boolean mayAnswer() {
      return true;
    }
  }

  /** A call blocks its thread, so here its turn on the state loop comes at once. */
  private static Orders orders(Views views, Runnable catchUp) {
    var node = new IslandState.Surroundings(new Immediate(), Runnable::run, () -> 5, new Alarms());
    var state =
        new IslandState(
            "earth", new MemoryStore(), new ZoneTables(), new Log(catchUp), node, _ -> {});
    return new Orders(state, views);
  }

  private static final class Immediate implements Loop {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  private record Log(Runnable catchUp) implements ReplicatedLog {
    @Override
    public CompletableFuture<Object> propose(byte[] command) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> barrier() {
      catchUp.run();
      return CompletableFuture.completedFuture(0L);
    }

    @Override
    public Role role() {
      return Role.LEADER;
    }

    @Override
    public boolean diskNearlyFull() {
      return false;
    }
  }
}
