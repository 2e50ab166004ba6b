package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.link.NeighbourStatus;
import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link joins two islands, so no one gateway's fate cuts it. */
class OneMachineTest {
  private static final long RATE = 2_000_000;

  private final Space space = new Space(1, 1).islands("a", "b");

  @ParameterizedTest
  @ValueSource(longs = {50, 22 * MINUTE})
  void anAgentMayDeliverToAFollower(long lightMs) {
    var _ = throughAnAgent(lightMs);
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    a.onlyListener = a.gateways.getLast();
    a.write("b", Channel.DELTA, 20, 20_000);
    space.run(2 * lightMs + 10 * SECOND);

    assertThat(b.read("a", Channel.DELTA)).isEqualTo(20);
    assertThat(hop(a).unconfirmedPackets()).isZero();
    assertThat(hop(a).resentPackets()).isZero();
    assertThat(a.leadsPassed).isZero();
  }

  @Test
  void aProbeThatEveryGatewayHearsIsAnsweredOnce() {
    assertThat(idleDatagrams(3)).isEqualTo(idleDatagrams(1));
  }

  private static int idleDatagrams(int gateways) {
    Space idle = new Space(1, 1).islands("a", "b").link("a", "b", ALWAYS, RATE, 300, Noise.NONE);
    idle.keepalives = true;
    idle.recording = true;
    var _ = new Island(idle.publish(), "a", gateways, 1);
    var _ = new Island(idle, "b");
    idle.run(10 * MINUTE);
    return idle.recorded.size();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatCannotSendPassesTheLeadOn(boolean deaf) {
    space.keepalives = true;
    space.link("a", "b", ALWAYS, RATE, 300, Noise.NONE).publish();
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    Island.Gateway cutOff = a.gateways.getFirst();
    cutOff.deaf = deaf;
    space.direction("a", "b").drop = () -> a.gateways.getFirst().equals(cutOff);
    a.write("b", Channel.DELTA, 1, 100);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 90 * SECOND)).isTrue();
  }

  @Test
  void anotherSitesOutageLeavesTheLeadWhereASiteBehindANatIsKnown() {
    Island a = shoreWithAnIdleShip();
    var _ = new Island(space, "b");
    space.direction("a", "b").down = true;
    a.write("b", Channel.DELTA, 1, 100);
    space.run(2 * HOUR);

    assertThat(a.leadsPassed).isZero();
  }

  @Test
  void anIdleSiteBehindANatKeepsNoLeaderThatCannotSend() {
    Island a = shoreWithAnIdleShip();
    Island b = new Island(space, "b");
    Island.Gateway mute = a.gateways.getFirst();
    for (String site : List.of("b", "ship")) {
      space.direction("a", site).drop = () -> a.gateways.getFirst().equals(mute);
    }
    a.write("b", Channel.DELTA, 1, 100);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 2 * MINUTE)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 22 * MINUTE})
  void norDoesOneThatAnswersALeaderThatCannotSendToAnother(long delayMs) {
    Island a = shoreWithAnIdleShip(delayMs);
    Island b = new Island(space, "b");
    a.gateways.getFirst().unreached.add("b");
    a.write("b", Channel.DELTA, 1, 100);
    b.write("a", Channel.DELTA, 1, 100);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, 5 * MINUTE + 8 * delayMs))
        .isTrue();
    assertThat(a.leadsPassed).isOne();
  }

  @Test
  void theEndOfAnotherSitesOutageMovesNoLeadEither() {
    Island a = shoreWithAnIdleShip();
    Island b = new Island(space, "b");
    space.direction("a", "b").down = true;
    a.write("b", Channel.DELTA, 1, 100);
    b.write("a", Channel.DELTA, 1, 100);
    space.run(10 * MINUTE);
    space.direction("a", "b").down = false;
    space.run(10 * MINUTE);

    assertThat(b.read("a", Channel.DELTA)).isOne();
    assertThat(a.leadsPassed).isZero();
  }

  private Island shoreWithAnIdleShip() {
    return shoreWithAnIdleShip(300);
  }

  private Island shoreWithAnIdleShip(long delayMs) {
    space.keepalives = true;
    space.unlisted = List.of("ship");
    space.islands("ship").link("a", "ship", ALWAYS, RATE, 300, Noise.NONE);
    space.link("a", "b", ALWAYS, RATE, delayMs, Noise.NONE).publish();
    var _ = new Island(space, "ship");
    return new Island(space, "a", 3, 1);
  }

  @Test
  void aLeaderThatGoesDeafOnABusyLinkWaitsOutNoPause() {
    space.keepalives = true;
    space.link("a", "b", ALWAYS, RATE, 300, Noise.NONE).publish();
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    space.direction("a", "b").down = true;
    a.write("b", Channel.DELTA, 1, 100);
    space.run(10 * MINUTE);
    space.direction("a", "b").down = false;
    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 1, MINUTE)).isTrue();
    space.run(3 * SECOND);
    Island.Gateway cutOff = a.gateways.getFirst();
    cutOff.deaf = true;
    space.direction("a", "b").drop = () -> a.gateways.getFirst().equals(cutOff);
    a.write("b", Channel.DELTA, 1, 100);
    b.write("a", Channel.DELTA, 1, 100);

    assertThat(space.runUntil(() -> b.read("a", Channel.DELTA) == 2, 90 * SECOND)).isTrue();
  }

  @Test
  void neighboursThatHearNobodySeldomMoveTheLead() {
    space.keepalives = true;
    space.islands("c", "d");
    List<String> sites = List.of("b", "c", "d");
    sites.forEach(site -> space.link("a", site, ALWAYS, 64_000, 300, Noise.NONE));
    Island a = new Island(space.publish(), "a", 3, 1);
    for (String site : sites) {
      var _ = new Island(space, site);
      space.direction("a", site).down = true;
      a.write(site, Channel.DELTA, 1, 100);
    }
    space.run(HOUR);

    assertThat(a.leadsPassed).isBetween(1, 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 22 * MINUTE})
  void theEndOfACutMovesNoLead(long lightMs) {
    space.link("a", "b", ALWAYS, 64_000, lightMs, Noise.NONE).publish();
    Island a = new Island(space, "a", 3, 1);
    Island b = new Island(space, "b");
    space.setDown("a", "b", true);
    a.write("b", Channel.DELTA, 1, 100);
    b.write("a", Channel.DELTA, 1, 100);
    space.run(3 * lightMs + MINUTE);
    assertThat(hop(a).silent()).isTrue();
    space.setDown("a", "b", false);
    space.run(4 * lightMs + MINUTE);

    assertThat(hop(a).silent()).isFalse();
    assertThat(a.leadsPassed).isZero();
  }

  @Test
  void hailsGoToEveryGatewayOnceOneIsUnanswered() {
    space.keepalives = true;
    space.link("a", "b", ALWAYS, RATE, 300, Noise.NONE).publish();
    var _ = new Island(space, "a");
    var _ = new Island(space, "b");
    space.run(10 * MINUTE);
    assertThat(space.direction("a", "b").hailsToAll).isZero();
    space.setDown("a", "b", true);
    space.run(90 * SECOND);

    assertThat(space.direction("a", "b").hailsToAll).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 22 * MINUTE})
  void aBacklogOnAOneWayLinkLeavesADeadGateway(long lightMs) {
    ring("a", "b", "r", lightMs);
    space.direction("a", "b").addresses = List.of(false, true, true);
    arrives(20, 20_000, 8 * lightMs + 2 * MINUTE);
  }

  @Test
  void aRelayOnAOneWayLinkKeepsToNoGateway() {
    ring("a", "r", "b", 300);
    space.direction("r", "b").addresses = List.of(false, false, true);
    arrives(20, 20_000, 5 * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneDeadGatewayDelaysNothingThatARelayPassesOn(int dead) {
    ring("a", "r", "b", 300);
    space.direction("r", "b").addresses = List.of(dead != 0, dead != 1, dead != 2);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    for (int sent = 1; sent <= 12; sent++) {
      a.write("b", Channel.DELTA, 1, 20_000);
      space.run(10 * SECOND);
      assertThat(b.read("a", Channel.DELTA)).isEqualTo(sent);
    }
  }

  @Test
  void aLoneMessageOnAOneWayLinkPassesADeadGatewayWithNoRoundTrip() {
    ring("a", "b", "r", 22 * MINUTE);
    space.direction("a", "b").addresses = List.of(false, true, true);
    arrives(1, 100, 23 * MINUTE);
  }

  @Test
  void aNewConnectionToAnAgentIsNoSignOfLifeOfTheIslandBehindIt() {
    var _ = throughAnAgent(50);
    Island a = new Island(space, "a");
    Space.Direction out = space.direction("a", "agent");
    a.write("b", Channel.DELTA, 100, 20_000);
    for (int closed = 0; space.elapsed() < 90 * SECOND; space.run(SECOND / 2)) {
      out.carrier = out.chosen > closed ? Carrier.DISCONNECTED : Carrier.CONNECTED;
      closed = out.chosen;
    }

    assertThat(out.chosen).isPositive();
    assertThat(out.bytes).isLessThan(5_000_000);
  }

  private StandInAgent throughAnAgent(long lightMs) {
    space.party("agent", Party.Kind.AGENT).link("a", "agent", ALWAYS, RATE, 1, Noise.NONE);
    space.link("agent", "b", ALWAYS, RATE, lightMs, Noise.NONE).publish();
    return new StandInAgent(space, "agent");
  }

  private void ring(String first, String second, String third, long lightMs) {
    space.relays("r").oneWay(first, second, ALWAYS, RATE, lightMs, Noise.NONE);
    space.oneWay(second, third, ALWAYS, RATE, 10, Noise.NONE);
    space.oneWay(third, first, ALWAYS, RATE, lightMs, Noise.NONE).publish();
    var _ = new Orbiter(space, "r");
  }

  private void arrives(int messages, int size, long withinMs) {
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, messages, size);
    var _ = space.runUntil(() -> b.read("a", Channel.DELTA) == messages, withinMs);
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(messages);
  }

  private static NeighbourStatus hop(Island island) {
    return island.status().neighbours().getFirst();
  }
}
