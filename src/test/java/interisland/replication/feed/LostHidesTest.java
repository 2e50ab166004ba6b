package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.Transport;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Control;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Earth is backed up, hides a zone that Mars holds, and is restored. */
class LostHidesTest {
  private static final List<ZonePattern> MEDICAL = Archipelago.patterns("medical.earth.");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "earth.", "*.earth.");

  @TempDir private Path folder;
  @TempDir private Path otherFolder;

  LostHidesTest() {
    earth.add("medical.earth", 3);
    sea.awaitEqual("medical.earth", earth, mars);
  }

  private void hide() {
    earth.order(new FeedCommand.Hide(MEDICAL));
    sea.run(70_000);
  }

  private void restore(Runnable backup) {
    backup.run();
    earth.restoreClosed();
  }

  private void meet() {
    earth.transport.startOver();
    sea.run(70_000);
  }

  private List<ZonePattern> hidden() {
    return earth.feeds.status().hidden();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itStaysAtHomeUntilItIsPublished(boolean resumedInABlackout) {
    Runnable backup = earth.copyDisk(folder);
    hide();
    mars.restart();
    restore(backup);
    if (resumedInABlackout) {
      earth.order(Resume.ALL);
    }
    meet();
    earth.order(Resume.ALL);
    sea.run(70_000);

    assertThat(hidden()).isEqualTo(MEDICAL);
    earth.order(new FeedCommand.Publish(MEDICAL));
    meet();
    assertThat(hidden()).isEmpty();
  }

  private void adopt() {
    mars.order(new FeedCommand.Adopt("earth", mars.feeds.adoptionLoss("earth").listed()));
    sea.run(70_000);
  }

  private void resume() {
    earth.order(Resume.ALL);
    sea.run(70_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aHideAtAnyStepOfARecoveryOutlastsTheNextRestore(int step) {
    Runnable backup = earth.copyDisk(folder);
    Runnable sameBackup = earth.copyDisk(otherFolder);
    restore(backup);
    List<Runnable> steps = new ArrayList<>(List.of(this::meet, this::resume, this::adopt));
    steps.add(step, this::hide);
    steps.forEach(Runnable::run);

    restoreAgain(sameBackup);

    assertThat(hidden()).isEqualTo(MEDICAL);
  }

  @Test
  void soItDoesIfTheZoneWasListedAnewAfterTheBackup() {
    Runnable backup = earth.copyDisk(folder);
    Runnable sameBackup = earth.copyDisk(otherFolder);
    earth.replica.entry(() -> earth.remove(Name.of("medical.earth.")));
    earth.add("medical.earth", 3);
    sea.run(70_000);
    restore(backup);
    hide();
    meet();
    resume();
    adopt();

    restoreAgain(sameBackup);

    assertThat(hidden()).isEqualTo(MEDICAL);
  }

  @Test
  void soItDoesIfMarsAdoptsInABlackout() {
    Runnable backup = earth.copyDisk(folder);
    Runnable sameBackup = earth.copyDisk(otherFolder);
    restore(backup);
    hide();
    meet();
    resume();
    sea.network.lost = _ -> true;
    adopt();

    restoreAgain(sameBackup);

    assertThat(hidden()).isEqualTo(MEDICAL);
  }

  /** Gives the island a later epoch than its last, as the clock does in a real restore. */
  private void restoreAgain(Runnable backup) {
    long last = earth.replica.state.epoch();
    backup.run();
    earth.restoreClosed(last + 1);
    sea.network.lost = _ -> false;
    meet();
  }

  @Test
  void aZoneThatWasOnlyRemovedIsNotHidden() {
    Runnable backup = earth.copyDisk(folder);
    earth.replica.entry(() -> earth.remove(Name.of("medical.earth.")));
    sea.run(70_000);
    restore(backup);
    meet();

    assertThat(hidden()).isEmpty();
  }

  @Test
  void norIsOneThatMarsSawPublishedAgain() {
    Runnable backup = earth.copyDisk(folder);
    hide();
    earth.order(new FeedCommand.Publish(MEDICAL));
    sea.run(70_000);
    restore(backup);
    meet();

    assertThat(hidden()).isEmpty();
  }

  @Test
  void norOneThatWasPublishedAgainBeforeTheBackup() {
    hide();
    sea.network.lost = _ -> true;
    earth.order(new FeedCommand.Publish(MEDICAL));
    sea.run(70_000);
    earth.restoreClosed();
    sea.network.lost = _ -> false;
    meet();

    assertThat(hidden()).isEmpty();
  }

  @Test
  void anIslandIsNotBelievedOnceItHasOpenedASession() {
    long epoch = earth.replica.state.epoch();
    earth.restore();
    meet();
    var claim =
        new Control.SawHidden(List.of(new Control.HiddenZone(Name.of("earth."), epoch, 1_000_000)));
    mars.replica.entry(
        () ->
            mars.transport.send(
                "earth", Transport.Channel.CONTROL, new Control("earth", 0, claim).encode()));
    sea.run(70_000);

    assertThat(hidden()).isEmpty();
  }

  @Test
  void theSuffixIsClosedIfNoMorePatternsFit() {
    List<ZonePattern> many =
        IntStream.range(0, Choice.MAX_PATTERNS)
            .mapToObj(i -> ZonePattern.of("z" + i + ".earth."))
            .toList();
    earth.order(new FeedCommand.Hide(many));
    Runnable backup = earth.copyDisk(folder);
    earth.order(new FeedCommand.Publish(many));
    hide();
    restore(backup);
    meet();

    assertThat(earth.suffixes.closed()).containsExactly(Name.of("earth."));
    resume();
    assertThat(earth.suffixes.isSilent()).as("no list leaves without the suffix's zones").isTrue();
    assertThat(earth.replica.state.alarms().active())
        .anyMatch(alarm -> alarm.cause().contains("other suffixes wait too"));
    earth.order(new FeedCommand.Open(List.of(Name.of("earth."))));
    sea.run(70_000);
    adopt();
    sea.awaitEqual("earth", earth, mars);
  }

  @Test
  void anIslandThatIsFormedAgainHidesItToo() {
    hide();

    assertThat(formAgain().feeds.status().hidden()).isEqualTo(MEDICAL);
  }

  @Test
  void soItDoesAZoneThatWasNeverPublished() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns("crew.earth.")));
    earth.add("crew.earth", 3);
    sea.run(70_000);

    assertThat(formAgain().feeds.isHidden(Name.of("crew.earth."))).isTrue();
  }

  @Test
  void aWildcardOutlastsARestoreThoughAnotherOrderComesFirst() {
    Runnable backup = earth.copyDisk(folder);
    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.crew.earth.")));
    sea.run(70_000);
    restore(backup);
    earth.order(new FeedCommand.Hide(MEDICAL));
    meet();

    assertThat(hidden()).hasSameElementsAs(Archipelago.patterns("*.crew.earth.", "medical.earth."));
  }

  @Test
  @KnownLimit("hide-that-never-left")
  void aHideInABlackoutOutlastsARestore() {
    Runnable backup = earth.copyDisk(folder);
    sea.network.lost = _ -> true;
    hide();
    restoreAgain(backup);

    assertThat(hidden()).as("hide-that-never-left").isEqualTo(MEDICAL);
  }

  @Test
  void noEpochIsOfferedWhileACatalogMayHaveForgottenMembers() {
    Name catalog = Name.of("catalog.test.");
    earth.restoreClosed();
    earth.replica.entry(() -> earth.suffixes.setUnread(catalog, true));
    meet();
    resume();
    assertThat(mars.feeds.awaitsAdoption("earth")).isFalse();
    assertThat(earth.replica.state.alarms().active())
        .anyMatch(alarm -> alarm.cause().contains("rewind catalog.test."));

    earth.replica.entry(() -> earth.suffixes.setUnread(catalog, false));
    sea.run(70_000);
    assertThat(mars.feeds.awaitsAdoption("earth")).isTrue();
  }

  @Test
  void aNeighbourThatMissedThePublishDoesNotHideItAgain() {
    returnAfterPublish(false, "Mars was heard first");
  }

  @Test
  void norDoesItIfItIsHeardFirst() {
    returnAfterPublish(true, "the ship was heard first");
  }

  private void returnAfterPublish(boolean shipFirst, String description) {
    Archipelago fleet = new Archipelago("earth-mars", "earth-ship");
    Island origin = fleet.found("earth");
    List.of("mars", "ship").forEach(name -> fleet.found(name, "*.earth."));
    Consumer<String> runWithout =
        away -> {
          fleet.network.open = (from, to) -> !from.equals(away) && !to.equals(away);
          fleet.run(70_000);
        };
    origin.add("medical.earth", 3);
    runWithout.accept("");
    Runnable backup = origin.copyDisk(folder);
    origin.order(new FeedCommand.Hide(MEDICAL));
    runWithout.accept("");
    runWithout.accept("ship");
    origin.order(new FeedCommand.Publish(MEDICAL));
    runWithout.accept("ship");
    backup.run();
    origin.restoreClosed();
    origin.transport.startOver();
    runWithout.accept(shipFirst ? "mars" : "ship");
    runWithout.accept("");

    assertThat(origin.feeds.status().hidden()).as(description).isEmpty();
  }

  private Island formAgain() {
    Island again = sea.found("earth");
    again.restoreClosed();
    again.transport.startOver();
    sea.run(70_000);
    return again;
  }
}
