package interisland.cluster.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.time.Scheduler;
import interisland.zone.ZoneTables;
import org.junit.jupiter.api.Test;

class PreparationTest {
  @Test
  void anErrorInTheBackgroundIsStillAnErrorInTheCommand() {
    Scheduler scheduler = new Scheduler();
    LocalReplica replica = new LocalReplica("earth", new ZoneTables(), scheduler, () -> 5);
    Error lack = new OutOfMemoryError();
    Preparation<String> work =
        new Preparation<>(
            replica.state,
            () -> {
              throw lack;
            });
    scheduler.runFor(1);
    assertThatThrownBy(work::result).isSameAs(lack);
  }
}
