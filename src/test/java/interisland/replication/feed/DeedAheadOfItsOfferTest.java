package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.replication.feed.Archipelago.Island;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Titan has an offer from an export, so its deed reaches Mars before the offer does. */
class DeedAheadOfItsOfferTest {
  private static final String FARM = "farm.titan.";

  private final Archipelago sea = new Archipelago("earth-luna", "luna-mars", "mars-titan");
  private final Island earth = sea.found("earth");
  private Island mars;

  @BeforeEach
  void signOnAnExport() {
    sea.found("luna");
    mars = sea.found("mars");
    Island titan = sea.found("titan");
    titan.add(FARM, 3);
    sea.run(70_000);
    sea.couriers.holdUp("luna");
    sea.offer(FARM, "earth");
    takeEarthsExport(titan);
    assertThat(holderKnownTo(titan)).isEqualTo("earth");
    sea.couriers.release("luna");
    sea.run(900_000);
  }

  @Test
  @KnownBug("deed-overtakes-its-offer")
  void theDeedStandsOnceTheOfferHasCome() {
    assertThat(holderKnownTo(earth)).as("deed-overtakes-its-offer").isEqualTo("earth");
  }

  @Test
  void aLocalOrderAtTheNeighbourEndsItsAlarmAndTheMove() {
    assertThat(mars.alarms()).anyMatch(alarm -> alarm.startsWith("directory-rejected titan"));

    takeEarthsExport(mars);

    assertThat(holderKnownTo(earth)).isEqualTo("earth");
    assertThat(mars.alarms()).isEmpty();
  }

  private void takeEarthsExport(Island island) {
    island.order(new DirectoryCommand.Introduce(earth.directory.federation(), true, true));
    sea.run(70_000);
  }

  private static String holderKnownTo(Island island) {
    return island.directory.federation().holder(Name.of(FARM));
  }
}
