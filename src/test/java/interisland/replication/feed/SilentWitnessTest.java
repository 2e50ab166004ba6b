package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.replication.feed.Archipelago.Island;
import org.junit.jupiter.api.Test;

/** A restored origin's only earlier subscriber runs, and does not answer its question. */
class SilentWitnessTest {
  private final Archipelago sea = new Archipelago("earth-ceres", "earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");

  @Test
  void oneOfThisVersionAnswersFromBehindANewHub() {
    sea.found("hub");
    sea.awaitEqual("earth", earth, sea.found("ceres", "earth."));
    restoreBehindTheHub();
    assertThat(isInDoubt()).isFalse();
  }

  @Test
  @KnownBug("witness-without-the-feed")
  void soDoesOneThatHasLostTheFeed() {
    sea.found("hub");
    sea.awaitEqual("earth", earth, sea.found("ceres", "earth."));
    sea.found("ceres");
    restoreBehindTheHub();
    requireEnd("witness-without-the-feed");
  }

  private void restoreBehindTheHub() {
    sea.network.open = (_, _) -> false;
    earth.restore();
    sea.replan(Archipelago.federation("earth-hub", "hub-ceres"));
    sea.network.open = (_, _) -> true;
    sea.run(600_000);
  }

  private void requireEnd(String bug) {
    boolean waited = isInDoubt();
    if (waited) {
      earth.order(new FeedCommand.Dismiss("ceres"));
      sea.run(10_000);
    }
    assertThat(isInDoubt()).isFalse();
    assertThat(waited).as(bug).isFalse();
  }

  private boolean isInDoubt() {
    return earth.alarms().stream().anyMatch(alarm -> alarm.startsWith("hiding-unknown"));
  }
}
