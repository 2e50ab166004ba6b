package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import org.junit.jupiter.api.Test;

/** Messages outside a channel's order, on a hop of four light minutes. */
class PulseTest {
  private final Space space =
      new Space(1, 1)
          .islands("a", "b")
          .link("a", "b", ALWAYS, 2_000_000, 4 * MINUTE, Noise.NONE)
          .publish();
  private final Space.Direction there = space.direction("a", "b");
  private final Island a = new Island(space, "a");
  private final Island b = new Island(space, "b");

  @Test
  void aPulseTakesOneDatagramAndItsReportAnother() {
    space.recording = true;
    a.pulse("b", 1);
    space.run(HOUR);
    assertThat(b.pulses()).containsExactly("1 after 0");
    assertThat(space.recorded).hasSize(2);
    assertThat(a.status().heldPackets()).isZero();
  }

  @Test
  void aLostOneHoldsUpNothingAndIsNeverReadAfterALaterOne() {
    space.fade(there, SECOND);
    a.pulse("b", 1);
    space.run(2 * SECOND);
    a.write("b", Channel.DELTA, 1, 100);
    space.run(SECOND);
    a.pulse("b", 2);
    space.run(4 * MINUTE + SECOND);
    assertThat(b.pulses()).containsExactly("2 after 1");
    space.run(HOUR);
    assertThat(b.pulses()).containsExactly("2 after 1");
    assertThat(a.alarms.active()).isEmpty();
  }

  @Test
  void oneThatOvertakesAMessageWaitsForItEvenAcrossARestart() {
    space.fade(there, 20 * SECOND);
    a.write("b", Channel.DELTA, 1, 100);
    space.run(20 * SECOND + 500); // the fade began with the message's first datagram
    a.pulse("b", 1);
    space.run(4 * MINUTE + SECOND);
    assertThat(b.pulses()).isEmpty();
    b.gateways.getFirst().reloadFromStore();
    space.run(10 * SECOND);
    assertThat(b.pulses()).containsExactly("1 after 1");
  }

  @Test
  void oneThatAMessageHasOvertakenIsNotRead() {
    space.fade(there, SECOND);
    a.pulse("b", 1);
    space.run(2 * SECOND);
    a.write("b", Channel.DELTA, 1, 100);
    space.run(HOUR);
    assertThat(b.read("a", Channel.DELTA)).isOne();
    assertThat(b.pulses()).isEmpty();
    assertThat(a.alarms.active()).isEmpty();
  }

  @Test
  void oneLostPulseDoesNotMakeTheNeighbourSilent() {
    space.fade(there, SECOND);
    a.pulse("b", 1);
    assertThat(space.runUntil(() -> !a.transport().silent().isEmpty(), HOUR)).isFalse();
  }

  @Test
  void reportsRideOnThePulsesThatGoBack() {
    space.recording = true;
    for (int minute = 1; minute <= 60; minute++) {
      a.pulse("b", minute);
      b.pulse("a", minute);
      space.run(MINUTE);
    }
    assertThat(b.pulses()).hasSize(56);
    assertThat(space.recorded).hasSize(120);
  }

  @Test
  void aRelayHoldsOnlyTheLastThroughAGap() {
    Space gap =
        new Space(1, 1)
            .islands("a", "b")
            .relays("r")
            .link("a", "r", ALWAYS, 2_000_000, 10, Noise.NONE)
            .link("r", "b", new Space.Hours(HOUR, 2 * HOUR, 0), 2_000_000, 10, Noise.NONE)
            .publish();
    Island origin = new Island(gap, "a");
    Island reader = new Island(gap, "b");
    Orbiter relay = new Orbiter(gap, "r");
    for (int minute = 1; minute <= 50; minute++) {
      origin.pulse("b", minute);
      gap.run(MINUTE);
    }
    assertThat(relay.relay.packets()).isOne();
    gap.run(HOUR);
    assertThat(reader.pulses()).containsExactly("50 after 0");
  }

  @Test
  void aReplayIsNotRead() {
    space.recording = true;
    a.pulse("b", 1);
    space.run(HOUR);
    b.gateways.getFirst().reloadFromStore();
    space.deliver("b", space.recorded.getFirst());
    space.run(MINUTE);
    assertThat(b.pulses()).containsExactly("1 after 0");
  }
}
