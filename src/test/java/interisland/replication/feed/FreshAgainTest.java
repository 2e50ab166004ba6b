package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import org.junit.jupiter.api.Test;

/** A zone has a date of its own, as a followed one does, and that date has made it stale. */
class FreshAgainTest {
  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "earth.");

  @Test
  void subscribersHearOfItsNextConfirmationAtOnce() {
    sea.awaitEqual("earth.", earth, mars);
    confirmAt(0);
    assertThat(sea.scheduler.runUntil(this::isStaleAtMars, 130_000)).isTrue();

    confirmAt(sea.now());
    sea.run(3000);

    assertThat(isStaleAtMars()).isFalse();
  }

  private boolean isStaleAtMars() {
    return mars.ageMs("earth.") > Archipelago.BOUND_MS;
  }

  private void confirmAt(long time) {
    Name apex = Name.of("earth.");
    earth.replica.entry(
        () -> {
          earth
              .replica
              .state
              .zones()
              .setInfo(apex, earth.zone("earth.").info().withConfirmedAt(time));
          earth.feeds.infoChanged(apex);
        });
  }
}
