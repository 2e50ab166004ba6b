package interisland.origin.serial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.federation.Federation;
import interisland.origin.suffixes.OwnSuffixes;
import interisland.ticket.Island;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An own zone, at an apex that once had a local one, gives way to a replica at the same serial. */
class FormerLocalZoneTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReplicaIsBarredOnlyIfItsRecordsDiffer(boolean same) {
    Island.World world = new Island.World();
    Island earth = new Island(world, "earth");
    Island mars = new Island(world, "mars");
    mars.replica.state.add(
        new SerialGuard(
            mars.replica.state,
            mars.ledger,
            new OwnSuffixes(
                mars.replica.state,
                mars.ledger,
                () -> new Federation(List.of(), List.of()),
                () -> false),
            _ -> true,
            _ -> {}));
    mars.create("depot.earth.", "gate.depot.earth. 60 IN A 10.0.0.1");
    earth.create("depot.earth.", "gate.depot.earth. 60 IN A 10.0.0." + (same ? 1 : 2));

    mars.copy(earth, "depot.earth.");

    assertThat(mars.zone("depot.earth.").info().barred()).isEqualTo(!same);
  }
}
