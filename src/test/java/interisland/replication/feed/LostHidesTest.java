package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.Transport;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Choice;
import interisland.replication.feed.wire.Control;
import java.nio.file.Path;
import java.util.List;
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
  }

  @Test
  void anIslandThatIsFormedAgainHidesItToo() {
    hide();

    assertThat(formAgain().feeds.status().hidden()).isEqualTo(MEDICAL);
  }

  @Test
  @KnownBug("hide-that-no-neighbour-saw")
  void soItDoesAZoneThatWasNeverPublished() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns("crew.earth.")));
    earth.add("crew.earth", 3);
    sea.run(70_000);

    assertThat(formAgain().feeds.isHidden(Name.of("crew.earth.")))
        .as("hide-that-no-neighbour-saw")
        .isTrue();
  }

  private Island formAgain() {
    Island again = sea.found("earth");
    again.restoreClosed();
    again.transport.startOver();
    sea.run(70_000);
    return again;
  }
}
