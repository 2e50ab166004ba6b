package interisland.dtn.stream;

import static interisland.dtn.stream.Conjunction.loss;
import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms;
import interisland.base.store.DiskRoom;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.custody.Flight;
import interisland.dtn.link.custody.Progress;
import interisland.dtn.link.frame.Arrival;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.stream.Space.Hours;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransportTest {
  private static final long RATE = 2_000_000;
  private static final Noise CLEAN = Noise.NONE;

  private static Space pair(double speed, long rate, long delay) {
    return new Space(1, speed)
        .islands("a", "b")
        .link("a", "b", ALWAYS, rate, delay, CLEAN)
        .publish();
  }

  private static void arrives(Space space, Island at, String from, int messages, long within) {
    assertThat(space.runUntil(() -> at.read(from, Channel.DELTA) == messages, within))
        .as("%d messages within %d ms; %d came", messages, within, at.read(from, Channel.DELTA))
        .isTrue();
  }

  @Test
  void messagesOfEverySizeArriveWhole() {
    Space space = pair(1, 100_000_000, 5);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    List<Integer> sizes =
        List.of(
            0,
            1,
            StreamState.PIECE_BYTES,
            StreamState.PIECE_BYTES + 1,
            Transport.MAX_MESSAGE_BYTES);
    sizes.forEach(size -> a.write("b", Channel.DELTA, 1, size));
    arrives(space, b, "a", sizes.size(), 2 * SECOND);
    assertThat(b.alarms.active()).isEmpty();
  }

  @Test
  void messagesThatGoUnacknowledgedRaiseAnAlarmUntilTheyAre() {
    Space space = pair(1, RATE, MINUTE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.direction("b", "a").down = true;
    a.write("b", Channel.BULK, 1, 100);
    space.run(6 * MINUTE);
    assertThat(b.read("a", Channel.BULK)).isOne();
    assertThat(a.alarms.active()).isEmpty();
    space.run(3 * MINUTE);
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("unacknowledged");
    space.direction("b", "a").down = false;
    assertThat(space.runUntil(() -> a.alarms.active().isEmpty(), HOUR)).isTrue();
  }

  @Test
  void thatAlarmEndsWithAnOutageAndComesBackForGoodIfNothingIsAcknowledged() {
    Space space = pair(1, RATE, MINUTE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    b.write("a", Channel.BULK, 1, 100);
    space.run(10 * MINUTE);
    space.direction("a", "b").down = true;
    a.write("b", Channel.BULK, 1, 100);
    for (boolean first : List.of(true, false)) {
      space.run(HOUR);
      assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).contains("unacknowledged");
      long read = a.read("b", Channel.BULK);
      b.write("a", Channel.BULK, 1, 100);
      assertThat(space.runUntil(() -> a.read("b", Channel.BULK) > read, HOUR)).isTrue();
      space.run(MINUTE);
      assertThat(a.alarms.active().isEmpty()).isEqualTo(first);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1000, 2", "5000, 1000, 20", "1000, 2000000, 4000", "1, 1000000000, 8000"})
  void keepsToTheRateAndFillsIt(double speed, long rate, int kilobytes) {
    Space space = pair(speed, rate, 100);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    int messages = Math.min(kilobytes, 40);
    a.write("b", Channel.DELTA, messages, kilobytes * 1000 / messages);
    arrives(space, b, "a", messages, kilobytes * 8_000_000L / rate * 3 / 2 + (long) (700 * speed));
    assertThat(space.direction("a", "b").refused).isZero();
    assertThat(a.status().neighbours().getFirst().resentPackets()).isZero();
  }

  @Test
  void aLoneRequestSurvivesAFadeAsLongAsAHundredDatagrams() {
    Space space = pair(1, RATE, 10 * MINUTE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.fade(space.direction("a", "b"), 600);
    a.write("b", Channel.REQUEST, 1, 60);
    assertThat(space.runUntil(() -> b.read("a", Channel.REQUEST) == 1, 10 * MINUTE + 2 * SECOND))
        .isTrue();
    assertThat(space.direction("a", "b").faded).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"2000000, 1320", "2000000, 0", "256000, 240"})
  void aHeartbeatAMinuteTakesFarUnderOnePercent(long rate, long delaySeconds) {
    Space space = pair(1, rate, delaySeconds * SECOND);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    for (int minute = 0; minute < 120; minute++) {
      a.write("b", Channel.DELTA, 1, 150);
      b.write("a", Channel.DELTA, 1, 150);
      space.run(MINUTE);
    }
    assertThat(space.direction("a", "b").bytes).isLessThan(rate / 8 * 7200 / 300);
    space.run(2 * HOUR);
    long bytes = space.direction("a", "b").bytes;
    long commands = a.commands;
    space.run(HOUR);
    assertThat(space.direction("a", "b").bytes).as("nothing to say, nothing sent").isEqualTo(bytes);
    assertThat(a.commands).isEqualTo(commands);
  }

  @Test
  void aHeartbeatOverAShortHopTakesLittleRepair() {
    Space space = pair(1, RATE, 1300);
    Island a = new Island(space, "a");
    var _ = new Island(space, "b");
    a.write("b", Channel.DELTA, 1, 150);
    space.run(MINUTE);
    assertThat(space.direction("a", "b").bytes).isLessThan(2500);
  }

  @Test
  void thereIsRoomOnlyJustBeforeAContactAndDuringIt() {
    Space space = new Space(1, 1).islands("a", "b");
    space.link("a", "b", new Hours(MINUTE, 2 * MINUTE, 0), RATE, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    space.run(50 * SECOND);
    assertThat(a.transport().room("b", Channel.DELTA)).isZero();
    space.run(7 * SECOND);
    assertThat(a.transport().room("b", Channel.DELTA)).isEqualTo(1_000_000);
    assertThat(a.transport().room("nobody", Channel.DELTA)).isZero();
    space.run(64 * SECOND);
    assertThat(a.transport().room("b", Channel.DELTA)).isZero();
  }

  private static Space neverUpTogether() {
    return new Space(1, 100)
        .islands("a", "b")
        .relays("r")
        .link("a", "r", new Hours(0, 2 * HOUR, 8 * HOUR), RATE, 10 * MINUTE, CLEAN)
        .link("r", "b", new Hours(4 * HOUR, 5 * HOUR, 8 * HOUR), RATE, 0, CLEAN)
        .publish();
  }

  @Test
  void aRelayKeepsPacketsThroughACrashUntilItsOtherLinkOpens() {
    Space space = neverUpTogether();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 10, 100_000);
    space.run(3 * HOUR);
    relay.restart(false);
    arrives(space, b, "a", 10, HOUR + MINUTE);
    space.run(DAY);
    assertThat(a.status().destinations().getFirst().unacknowledgedPieces()).isZero();
    assertThat(space.direction("a", "r").bytes).as("sent once").isLessThan(2_000_000);
  }

  @Test
  void theSourceSendsAgainWhatAWipedRelayLost() {
    Space space = neverUpTogether();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 10, 100_000);
    space.run(3 * HOUR);
    relay.restart(true);
    arrives(space, b, "a", 10, 9 * HOUR + MINUTE);
  }

  @Test
  void aLongTransferThatARelayLostIsSentAgainInOneRound() {
    Space space = neverUpTogether();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    for (int minute = 0; minute < 30; minute++) {
      a.write("b", Channel.DELTA, 1, 10_000);
      space.run(MINUTE);
    }
    space.run(2 * HOUR);
    relay.restart(true);
    arrives(space, b, "a", 30, 10 * HOUR);
  }

  @Test
  void anIslandThatNeverAnswersDoesNotFillTheRelayWithCopies() {
    Space space = new Space(1, 100).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    Orbiter relay = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 10, 100 * StreamState.PIECE_BYTES);
    space.run(2 * DAY);
    assertThat(relay.relay.packets()).isBetween(1000L, 2200L);
  }

  @Test
  void theAlarmForAPacketThatWentInCirclesClearsThoughNoOtherFollows() {
    Space space = new Space(1, 100).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Orbiter relay = new Orbiter(space, "r");
    Packet weary = new Packet(1, 2, Packet.NOTICE_PRIORITY, true, 32, new byte[1]);

    relay.relay.arrived(new Arrival("a", 1, 0, weary.toBytes()));

    space.run(5 * HOUR);
    assertThat(relay.alarms.active())
        .singleElement()
        .matches(alarm -> alarm.cause().contains("circles"));
    space.run(2 * HOUR);
    assertThat(relay.alarms.active()).isEmpty();
  }

  @Test
  void packetsThatCircleWhileANewPlanSpreadsRaiseNoAlarmUnlessTheyGoOn() {
    Space space = new Space(1, 100).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Orbiter relay = new Orbiter(space, "r");
    Packet weary = new Packet(1, 2, Packet.NOTICE_PRIORITY, true, 32, new byte[1]);
    space.link("a", "b", ALWAYS, RATE, 0, CLEAN).publish();
    space.run(MINUTE);

    relay.relay.arrived(new Arrival("a", 1, 0, weary.toBytes()));
    assertThat(relay.alarms.active()).isEmpty();

    space.run(HOUR);
    relay.relay.arrived(new Arrival("a", 1, 1, weary.toBytes()));
    assertThat(relay.alarms.active()).hasSize(1);
  }

  @Test
  void aRelayHoldsOneCopyOfWhatIsSentAgainWhileItsReportsAreLost() {
    Space space = neverUpTogether();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    space.direction("r", "a").drop = () -> true;
    a.write("b", Channel.DELTA, 1, Island.filling(100));

    space.run(3 * HOUR);

    assertThat(a.status().neighbours().getFirst().resentPackets()).isGreaterThan(100);
    assertThat(relay.relay.packets()).isEqualTo(100);
    arrives(space, b, "a", 1, HOUR + MINUTE);
  }

  @Test
  void anIslandThatForwardsHoldsOneCopyOnEveryGatewayAcrossRestarts() {
    Space space =
        new Space(1, 1)
            .islands("a", "b", "via")
            .link("a", "via", ALWAYS, RATE, 2 * SECOND, CLEAN)
            .link("via", "b", new Hours(HOUR, DAY, 0), RATE, SECOND, CLEAN)
            .publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Island via = new Island(space, "via", 3, 1);
    space.direction("via", "a").drop = () -> true;
    a.write("b", Channel.DELTA, 1, Island.filling(100));

    space.run(5 * MINUTE);
    via.gateways.get(1).reloadFromStore();
    via.killLeader();
    space.run(5 * MINUTE);

    assertThat(a.status().neighbours().getFirst().resentPackets()).isGreaterThan(1000);
    for (Island.Gateway gateway : via.gateways) {
      gateway.transport.flush();
      Custody custody = new Custody(gateway.store, 0);
      custody.reload();
      assertThat(custody.packets()).isEqualTo(100);
    }
    arrives(space, b, "a", 1, HOUR);
  }

  @Test
  void aLossBehindALongQueueIsLeftToItsHop() {
    Space space = new Space(1, 1).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, 100 * RATE, 0, CLEAN);
    space.link("r", "b", ALWAYS, RATE / 20, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 2, 1_000_000);
    space.run(MINUTE);
    long before = space.direction("a", "r").bytes;

    AtomicInteger seen = new AtomicInteger();
    space.direction("r", "b").drop = () -> seen.incrementAndGet() <= 20;

    arrives(space, b, "a", 2, 4 * MINUTE);
    assertThat(space.direction("a", "r").bytes - before).isLessThan(300_000);
  }

  /** Each of two custodians knows only that its own way is silent, and tries the other's. */
  @Test
  void aPacketWhoseWaysAreAllSilentComesToRest() {
    Space space = new Space(1, 1).islands("a", "b").relays("r", "s", "t");
    for (String ends : List.of("ar", "as", "rt", "sb", "tb")) {
      space.link(ends.substring(0, 1), ends.substring(1), ALWAYS, RATE, 10, CLEAN);
    }
    space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter r = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 1, 100);

    BooleanSupplier alarmed =
        () ->
            a.alarms.active().stream().anyMatch(alarm -> !alarm.kind().equals("unacknowledged"))
                || !r.alarms.active().isEmpty();
    assertThat(space.runUntil(alarmed, 10 * MINUTE)).isFalse();
    assertThat(a.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("unacknowledged");
    assertThat(a.status().heldPackets() + r.relay.packets()).isBetween(1L, 4L);

    var _ = new Orbiter(space, "t");
    arrives(space, b, "a", 1, HOUR);
  }

  @Test
  void aRelayWithAFullDiskLeavesPacketsWithTheirSender() {
    Space space = new Space(1, 1).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter relay = new Orbiter(space, "r");
    relay.room = DiskRoom.NONE;
    a.write("b", Channel.DELTA, 3, 100);
    space.run(MINUTE);
    assertThat(a.status().heldPackets()).isEqualTo(3);
    relay.room = DiskRoom.AMPLE;
    arrives(space, b, "a", 3, 10 * SECOND);
  }

  @Test
  void routesRoundADeadRelayAndReturnsWhenItDoes() {
    Space space = new Space(1, 1).islands("a", "b").relays("near", "far");
    space
        .link("a", "near", ALWAYS, RATE, 5 * SECOND, CLEAN)
        .link("near", "b", ALWAYS, RATE, 0, CLEAN);
    space
        .link("a", "far", ALWAYS, RATE, 20 * SECOND, CLEAN)
        .link("far", "b", ALWAYS, RATE, 0, CLEAN)
        .publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter near = new Orbiter(space, "near");
    var _ = new Orbiter(space, "far");
    near.kill();
    a.write("b", Channel.DELTA, 2, 10_000);
    arrives(space, b, "a", 2, 40 * SECOND);
    a.write("b", Channel.DELTA, 1, 10_000);
    arrives(space, b, "a", 3, 21 * SECOND);
    near.restart(true);
    space.run(MINUTE);
    a.write("b", Channel.DELTA, 1, 10_000);
    arrives(space, b, "a", 4, 6 * SECOND);
  }

  @Test
  void aDeadEndHandsPacketsBackForTheOtherRoute() {
    Space space = new Space(1, 1).islands("a", "b", "hub").relays("dead", "slow");
    space.link("a", "hub", ALWAYS, RATE, 10, CLEAN).link("hub", "dead", ALWAYS, RATE, 10, CLEAN);
    space.link("dead", "b", ALWAYS, RATE, 10, CLEAN).link("a", "slow", ALWAYS, RATE, 9000, CLEAN);
    space.link("slow", "b", ALWAYS, RATE, 10, CLEAN).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Island(space, "hub");
    var _ = new Orbiter(space, "slow");
    a.write("b", Channel.DELTA, 2, 10_000);
    arrives(space, b, "a", 2, 16 * SECOND);
  }

  @Test
  void aHopRunsThroughAnotherImplementationsAgent() {
    Space space = new Space(1, 1).islands("a", "b").party("ion", Party.Kind.AGENT);
    space.link("a", "ion", ALWAYS, RATE, MINUTE, CLEAN).link("ion", "b", ALWAYS, RATE, 0, CLEAN);
    Island a = new Island(space.publish(), "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 10, 100_000);
    arrives(space, b, "a", 10, MINUTE + 8 * SECOND);
    space.run(5 * MINUTE);
    assertThat(a.status().heldPackets()).isZero();
    assertThat(a.status().neighbours()).singleElement().matches(hop -> hop.resentPackets() == 0);
  }

  /** Of 770 packets, 4% are lost on each try, so the last takes three or four. */
  @Test
  void whatAnAgentsLinksLoseIsSentAgainAfterARoundTrip() {
    Space space = new Space(1, 1).islands("a", "b").party("ion", Party.Kind.AGENT);
    space
        .link("a", "ion", ALWAYS, RATE, MINUTE, loss(0.02, 1))
        .link("ion", "b", ALWAYS, RATE, 0, loss(0.02, 1));
    Island a = new Island(space.publish(), "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 10, 100_000);
    arrives(space, b, "a", 10, MINUTE + 8 * SECOND + 3 * (2 * MINUTE + 10 * SECOND));
    space.run(5 * MINUTE);
    assertThat(a.status().heldPackets()).isZero();
    assertThat(a.status().neighbours()).singleElement().matches(hop -> hop.resentPackets() < 50);
  }

  @Test
  void linksMayRunOneWayRoundARing() {
    Space space = new Space(1, 1).islands("a", "b").relays("r");
    space
        .oneWay("a", "b", ALWAYS, RATE, 10, loss(0.4, 5))
        .oneWay("b", "r", ALWAYS, RATE, 10, CLEAN);
    space.oneWay("r", "a", ALWAYS, RATE, 10, CLEAN).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    a.write("b", Channel.DELTA, 10, 50_000);
    arrives(space, b, "a", 10, HOUR);
  }

  @Test
  void aFollowerThatAloneHearsTheLinkCommitsWhatItHears() {
    Space space = pair(1, RATE, MINUTE);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b", 3, 1);
    b.onlyListener = b.gateways.getLast();
    a.write("b", Channel.DELTA, 10, 100_000);
    arrives(space, b, "a", 10, MINUTE + 8 * SECOND);
  }

  @Test
  void messagesOutlastAYearsCutAndTheEndOfThePlan() {
    Space space = new Space(1, 1).islands("a", "b");
    space.link("a", "b", new Hours(0, MINUTE, 0), RATE, 5 * SECOND, CLEAN).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 1, 100);
    arrives(space, b, "a", 1, 6 * SECOND);
    space.run(50 * SECOND);
    space.setDown("a", "b", true);
    a.write("b", Channel.DELTA, 5, 50_000);
    space.run(MINUTE);
    space.skip(365 * DAY);
    space.run(MINUTE);
    space.setDown("a", "b", false);
    space.contacts.clear();
    space.link("a", "b", new Hours(366 * DAY, 367 * DAY, 0), RATE, 5 * SECOND, CLEAN).publish();
    space.run(SECOND);
    space.skip(366 * DAY - space.elapsed());
    arrives(space, b, "a", 6, 2 * MINUTE);
  }

  @Test
  void aRebuiltIslandResetsTheStreamsAndReplaysAreHarmless() {
    Space space = pair(1, RATE, SECOND);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    space.recording = true;
    a.write("b", Channel.DELTA, 3, 3000);
    b.write("a", Channel.DELTA, 2, 3000);
    space.run(10 * SECOND);
    space.recording = false;
    b.destroy();
    Island rebuilt = new Island(space, "b", 1, 2);
    a.write("b", Channel.DELTA, 1, 3000);
    arrives(space, rebuilt, "a", 4, 10 * SECOND);
    assertThat(a.restarts("b")).isOne();
    // A relay that was restored from a copy of its disk would do the same.
    a.gateways.getFirst().reloadFromStore();
    space.recorded.forEach(
        datagram -> List.of("a", "b").forEach(to -> space.deliver(to, datagram)));
    rebuilt.write("a", Channel.DELTA, 5, 3000);
    space.run(MINUTE);
    assertThat(
            List.of(a.restarts("b"), a.read("b", Channel.DELTA), rebuilt.read("a", Channel.DELTA)))
        .containsExactly(1, 5, 4);
  }

  @Test
  void aRestoredIslandTellsThoseThatItKnew() {
    Space space = pair(1, RATE, SECOND);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 3, 3000);
    space.run(10 * SECOND);
    b.restore(7);
    space.run(10 * SECOND);
    assertThat(List.of(a.restarts("b"), b.restarts("a"), b.read("a", Channel.DELTA)))
        .containsExactly(1, 1, 3);
  }

  @Test
  void aDeposedLeadersLateAccountLeavesNothingBehind() {
    Space space = pair(1, RATE, 0);
    Island.Gateway gateway = new Island(space, "a").gateways.getFirst();
    space.run(SECOND);
    Flight flight = new Flight("b", 1, 0, new CustodyQueue(1, "b", "a"), 0, 1, Space.START);
    var late = TransportCommand.Sent.of(0, new Progress(List.of(flight), List.of(), List.of()));
    var applied = gateway.state.propose(late);
    space.run(SECOND);
    assertThat(applied).isCompleted();
    assertThat(new Custody(gateway.store, 0).snapshot().flights()).isEmpty();
  }

  @Test
  void aBadMessageIsDiscardedWithAnAlarm() {
    Space space = pair(1, RATE, 0);
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    b.transport()
        .listen(
            Channel.COPY,
            (_, _) -> {
              throw new MalformedException("nonsense");
            });
    a.write("b", Channel.COPY, 2, 10);
    a.write("b", Channel.DELTA, 1, 10);
    space.run(5 * SECOND);
    assertThat(b.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("bad-letter");
    assertThat(b.status().destinations().getFirst().undeliveredFragments()).isZero();
  }

  @Test
  void theAlarmForAWrongKeyStaysWhileMessagesComeAndThenClears() {
    Space space = new Space(1, 100).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    var _ = new Orbiter(space, "r");
    space.parties.set(0, new Party("a", 1, Party.Kind.ISLAND, List.of(), List.of()));
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 1, 100);
    space.run(12 * HOUR);
    assertThat(b.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("unknown-key");

    a.destroy();
    space.run(7 * HOUR);

    assertThat(b.alarms.active()).isEmpty();
  }

  @Test
  void aWrongKeyRaisesAnAlarmAndMessagesFollowOnceItIsRight() {
    Space space = new Space(1, 1).islands("a", "b").relays("r");
    space.link("a", "r", ALWAYS, RATE, 0, CLEAN).link("r", "b", ALWAYS, RATE, 0, CLEAN).publish();
    Island a = new Island(space, "a");
    var _ = new Orbiter(space, "r");
    Party listed = space.parties.set(0, new Party("a", 1, Party.Kind.ISLAND, List.of(), List.of()));
    Island b = new Island(space, "b");
    a.write("b", Channel.DELTA, 3, 3000);
    space.run(MINUTE);
    assertThat(b.alarms.active()).extracting(Alarms.Alarm::kind).containsExactly("unknown-key");
    space.parties.set(0, listed);
    space.publish();
    arrives(space, b, "a", 3, 5 * MINUTE);
    assertThat(b.alarms.active()).isEmpty();
  }
}
