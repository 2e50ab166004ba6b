package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shop leaves the line of mars, a relay, earth and the shop, while packets are under way. */
class RemovedPartyTest {
  private static final long DELAY_MS = 4 * SECOND;

  private final Space space = new Space(1, 1).islands("earth", "mars", "shop").relays("relay");
  private final Island earth;
  private final Island mars;
  private final Island shop;
  private final Orbiter relay;

  RemovedPartyTest() {
    space.link("mars", "relay", ALWAYS, 2_000_000, DELAY_MS, Noise.NONE);
    space.link("relay", "earth", ALWAYS, 2_000_000, DELAY_MS, Noise.NONE);
    space.link("earth", "shop", ALWAYS, 2_000_000, 10, Noise.NONE).publish();
    earth = new Island(space, "earth");
    mars = new Island(space, "mars");
    shop = new Island(space, "shop");
    relay = new Orbiter(space, "relay");
    mars.write("shop", Channel.REQUEST, 1, 100);
    shop.write("mars", Channel.REQUEST, 1, 100);
    space.run(MINUTE);
    assertThat(shop.read("mars", Channel.REQUEST)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {DELAY_MS / 2, 3 * DELAY_MS / 2, 3 * DELAY_MS})
  void packetsForItRaiseNoAlarm(long underWayMs) {
    shop.destroy();
    mars.write("shop", Channel.REQUEST, 1, 100);
    space.run(underWayMs);
    space.remove("shop");
    staysQuiet();
  }

  @ParameterizedTest
  @ValueSource(longs = {DELAY_MS / 2, 3 * DELAY_MS / 2})
  void packetsFromItRaiseNoAlarmAndAreNotRead(long underWayMs) {
    shop.write("mars", Channel.REQUEST, 1, 100);
    space.run(underWayMs);
    shop.destroy();
    space.remove("shop");
    staysQuiet();
    assertThat(mars.read("shop", Channel.REQUEST)).isEqualTo(1);
  }

  @Test
  void itsOwnNeighbourSaysThatItWasRemovedForTenMinutes() {
    space.recording = true;
    shop.write("mars", Channel.REQUEST, 1, 100);
    assertThat(space.runUntil(() -> !space.recorded.isEmpty(), SECOND)).isTrue();
    shop.destroy();
    space.remove("shop");
    space.run(SECOND);
    space.deliver("earth", space.recorded.getFirst());
    space.run(MINUTE);
    assertThat(earth.alarms.active().toString()).contains("bad-bundles", "it was removed");

    space.run(10 * MINUTE);
    staysQuiet();
  }

  @Test
  void packetsForAndFromAPartyThatWasNeverKnownStillRaiseOne() {
    mars.write("shop", Channel.REQUEST, 1, 100);
    shop.write("mars", Channel.REQUEST, 1, 100);
    space.run(3 * DELAY_MS / 2);
    shop.destroy();
    space.forget("shop");
    space.run(MINUTE);
    assertThat(kinds(earth.alarms)).containsExactly("undeliverable");
    assertThat(kinds(mars.alarms)).contains("unknown-party");
  }

  private void staysQuiet() {
    for (long wait : List.of(MINUTE, HOUR)) {
      space.run(wait);
      assertThat(Stream.of(earth.alarms, relay.alarms, mars.alarms).map(Alarms::active))
          .allMatch(List::isEmpty);
    }
  }

  private static List<String> kinds(Alarms alarms) {
    return alarms.active().stream().map(Alarms.Alarm::kind).toList();
  }
}
