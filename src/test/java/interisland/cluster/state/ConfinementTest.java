package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import interisland.base.health.Alarms;
import interisland.base.store.MemoryStore;
import interisland.base.time.Scheduler;
import interisland.base.time.ThreadLoop;
import interisland.dns.Name;
import interisland.zone.ZoneTables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConfinementTest {
  @AutoClose private final ThreadLoop loop = new ThreadLoop("state");
  @AutoClose private final ThreadLoop other = new ThreadLoop("other");

  @Test
  void onlyTheStateLoopTouchesTheState() {
    var log = new LocalReplica("earth", new ZoneTables(), new Scheduler(), () -> 5);
    var node = new IslandState.Surroundings(loop, other, () -> 5, new Alarms());
    var state = new IslandState("earth", new MemoryStore(), new ZoneTables(), log, node, _ -> {});
    state.confine();
    List<Runnable> touches =
        List.of(
            () -> state.zones().snapshot(),
            () -> state.zones().remove(Name.of("earth.")),
            () -> state.zones().setConfirmedAt("luna", 1),
            state.zones()::tidy,
            state::position,
            state::makeView);
    for (Runnable touch : touches) {
      CompletableFuture.runAsync(touch, loop).join();
      assertThatIllegalStateException().isThrownBy(touch::run).withMessageContaining("'state'");
      assertThat(CompletableFuture.runAsync(touch, other).handle((_, failure) -> failure).join())
          .hasCauseInstanceOf(IllegalStateException.class);
    }
  }
}
