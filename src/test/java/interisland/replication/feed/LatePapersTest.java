package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.origin.serial.Leaps;
import interisland.origin.suffixes.Resume;
import interisland.origin.zones.OwnZoneCommand;
import interisland.origin.zones.OwnZones;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.journal.Ledger;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone's file is compared with its deed's papers, however late those come. */
class LatePapersTest {
  private static final String FARM = "farm.earth.";
  private static final Name APEX = Name.of(FARM);

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "*.earth.");

  /** An export from before Earth's last update. */
  private final Zone early = Archipelago.zone(FARM, 3, 1);

  @BeforeEach
  void updateTheZoneAfterItsExport() {
    earth.add(FARM, 3);
    earth.edit(FARM);
  }

  @Test
  void aFileThatWasOnItsWayWhenThePapersCameIsRefused() {
    Island luna = formLunaWithoutThePapers();
    var zones =
        new OwnZones(
            luna.replica.state, luna.ledger, luna.directory::federation, _ -> {}, _ -> false);
    luna.replica.state.add(zones).connect(luna.feeds.localPlaces(), luna.feeds::isAwaited);
    luna.order(new OwnZoneCommand.Part(APEX, 1, 0, CopyCodec.encode(early).next(), true, false));
    deliverThePapers();

    var install = new OwnZoneCommand.Install(APEX, 1, 1, 60_000, false, null, false, true, false);
    assertThatThrownBy(() -> luna.order(install)).hasMessageContaining("add it again");
    assertThat(luna.feeds.isAwaited(APEX)).isTrue();
    assertThat(luna.zone(FARM)).isNull();
  }

  @Test
  void aZoneIsHiddenOnlyIfItsAdditionSucceeds() {
    Island luna = formLunaWithoutThePapers();
    var zones =
        new OwnZones(
            luna.replica.state, luna.ledger, luna.directory::federation, _ -> {}, _ -> false);
    luna.replica.state.add(zones).connect(luna.feeds.localPlaces(), luna.feeds::isAwaited);
    luna.order(new OwnZoneCommand.Part(APEX, 1, 0, CopyCodec.encode(early).next(), true, false));
    deliverThePapers();
    luna.order(new FeedCommand.Open(List.of(APEX)));

    var refused = new OwnZoneCommand.Install(APEX, 1, 1, 60_000, false, null, false, true, true);
    assertThatThrownBy(() -> luna.order(refused)).hasMessageContaining("add it again");
    assertThat(luna.feeds.isHidden(APEX)).isFalse();

    luna.order(new OwnZoneCommand.Install(APEX, 1, 1, 60_000, false, null, false, false, true));
    sea.run(70_000);
    assertThat(luna.feeds.isHidden(APEX)).isTrue();
    assertThat(luna.feeds.isListed(APEX)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlyExportIsWithheldThoughTheOperatorOpenedTheSuffix(boolean opensFirst) {
    Island luna = formLunaWithoutThePapers();
    addAndOpen(luna, early, opensFirst);
    deliverThePapers();
    earth.order(new FeedCommand.Release(APEX));
    sea.run(70_000);

    assertThat(earth.suffixes.outdatedZones()).as("the update's only copy").containsExactly(APEX);
    assertThat(luna.suffixes.outdatedZones()).containsExactly(APEX);
    assertThat(luna.suffixes.closed()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRightExportEndsTheMoveThoughTheOperatorOpenedTheSuffix(boolean opensFirst) {
    Zone promised = earth.zone(FARM);
    Island luna = formLunaWithoutThePapers();
    addAndOpen(luna, promised, opensFirst);
    luna.edit(FARM);
    deliverThePapers();

    requireMoved(luna);
  }

  @Test
  void aRemovalThatWaitsKeepsItsCopyWhileAnotherFileIsUnchecked() {
    Island luna = formLunaWithoutThePapers();
    earth.order(new FeedCommand.Release(APEX));
    addAndOpen(luna, early, false);
    sea.run(70_000);
    assertThat(earth.alarms()).anyMatch(alarm -> alarm.contains("luna began with another version"));
    deliverThePapers();

    assertThat(earth.suffixes.outdatedZones()).as("the update's only copy").containsExactly(APEX);
  }

  @Test
  void soDoesItAtAnIslandThatWasGivenTheDeedInAnExport() {
    Zone promised = earth.zone(FARM);
    Island luna = sea.found("luna");
    signWhileLunaIsCutOff();
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    luna.replica.entry(() -> luna.install(promised));
    luna.edit(FARM);
    deliverThePapers();

    requireMoved(luna);
  }

  @ParameterizedTest
  @EnumSource
  void anEarlyExportIsWithheldThoughTheIslandWasRestored(Restore when) {
    Island luna = addAroundARestore(early, when);

    deliverThePapers();
    earth.order(new FeedCommand.Release(APEX));
    sea.run(70_000);

    assertThat(luna.suffixes.outdatedZones()).containsExactly(APEX);
    assertThat(earth.suffixes.outdatedZones()).as("the update's only copy").containsExactly(APEX);
  }

  @ParameterizedTest
  @EnumSource
  void theRightExportEndsTheMoveThoughARestoreRaisedItsSerial(Restore when) {
    Island luna = addAroundARestore(earth.zone(FARM), when);
    luna.edit(FARM);

    deliverThePapers();

    assertThat(luna.suffixes.outdatedZones()).isEmpty();
    assertThat(earth.suffixes.outdatedZones()).isEmpty();
  }

  @Test
  void anEarlyExportIsWithheldThoughTheIslandWasRebuiltFromIt() {
    signWhileLunaIsCutOff();
    sea.federation = earth.directory.federation();
    Island luna = sea.new Island("luna");
    luna.replica.entry(
        () -> {
          luna.install(early);
          luna.suffixes.pause();
          luna.feeds.found(List.of());
          luna.feeds.restored();
          luna.feeds.rebuilt(0);
        });
    luna.order(Resume.ALL);

    deliverThePapers();

    assertThat(earth.suffixes.outdatedZones()).containsExactly(APEX);
    assertThat(luna.suffixes.outdatedZones())
        .as("rebuilt-island-compares-no-papers")
        .containsExactly(APEX);
  }

  @ParameterizedTest
  @CsvSource({"early, true, true", "promised, false, false", "later, false, true"})
  void aRebuiltIslandComparesItsFileAsItWasBeforeTheLeap(
      String export, boolean withheld, boolean keptByGiver) {
    Zone file =
        switch (export) {
          case "early" -> early;
          case "promised" -> earth.zone(FARM);
          default -> Archipelago.zone(FARM, 4, 3);
        };
    signWhileLunaIsCutOff();
    sea.federation = earth.directory.federation();
    Island luna = sea.new Island("luna");
    luna.replica.entry(
        () -> {
          luna.install(
              Ledger.Copy.of(file).withSerial(Serials.of(file.soa()) + Leaps.REBUILT).built());
          luna.suffixes.pause();
          luna.feeds.found(List.of());
          luna.feeds.restored();
          luna.feeds.rebuilt(Leaps.REBUILT);
        });
    luna.order(Resume.ALL);
    luna.restart();
    deliverThePapers();

    assertThat(luna.suffixes.isOutdated(APEX)).isEqualTo(withheld);
    assertThat(earth.suffixes.isOutdated(APEX)).isEqualTo(keptByGiver);
  }

  /** The file has host3, and the zone had only host0 to host2 when it moved. */
  @ParameterizedTest
  @CsvSource({"host3, 3, false", "host3, 2, true", "host3, 1, true", "lab, 3, true"})
  void aRebuiltIslandAwaitsAZoneUnlessItsNamesWereMergedSince(
      String label, int serial, boolean awaited) {
    assertThat(isAwaitedAfterARebuild(label, serial)).isEqualTo(awaited);
  }

  @Test
  void aRecordFromBeforeTheMoveShowsNoMerge() {
    assertThat(isAwaitedAfterARebuild("host1", 3)).isTrue();
  }

  @Test
  void norDoesOneThatADelegationHid() {
    earth.change(FARM, List.of(), "host1." + FARM + " 60 IN NS host1." + FARM);
    assertThat(isAwaitedAfterARebuild("host1", 4)).isTrue();
  }

  private boolean isAwaitedAfterARebuild(String label, int serial) {
    String child = label + "." + FARM;
    earth.add(child, 1);
    signWhileLunaIsCutOff();
    sea.federation = earth.directory.federation();
    Island luna = sea.new Island("luna");
    luna.replica.entry(
        () -> {
          luna.install(Archipelago.zone(FARM, 4, serial + Leaps.REBUILT));
          luna.suffixes.pause();
          luna.feeds.found(List.of());
          luna.feeds.restored();
          luna.feeds.rebuilt(Leaps.REBUILT);
        });
    luna.order(Resume.ALL);
    deliverThePapers();
    return luna.feeds.isAwaited(Name.of(child));
  }

  enum Restore {
    BEFORE_THE_DEED,
    BEFORE_THE_FILE,
    AFTER_THE_FILE,
    AFTER_FORMING_WITH_THE_FILE
  }

  private Island addAroundARestore(Zone file, Restore when) {
    Island luna;
    if (when == Restore.BEFORE_THE_DEED) {
      luna = sea.found("luna");
      restore(luna);
      signWhileLunaIsCutOff();
      luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    } else {
      luna =
          when == Restore.AFTER_FORMING_WITH_THE_FILE
              ? formLunaWith(file)
              : formLunaWithoutThePapers();
      if (when == Restore.AFTER_THE_FILE) {
        addAndOpen(luna, file, false);
      }
      restore(luna);
    }
    if (luna.zone(FARM) == null) {
      addAndOpen(luna, leapt(file).built(), false);
    }
    return luna;
  }

  private Island formLunaWith(Zone file) {
    signWhileLunaIsCutOff();
    sea.federation = earth.directory.federation();
    Island luna = sea.new Island("luna");
    luna.replica.entry(
        () -> {
          luna.install(file);
          luna.feeds.found(List.of());
        });
    return luna;
  }

  /** A restore that keeps the records of the moved zone, and raises its serial. */
  private void restore(Island island) {
    var state = island.replica.state;
    Zone zone = island.zone(FARM);
    state.found(state.epoch() + 1, sea.now());
    island.replica.entry(
        () -> {
          island.feeds.restoring();
          island.suffixes.pause();
          if (zone != null) {
            Ledger.Copy copy = leapt(zone);
            island.ledger.install(
                copy, zone.info(), new Head(state.epoch(), 0, new byte[0], copy.digest()));
          }
          island.feeds.restored();
        });
    island.order(Resume.ALL);
  }

  private static Ledger.Copy leapt(Zone zone) {
    return Ledger.Copy.of(zone).withSerial(1000);
  }

  private void requireMoved(Island luna) {
    assertThat(luna.suffixes.outdatedZones()).isEmpty();
    assertThat(earth.suffixes.outdatedZones()).isEmpty();
    sea.awaitEqual(FARM, luna, mars);
  }

  private static void addAndOpen(Island island, Zone file, boolean opensFirst) {
    if (opensFirst) {
      island.order(new FeedCommand.Open(List.of(APEX)));
    }
    island.replica.entry(() -> island.install(file));
    island.order(new FeedCommand.Open(List.of(APEX)));
    island.restart();
  }

  private void signWhileLunaIsCutOff() {
    sea.couriers.holdUp("luna");
    sea.offer(FARM, "luna");
    sea.run(70_000);
  }

  private Island formLunaWithoutThePapers() {
    signWhileLunaIsCutOff();
    sea.federation = earth.directory.federation();
    return sea.found("luna");
  }

  private void deliverThePapers() {
    sea.couriers.release("luna");
    sea.run(70_000);
  }
}
