package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy with updates that no deed has named is neither set aside needlessly nor dropped. */
class UnpromisedCopyTest {
  private static final String FARM = "farm.earth.";
  private static final Name APEX = Name.of(FARM);

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "*.earth.");

  @Test
  void aNewIslandGoesOnWithThePromisedZoneThatItChangedBeforeItReadTheDeed() {
    earth.add(FARM, 3);
    Zone promised = earth.zone(FARM);
    Island luna = formLunaWithoutThePapers();
    luna.replica.entry(() -> luna.install(promised));
    luna.edit(FARM);
    luna.restart();
    sea.couriers.release("luna");
    sea.run(70_000);

    assertThat(luna.suffixes.outdatedZones()).isEmpty();
    sea.awaitEqual(FARM, luna, mars);
    assertThat(earth.suffixes.outdatedZones()).isEmpty();
  }

  @Test
  void oneThatBeganWithAnotherFileKeepsItsUpdatesUnlessForced() {
    earth.add(FARM, 5);
    Island luna = formLunaWithoutThePapers();
    luna.add(FARM, 3);
    luna.edit(FARM);
    sea.couriers.release("luna");
    sea.run(70_000);

    requireKept(luna);
  }

  /** A statement that was made before there were deeds changes only the parties' entries. */
  @Test
  void soDoesAnIslandWhoseSuffixLeftWithNoDeedEvenIfItMovesOn() {
    Island luna = sea.found("luna");
    earth.add(FARM, 3);
    earth.edit(FARM);
    sea.replan(sea.giving(FARM, "luna"));
    luna.add(FARM, 3);
    sea.run(70_000);
    requireKept(earth);

    sea.offer(FARM, "mars");
    sea.run(70_000);
    requireKept(earth);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatForgotItsDeedAndWentOnWithTheZone(boolean thenRestored, @TempDir Path folder) {
    sea.found("luna");
    earth.add(FARM, 3);
    sea.run(70_000);
    Runnable goBack = earth.copyDisk(folder);
    sea.offer(FARM, "luna");
    sea.run(70_000);
    goBack.run();
    earth.edit(FARM);
    if (thenRestored) {
      earth.restoreClosed();
    }
    earth.order(new DirectoryCommand.Replace(mars.directory.federation()));
    sea.run(70_000);

    requireKept(earth);
  }

  private Island formLunaWithoutThePapers() {
    sea.couriers.holdUp("luna");
    sea.offer(FARM, "luna");
    sea.run(70_000);
    sea.federation = earth.directory.federation();
    return sea.found("luna");
  }

  private static void requireKept(Island island) {
    island.restart();
    assertThatThrownBy(() -> island.order(new FeedCommand.Release(APEX)))
        .hasMessageContaining("--force");
    assertThat(island.suffixes.outdatedZones()).containsExactly(APEX);
  }
}
