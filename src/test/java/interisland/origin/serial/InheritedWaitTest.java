package interisland.origin.serial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.ticket.Island;
import org.junit.jupiter.api.Test;

/** The state comes from version 0.5, which awaited an order to resume and barred no replica. */
class InheritedWaitTest {
  private static final String ZONE = "earth.";

  private static final class Paused implements SerialGuard.Waits {
    boolean paused = true;

    @Override
    public boolean bars(Name apex) {
      return false;
    }

    @Override
    public boolean barsReplicasOf(String origin) {
      return paused;
    }

    @Override
    public boolean isPaused() {
      return paused;
    }

    @Override
    public long version() {
      return paused ? 1 : 2;
    }
  }

  @Test
  void theFirstEntryBarsItsReplicasUntilTheWaitEnds() {
    Island.World world = new Island.World();
    Island earth = new Island(world, "earth");
    Island mars = new Island(world, "mars");
    earth.create(ZONE);
    mars.copy(earth, ZONE);
    Paused waits = new Paused();
    var state = mars.replica.state;
    state.add(new SerialGuard(state, mars.ledger, waits, _ -> false, _ -> {})).reload();

    mars.replica.entry(() -> {});
    assertThat(mars.zone(ZONE).info().barred()).isTrue();

    mars.replica.entry(() -> waits.paused = false);
    assertThat(mars.zone(ZONE).info().barred()).isFalse();
  }
}
