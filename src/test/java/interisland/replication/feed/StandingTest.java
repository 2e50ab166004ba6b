package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.origin.serial.OwnSerials;
import interisland.origin.suffixes.Resume;
import interisland.origin.zones.LastUpdates;
import interisland.origin.zones.OwnZoneCommand;
import interisland.origin.zones.OwnZones;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.Base;
import interisland.zone.journal.Ledger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move changes no zone's locality or settings, lowers no serial, and ends by itself. */
class StandingTest {
  private static final String FARM = "farm.earth.";
  private static final Name APEX = Name.of(FARM);

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars");

  StandingTest() {
    for (Island island : sea.islands.values()) {
      var state = island.replica.state;
      state
          .add(
              new OwnZones(
                  state,
                  island.ledger,
                  island.directory::federation,
                  island.feeds::infoChanged,
                  _ -> false))
          .connect(island.feeds.localPlaces(), island.feeds::isAwaited);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalZoneStaysThoughTheGiverHadOneOfItsName(boolean local) {
    add(earth, Archipelago.zone(FARM, 3, 500), local);
    if (!local) {
      earth.order(new OwnZoneCommand.Remove(APEX));
    }
    add(luna, Archipelago.zone(FARM, 4, 7), true);

    offer("earth.", luna);

    assertThat(luna.zone(FARM).info().withheld()).isFalse();
    assertThat(Serials.of(luna.zone(FARM).soa())).isEqualTo(7);
    assertThat(luna.feeds.isListed(APEX)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settingsPassThroughAnIslandThatNeverAddsTheZone(boolean updated) {
    addWithSettings(updated);
    offer(FARM, mars);
    offer(FARM, luna);
    luna.restart();

    add(luna, earth.zone(FARM), false);

    assertLunaHasTheSettings(updated);
    assertThat(luna.feeds.usualBound(APEX)).isEqualTo(Archipelago.BOUND_MS);
  }

  @Test
  void theyReachAZoneThatWasAddedBeforeItsPapers() {
    addWithSettings(false);
    addAheadOfThePapers(earth.zone(FARM));

    assertLunaHasTheSettings(false);
  }

  @ParameterizedTest
  @CsvSource({"1, 2027010101", "2027010100, 2027010101", "2027010105, 2027010105"})
  void aZoneThatIsAddedBeforeItsPapersPassesARemovedZonesSerial(int first, int shown) {
    add(earth, Archipelago.zone(FARM, 3, 2027010100), false);
    earth.order(new OwnZoneCommand.Remove(APEX));

    addAheadOfThePapers(Archipelago.zone(FARM, 4, first));

    assertThat(Serials.of(luna.zone(FARM).soa())).isEqualTo(shown);
    luna.edit(FARM);
    earth.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, luna, earth);
  }

  @Test
  void aZonePassesTheSerialThatARemovedIslandHadShown() {
    offer(FARM, mars);
    add(mars, Archipelago.zone(FARM, 3, 500), false);
    earth.order(new FeedCommand.Subscribe(Archipelago.patterns(FARM)));
    sea.awaitEqual(FARM, mars, earth);
    earth.order(new DirectoryCommand.Remove("mars", false));
    earth.order(new FeedCommand.Open(List.of(APEX)));
    sea.run(70_000);

    addAheadOfThePapers(Archipelago.zone(FARM, 4, 1));

    assertThat(Serials.of(luna.zone(FARM).soa())).isGreaterThan(500);
    sea.awaitEqual(FARM, luna, earth);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseLastSerialsNoOtherIslandSaw(boolean handedOn) {
    offer(FARM, mars);
    add(mars, Archipelago.zone(FARM, 3, 500), false);
    earth.order(new DirectoryCommand.Remove("mars", false));
    sea.run(70_000);
    if (handedOn) {
      offer(FARM, luna);
    }

    Island origin = handedOn ? luna : earth;
    assertThat(firstSerial(origin, APEX)).isGreaterThan(1_000_000);
    assertThat(firstSerial(origin, Name.of("other." + origin.name + "."))).isEqualTo(500);
  }

  @Test
  void soDoesOneWhoseSuffixPassesThroughIslandsThatNeverHeldIt() {
    offer(FARM, mars);
    add(mars, Archipelago.zone(FARM, 3, 500), false);
    earth.order(new DirectoryCommand.Remove("mars", false));
    sea.run(70_000);

    offer(FARM, luna);
    offer(FARM, earth);

    assertThat(firstSerial(earth, APEX)).isGreaterThan(1_000_000);
  }

  @Test
  void soDoesOneThatIsAddedBeforeThePapersOfSuchASuffix() {
    offer(FARM, mars);
    earth.order(new DirectoryCommand.Remove("mars", false));
    earth.order(new FeedCommand.Open(List.of(APEX)));
    sea.run(70_000);

    addAheadOfThePapers(Archipelago.zone(FARM, 4, 500));

    assertThat(Serials.of(luna.zone(FARM).soa())).isBetween(1_000_000, 100_000_000);
    assertThat(new OwnSerials(luna.replica.state, luna.ledger).isReused(APEX, 500)).isTrue();
  }

  @Test
  void theNextSuchOriginBeginsTheSameFileFurtherOn() {
    earth.order(new DirectoryCommand.Remove("mars", false));
    offer("mars.", luna);
    int first = firstSerial(luna, Name.of("mars."));

    earth.order(new DirectoryCommand.Remove("luna", false));
    offer("mars.", earth);

    assertThat(first).isGreaterThan(1_000_000);
    assertThat(firstSerial(earth, Name.of("mars."))).isGreaterThanOrEqualTo(first + 1_000_000);
  }

  private static int firstSerial(Island island, Name apex) {
    return new OwnSerials(island.replica.state, island.ledger).numbering(apex).firstSerial(500);
  }

  @Test
  void aRestoredIslandGivesANewSiteNoSuffixUntilItIsResumed() {
    List<Name> suffixes = List.of(APEX, Name.of("shop.fleet."));
    earth.restoreClosed();
    for (Name suffix : suffixes) {
      assertThatThrownBy(() -> earth.feeds.giving().requireGivable(suffix))
          .hasMessageContaining("`resume`");
    }

    earth.order(new Resume(List.of(), List.of(), true));
    suffixes.forEach(earth.feeds.giving()::requireGivable);
  }

  @Test
  void aReceiptCountsThoughTheNextDeedOvertakesIt() {
    earth.add(FARM, 3);
    offer(FARM, luna);
    sea.network.open = (from, to) -> !(from.equals("luna") && to.equals("earth"));
    add(luna, earth.zone(FARM), false);
    offer(FARM, mars);
    add(mars, luna.zone(FARM), false);
    earth.restart();
    assertThat(earth.suffixes.outdatedZones()).containsExactly(APEX);

    sea.network.open = (_, _) -> true;
    sea.run(70_000);

    assertThat(earth.suffixes.outdatedZones()).isEmpty();
  }

  @Test
  void butNotOnceTheZoneHasComeBackAndLeftAgain() {
    earth.add(FARM, 3);
    offer(FARM, luna);
    sea.network.open = (from, to) -> !(from.equals("luna") && to.equals("earth"));
    add(luna, earth.zone(FARM), false);
    for (Island taker : List.of(earth, luna, mars)) {
      offer(FARM, taker);
    }

    sea.network.open = (_, _) -> true;
    sea.run(70_000);

    assertThat(earth.suffixes.outdatedZones()).as("the only copy").containsExactly(APEX);
  }

  private void addWithSettings(boolean updated) {
    earth.order(
        new OwnZoneCommand.Add(
            APEX, 1, 0, CopyCodec.encode(Archipelago.zone(FARM, 3, 1)).next(), true, 8000, true));
    if (updated) {
      earth.edit(FARM);
    }
    earth.order(new OwnZoneCommand.SetUpdates(APEX, false));
  }

  private void assertLunaHasTheSettings(boolean updated) {
    LastUpdates updates = new LastUpdates(luna.replica.state.store());
    assertThat(luna.zone(FARM).info().staleAfterMs()).isEqualTo(8000);
    assertThat(updates.refusesUpdates(APEX)).isTrue();
    assertThat(updates.of(luna.zone(FARM)).lastUpdate() != null)
        .as("whether a file needs a base")
        .isEqualTo(updated);
  }

  private void addAheadOfThePapers(Zone file) {
    sea.couriers.holdUp("luna");
    offer(FARM, luna);
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    add(luna, file, false);
    sea.couriers.release("luna");
    sea.run(70_000);
  }

  private void offer(String suffix, Island taker) {
    sea.offer(suffix, taker.name);
    sea.run(70_000);
  }

  private static void add(Island island, Zone file, boolean local) {
    island.order(
        new OwnZoneCommand.Part(APEX, 1, 0, CopyCodec.encode(file).next(), true, true, local));
    Base base = Base.of(file.soa(), new Head(0, 0, new byte[32], Ledger.Copy.of(file).digest()));
    island.order(
        new OwnZoneCommand.Install(APEX, 1, 1, island.feeds.usualBound(APEX), true, base, local));
  }
}
