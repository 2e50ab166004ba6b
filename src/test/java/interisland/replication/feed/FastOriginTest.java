package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.zone.ZoneInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth's clock is an hour ahead, and its zone's primary has been silent for ten minutes. */
class FastOriginTest {
  private static final long SILENT_MS = 600_000;

  private final Archipelago sea = new Archipelago("earth-mars");

  private Island earth() {
    Island earth = sea.found("earth");
    var _ = earth.addPartials();
    earth.clockErrorMs = 3_600_000;
    long confirmedAt = sea.now() + earth.clockErrorMs - SILENT_MS;
    ZoneInfo info = new ZoneInfo("earth", 400_000, confirmedAt);
    earth.replica.entry(
        () ->
            earth.ledger.create(
                Archipelago.zone("shop.earth.", 3, 1), info, earth.replica.state.epoch()));
    sea.run(5000);
    return earth;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFollowedZoneIsAsOldAsAtItsOrigin(boolean whole) {
    earth();
    assertThat(ageAtANewReplica(whole)).isBetween(SILENT_MS, SILENT_MS + 90_000);
  }

  @Test
  void aMissDoesNotFreshenItOnceTheClockIsSetRight() {
    earth().clockErrorMs = 0;
    assertThat(ageAtANewReplica(false)).isGreaterThan(SILENT_MS);
  }

  @Test
  void norDoesACopyBeforeThePrimaryIsNextChecked() {
    earth().clockErrorMs = 0;
    assertThat(ageAtANewReplica(true)).isGreaterThan(SILENT_MS);
  }

  @Test
  void aCopyThatIsHeldStaysStaleUntilThePrimaryConfirmsIt() {
    Island earth = earth();
    var _ = ageAtANewReplica(true);
    Island mars = sea.islands.get("mars");
    earth.clockErrorMs = 0;
    earth.add("other.earth.", 3);
    assertThat(sea.scheduler.runUntil(() -> mars.ageMs("shop.earth.") < SILENT_MS, 200_000))
        .isFalse();

    Name apex = Name.of("shop.earth.");
    ZoneInfo confirmed = earth.zone("shop.earth.").info().withConfirmedAt(sea.now());
    earth.replica.entry(
        () -> {
          earth.replica.state.zones().setInfo(apex, confirmed);
          earth.feeds.infoChanged(apex);
        });
    sea.run(70_000);
    assertThat(mars.ageMs("shop.earth.")).isLessThan(90_000);
  }

  private long ageAtANewReplica(boolean whole) {
    Island mars = whole ? sea.found("mars", "shop.earth.") : sea.found("mars");
    Partials partials = mars.addPartials();
    if (!whole) {
      mars.replica.entry(() -> partials.want(Name.of("host1.shop.earth."), Type.A, false));
    }
    sea.run(70_000);

    assertThat(mars.zone("shop.earth.").soa()).isNotNull();
    return mars.ageMs("shop.earth.");
  }
}
