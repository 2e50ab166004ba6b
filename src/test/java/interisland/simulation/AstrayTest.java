package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.base.health.Alarms;
import interisland.base.health.Failures;
import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.base.store.MemoryDisk;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.journal.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.xbill.DNS.Type;

/** A gateway's state is changed behind the log's back, as a bug or bad memory would change it. */
class AstrayTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Rr RIGHT = RecordText.parse("www.earth. 60 IN A 10.0.0.1");
  private static final Rr WRONG = RecordText.parse("www.earth. 60 IN A 10.6.6.6");
  private static final byte[] ROW = Keyspace.TICKET.key(200).toBytes();
  private static final long PATIENCE_MS = 40_000;

  private World world;
  private Site site;
  private List<Machine> nodes;

  private void start(int count) {
    String text =
        "earth. 300 IN SOA ns.test. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n";
    var own = List.of(new OwnZone(ZoneFiles.parse(text + RIGHT, "earth"), World.DAY));
    var island = new Blueprint.Island("earth", count, List.of(EARTH), own, List.of(), true);
    world = new World(new Blueprint().island(island), 1).start();
    world.run(2000);
    site = world.site("earth");
    nodes = List.copyOf(site.machines());
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void aNodeWithAWrongRecordStopsAnsweringAndIsRefilled(int count, boolean leads) {
    start(count);
    Machine odd = leads ? site.leader().orElseThrow() : follower();
    changeRecord(odd);
    await(() -> alarms(odd).contains("astray"));
    assertThat(odd.alarms().active().toString()).contains("in zones at log entry");
    for (int ms = 0; ms < 5000; ms += 10) {
      world.run(10);
      assertThat(shown(odd)).isIn(List.of(), List.of(RIGHT));
    }
    assertAllRight();
    assertThat(nodes).filteredOn(node -> !alarms(node).isEmpty()).containsExactly(odd);
  }

  @Test
  void aWrongRowThatACheckpointHasKeptIsFoundAtTheStart() {
    start(3);
    Machine odd = follower();
    state(odd).store().put(ROW, new byte[1]);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    odd.kill();
    odd.start();
    world.run(3000);
    assertThat(odd.alarms().active().toString()).contains("astray", "TICKET/200");
    assertAllRight();
    assertThat(state(odd).store().get(ROW)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void twoWhoDifferShowNoWrongRecordWhileTheyWaitForAThird(boolean fitsItsHead) {
    start(3);
    Machine odd = follower();
    Machine down = nodes.stream().filter(node -> !node.equals(odd)).findFirst().orElseThrow();
    Machine right = third(odd, down);
    down.kill();
    changeRecord(odd);
    if (fitsItsHead) {
      fitHeadToRecords(odd);
    }
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    List<Machine> up = List.of(odd, right);
    await(() -> up.stream().allMatch(node -> alarms(node).contains("members-differ")));
    world.run(2000);
    for (int ms = 0; ms < PATIENCE_MS; ms += 200) {
      world.run(200);
      assertThat(shown(odd)).isEmpty();
      assertThat(shown(right)).isEqualTo(fitsItsHead ? List.of() : List.of(RIGHT));
    }
    assertThat(alarms(right)).containsExactly("members-differ");
    down.start();
    await(() -> alarms(odd).contains("astray"));
    assertAllRight();
    assertThat(alarms(right)).doesNotContain("astray");
    assertThat(nodes).noneMatch(node -> alarms(node).contains("members-differ"));
  }

  @Test
  void aLeaderInDisputeLetsTheThirdApplyTheLogAndIsOutvoted() {
    start(3);
    Machine odd = site.leader().orElseThrow();
    Machine down = follower();
    // Each checkpoint closes a stretch of effects, which the leader could then give.
    world.run(5000);
    down.kill();
    world.run(5000);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    changeRecord(odd);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    await(() -> alarms(odd).contains("members-differ"));
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    down.start();
    await(() -> nodes.stream().anyMatch(node -> alarms(node).contains("astray")));
    assertThat(nodes).filteredOn(node -> alarms(node).contains("astray")).containsExactly(odd);
    assertAllRight();
  }

  @Test
  void aWrongLeaderAndItsCopyAreRefilledByTheRightMember() {
    start(3);
    Machine odd = site.leader().orElseThrow();
    Machine copy = follower();
    Machine right = third(odd, copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    changeRecord(odd);
    copy.start();
    await(() -> alarms(odd).contains("astray") && alarms(copy).contains("astray"));
    assertAllRight();
    assertThat(alarms(right)).isEmpty();
    assertThat(right.disk.root().resolve("set-aside")).doesNotExist();
  }

  /** The island's network fails for a while, and at first each takes the others for running. */
  @ParameterizedTest
  @MethodSource("moments")
  void twoOfThreeNeverLeaveTogether(int phaseMs, int cutAfterMs) {
    start(3);
    Machine right = nodes.getFirst();
    right.kill();
    world.run(2000);
    right.start();
    world.run(PATIENCE_MS);
    Machine odd = site.leader().orElseThrow();
    Machine copy = third(odd, right);
    copy.kill();
    copy.disk = new MemoryDisk();
    changeRecord(odd);
    world.run(phaseMs);
    copy.start();
    await(() -> alarms(odd).contains("astray") || alarms(copy).contains("astray"));
    world.run(cutAfterMs);

    for (Machine from : nodes) {
      nodes.forEach(to -> site.lan.cut(from.member.address(), to.member.address()));
    }
    world.run(5000);
    site.lan.heal();
    assertAllRight();
  }

  private static Stream<Arguments> moments() {
    return IntStream.range(0, 40).mapToObj(i -> Arguments.of(i % 4 * 125, i / 4 * 200));
  }

  /** The wrong zone fits its head, so only the mark of a copy protects the right member. */
  @Test
  void aCopyOfTheLeadersZonesOutvotesNobodyEvenAfterARestart() {
    start(3);
    Machine odd = site.leader().orElseThrow();
    Machine copy = follower();
    Machine right = third(odd, copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    changeRecord(odd);
    fitHeadToRecords(odd);
    for (int start = 0; start < 2; start++) {
      copy.start();
      world.run(2 * PATIENCE_MS);
      assertThat(stored(copy).at(WRONG.owner())).containsExactly(WRONG);
      assertThat(stored(right).at(RIGHT.owner())).containsExactly(RIGHT);
      assertThat(nodes).allMatch(node -> shown(node).isEmpty());
      assertThat(nodes).allMatch(node -> alarms(node).equals(List.of("members-differ")));
      assertThat(right.disk.root().resolve("set-aside")).doesNotExist();
      copy.kill();
    }
  }

  @Test
  void aMemberThatFallsSilentHasNotBeenRefuted() {
    start(3);
    Machine odd = site.leader().orElseThrow();
    Machine copy = follower();
    Machine right = third(odd, copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    changeRecord(odd);
    fitHeadToRecords(odd);
    copy.start();
    world.run(PATIENCE_MS);

    right.kill();
    world.run(2 * PATIENCE_MS);
    assertThat(List.of(odd, copy))
        .allMatch(node -> shown(node).isEmpty() && alarms(node).contains("members-differ"));
  }

  /** No member can tell this from a wrong leader beside its copy, so the operator decides. */
  @Test
  void nobodyAnswersFromTicketsThatDifferInACheckpointWhileAnotherIsStillACopy() {
    Machine odd = disputeRow(ROW);
    for (Machine node : nodes) {
      assertThat(alarms(node)).containsExactly("members-differ");
      assertThat(shown(node)).containsExactly(RIGHT);
      update(node);
      assertThat(ticketCalls(node)).containsOnly(Refusal.Reason.UNAVAILABLE);
    }

    odd.kill();
    odd.disk = new MemoryDisk();
    odd.start();
    world.run(PATIENCE_MS);
    assertAllRight();
    for (Machine node : nodes) {
      assertThat(alarms(node)).isEmpty();
      assertThat(state(node).store().get(ROW)).isNull();
      assertThat(ticketCalls(node)).doesNotContain(Refusal.Reason.UNAVAILABLE);
    }
  }

  @Test
  void aDifferenceInOtherRowsLeavesTicketsAlone() {
    disputeRow(Keyspace.LEDGER.key(200).toBytes());
    for (Machine node : nodes) {
      assertThat(node.gateway().cluster().isInDoubt(Keyspace.LEDGER)).isTrue();
      assertThat(ticketCalls(node)).doesNotContain(Refusal.Reason.UNAVAILABLE);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void removingTheWrongOneOfTwoEndsTheRefusal(boolean inZones, boolean leads) {
    start(2);
    Machine odd = leads ? site.leader().orElseThrow() : follower();
    Machine right = third(odd, odd);
    if (inZones) {
      changeRecord(odd);
      fitHeadToRecords(odd);
      world.await(odd.gateway().cluster().pinCheckpoint()).close();
    } else {
      state(odd).store().put(ROW, new byte[1]);
      world.await(odd.gateway().cluster().pinCheckpoint()).close();
    }
    world.run(2 * PATIENCE_MS);
    assertThat(ticketCalls(right).getFirst()).isEqualTo(Refusal.Reason.UNAVAILABLE);

    world.await(right.gateway().cluster().remove(odd.member.name()));
    for (int ms = 0; ms < 2000; ms += 10) {
      world.run(10);
      assertThat(shown(odd)).doesNotContain(WRONG);
    }
    odd.kill();
    world.run(PATIENCE_MS);
    assertThat(shown(right)).containsExactly(RIGHT);
    assertThat(ticketCalls(right)).doesNotContain(Refusal.Reason.UNAVAILABLE);
    assertThat(alarms(right)).doesNotContain("members-differ");
    update(right);
  }

  @Test
  void aDisputeInOneTableHidesNoWrongTicketInALaterSlice() {
    start(2);
    Machine odd = follower();
    state(odd).store().put(Keyspace.LEDGER.key(200).toBytes(), new byte[1]);
    differInALateTicket(odd);
    world.run(5 * PATIENCE_MS);
    for (int ms = 0; ms < 5 * PATIENCE_MS; ms += 5000) {
      world.run(5000);
      assertThat(nodes).allMatch(node -> node.gateway().cluster().isInDoubt(Keyspace.TICKET));
      assertThat(nodes).allMatch(node -> node.gateway().cluster().isInDoubt(Keyspace.LEDGER));
    }
    assertThat(ticketCalls(odd)).containsOnly(Refusal.Reason.UNAVAILABLE);
  }

  /** A member that starts knows neither of the dispute nor of its slice, and may come to lead. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3000", "1, 0", "1, 3000"})
  void restartsInTurnEndNoDisputeInALaterSlice(int first, int downMs) {
    start(2);
    differInALateTicket(follower());
    world.run(5 * PATIENCE_MS);
    for (int turn = first; turn < first + 4; turn++) {
      Machine restarted = nodes.get(turn % 2);
      restarted.kill();
      world.run(downMs);
      restarted.start();
      for (int ms = 0; ms < 10_000; ms += 5) {
        world.run(5);
        assertThat(nodes)
            .allMatch(
                node -> !node.serves() || node.gateway().cluster().isInDoubt(Keyspace.TICKET));
      }
      assertThat(nodes).allMatch(Machine::serves);
    }
  }

  /** The rows come by no command, so checkpoints keep them. */
  private void differInALateTicket(Machine odd) {
    int last = 20_000;
    for (Machine node : nodes) {
      for (int row = 0; row <= last; row++) {
        byte[] value = new byte[row == last && node.equals(odd) ? 1 : 0];
        state(node).store().put(Keyspace.TICKET.key(200).u32(row).toBytes(), value);
      }
      world.await(node.gateway().cluster().pinCheckpoint()).close();
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aMemberThatIsAddedInADisputeShowsNoWrongRecord(boolean rightFallsSilent) {
    start(2);
    Machine odd = site.leader().orElseThrow();
    Machine right = follower();
    changeRecord(odd);
    fitHeadToRecords(odd);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    world.run(2 * PATIENCE_MS);
    Machine added = site.addMachine();
    added.start();
    var voters = right.gateway().cluster().add(added.member);
    for (int ms = 0; ms < PATIENCE_MS; ms += 10) {
      world.run(10);
      if (rightFallsSilent && voters.isDone() && right.isUp()) {
        right.kill();
      }
      assertThat(shown(added)).isEmpty();
    }
    assertThat(world.await(voters)).hasSize(3);
    assertThat(stored(added).at(WRONG.owner())).containsExactly(WRONG);
    assertThat(alarms(added)).contains("members-differ");
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 200", "false, 400", "true, 0", "true, 200", "true, 400"})
  void aWrongMemberThatRestartsInADisputeShowsNoWrongRecord(boolean leads, int downMs) {
    start(2);
    Machine odd = leads ? site.leader().orElseThrow() : follower();
    changeRecord(odd);
    fitHeadToRecords(odd);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    world.run(2 * PATIENCE_MS);
    odd.kill();
    world.run(downMs);
    odd.start();
    for (int ms = 0; ms < 10_000; ms += 5) {
      world.run(5);
      assertThat(shown(odd)).doesNotContain(WRONG);
    }
    assertThat(stored(odd).at(WRONG.owner())).containsExactly(WRONG);
  }

  /** Gives the follower whose checkpoint has the row. The other follower copies the leader. */
  private Machine disputeRow(byte[] row) {
    start(3);
    Machine copy = follower();
    Machine odd = third(site.leader().orElseThrow(), copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    state(odd).store().put(row, new byte[1]);
    world.await(odd.gateway().cluster().pinCheckpoint()).close();
    copy.start();
    world.run(5 * PATIENCE_MS);
    return odd;
  }

  /** Why a ticket, an inbox and a miss are refused; null for each that is not. */
  private List<Refusal.Reason> ticketCalls(Machine node) {
    Gateway gateway = node.gateway();
    return Stream.of(
            gateway.counter().ticket("none"),
            gateway.counter().inbox(SideZones.HOST, 0, 0),
            gateway.desk().issue(SideZones.HOST, Name.of("www.mars."), Type.A, false))
        .map(call -> world.await(call.handle((_, failure) -> Optional.ofNullable(failure))))
        .map(failure -> failure.map(why -> ((Refusal) Failures.cause(why)).reason()).orElse(null))
        .toList();
  }

  /** A large table's wrong row is compared only after the zones have been confirmed. */
  @ParameterizedTest
  @CsvSource({"0", "20000"})
  void aCopyOfTheLeadersStoreOutvotesNobodyEvenAfterARestart(int rowsBefore) {
    start(3);
    Machine odd = site.leader().orElseThrow();
    Machine copy = follower();
    Machine right = third(odd, copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    for (int row = 0; row <= rowsBefore; row++) {
      byte[] key = Keyspace.TICKET.key(200).u32(row).toBytes();
      state(odd).store().put(key, new byte[row == rowsBefore ? 1 : 0]);
      state(right).store().put(key, new byte[0]);
    }
    // Its rows came by no command, so applying the log again would otherwise take them away.
    world.await(right.gateway().cluster().pinCheckpoint()).close();
    for (int start = 0; start < 2; start++) {
      copy.start();
      world.run(5 * PATIENCE_MS);
      assertThat(nodes).allMatch(node -> alarms(node).equals(List.of("members-differ")));
      assertThat(right.disk.root().resolve("set-aside")).doesNotExist();
      copy.kill();
    }
  }

  @Test
  void aWrongMemberIsRefilledWhileAnotherIsStillACopy() {
    start(3);
    Machine copy = follower();
    Machine odd = third(site.leader().orElseThrow(), copy);
    copy.kill();
    copy.disk = new MemoryDisk();
    changeRecord(odd);
    copy.start();
    await(() -> alarms(odd).contains("astray"));
    assertAllRight();
    assertThat(nodes).filteredOn(node -> alarms(node).contains("astray")).containsExactly(odd);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "false, true"})
  void aWrongRowThatVotesCannotSettleIsFoundByApplyingTheLogAgain(boolean copied, boolean leads) {
    start(3);
    Machine leader = site.leader().orElseThrow();
    Machine away = follower();
    Machine odd = leads ? leader : third(leader, away);
    away.kill();
    away.disk = new MemoryDisk();
    update(odd);
    state(odd).store().put(ROW, new byte[1]);
    if (copied) {
      away.start();
    }

    await(() -> alarms(odd).contains("astray"));
    assertThat(state(odd).store().get(ROW)).isNull();
    update(odd);
    odd.kill();
    odd.start();
    if (!copied) {
      away.start();
    }
    assertAllRight();
    world.run(PATIENCE_MS);
    assertThat(nodes).allMatch(node -> alarms(node).isEmpty());
    assertThat(nodes).allMatch(node -> state(node).store().get(ROW) == null);
  }

  private Machine third(Machine one, Machine other) {
    return nodes.stream()
        .filter(node -> !List.of(one, other).contains(node))
        .findAny()
        .orElseThrow();
  }

  @Test
  void aCopyThatAllHaveConfirmedVotesAgain() {
    start(3);
    Machine copy = follower();
    copy.kill();
    copy.disk = new MemoryDisk();
    copy.start();
    world.run(PATIENCE_MS);
    Machine odd = site.leader().orElseThrow();
    changeRecord(odd);
    await(() -> alarms(odd).contains("astray"));
    assertAllRight();
  }

  @Test
  void twoOfFiveAreRefilledAtOnce() {
    start(5);
    nodes.subList(0, 2).forEach(this::changeRecord);
    await(() -> nodes.subList(0, 2).stream().allMatch(node -> alarms(node).contains("astray")));
    assertAllRight();
  }

  @ParameterizedTest
  @CsvSource({"3", "5"})
  void storesThatAllDifferBecomeEqualWhileAMajorityServes(int count) {
    start(count);
    nodes.forEach(node -> state(node).store().put(ROW, new byte[nodes.indexOf(node)]));
    BooleanSupplier equal =
        () ->
            nodes.stream().map(node -> state(node).store().get(ROW).length).distinct().count() == 1;
    for (int ms = 0; ms < PATIENCE_MS && !equal.getAsBoolean(); ms += 50) {
      world.run(50);
      assertThat(nodes).filteredOn(node -> !shown(node).isEmpty()).hasSizeGreaterThan(count / 2);
    }
    assertThat(equal.getAsBoolean()).isTrue();
    assertAllRight();
  }

  @Test
  void aRecordThatIsWrongAlikeOnAllMembersIsWithheld() {
    start(3);
    nodes.forEach(node -> state(node).zones().put(EARTH, WRONG.owner(), List.of(WRONG)));
    update(follower());
    world.run(8 * PATIENCE_MS);
    for (Machine node : nodes) {
      assertThat(SideZones.lookUp(node, WRONG.owner()).records()).isEmpty();
      assertThat(alarms(node)).containsExactly("zone-unsound");
    }
  }

  @Test
  void zonesThatAllDifferAreLeftToTheOperator() {
    start(3);
    for (Machine node : nodes) {
      Rr own = new Rr(RIGHT.owner(), RIGHT.type(), nodes.indexOf(node), RIGHT.data());
      state(node).zones().put(EARTH, own.owner(), List.of(own));
      world.await(node.gateway().cluster().pinCheckpoint()).close();
    }
    world.run(2 * PATIENCE_MS);
    assertThat(nodes).allMatch(node -> alarms(node).equals(List.of("members-differ")));
  }

  /** The wrong record is in the view of the next update. */
  private void changeRecord(Machine node) {
    state(node).zones().put(EARTH, WRONG.owner(), List.of(WRONG));
    update(node);
    assertThat(world.runUntil(() -> shown(node).equals(List.of(WRONG)), 1000)).isTrue();
  }

  @Test
  void removingTheRightOneOfTwoShowsNoWrongRecord() {
    assertThat(shownOnceTheRightOneIsRemoved(false)).containsExactly(RIGHT);
  }

  @Test
  @KnownLimit("right-member-removed")
  void removingTheRightOneOfTwoShowsNoWrongRecordOfACheckpoint() {
    assertThat(shownOnceTheRightOneIsRemoved(true))
        .as("right-member-removed")
        .doesNotContain(WRONG);
  }

  private List<Rr> shownOnceTheRightOneIsRemoved(boolean checkpointed) {
    start(2);
    Machine odd = follower();
    Machine right = third(odd, odd);
    changeRecord(odd);
    fitHeadToRecords(odd);
    if (checkpointed) {
      world.await(odd.gateway().cluster().pinCheckpoint()).close();
    }
    world.run(2 * PATIENCE_MS);

    world.await(odd.gateway().cluster().remove(right.member.name()));
    right.kill();
    world.run(PATIENCE_MS);
    return shown(odd);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void aMemberThatTheLogHasMendedNeverShowsItsWrongRecordAgain(int count, boolean leads) {
    start(count);
    Machine leader = site.leader().orElseThrow();
    Machine odd = leads ? leader : follower();
    if (count == 3) {
      third(leader, follower()).kill();
    }
    changeRecord(odd);
    fitHeadToRecords(odd);
    await(() -> alarms(odd).contains("astray"));
    for (int ms = 0; ms < 3000; ms++) {
      world.run(1);
      assertThat(shown(odd)).doesNotContain(WRONG);
    }
    assertThat(shown(odd)).containsExactly(RIGHT);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void removingTheRightOneAtTheFirstAlarmShowsNoWrongRecord(boolean leads) {
    start(2);
    Machine odd = leads ? site.leader().orElseThrow() : follower();
    Machine right = third(odd, odd);
    changeRecord(odd);
    fitHeadToRecords(odd);
    await(() -> alarms(odd).contains("members-differ"));

    var _ = odd.gateway().cluster().remove(right.member.name());
    for (int ms = 0; ms < 5000; ms++) {
      world.run(1);
      assertThat(shown(odd)).doesNotContain(WRONG);
    }
    assertThat(shown(odd)).containsExactly(RIGHT);
    odd.kill();
    odd.start();
    await(odd::serves);
    assertThat(shown(odd)).containsExactly(RIGHT);
  }

  /** Both checkpoints have the fault, as a bug in writing them would leave it. */
  @Test
  void aMemberWhoseMemoryIsRightDoesNotGoBackToAWrongCheckpoint() {
    start(2);
    Machine odd = follower();
    Machine right = third(odd, odd);
    for (Machine node : nodes) {
      state(node).zones().put(EARTH, WRONG.owner(), List.of(WRONG));
      world.await(node.gateway().cluster().pinCheckpoint()).close();
    }
    state(right).zones().put(EARTH, RIGHT.owner(), List.of(RIGHT));
    update(right);
    world.run(3 * PATIENCE_MS);
    assertThat(shown(odd)).isEmpty();
    assertThat(shown(right)).containsExactly(RIGHT);

    world.await(right.gateway().cluster().remove(odd.member.name()));
    world.run(PATIENCE_MS);
    assertThat(shown(right)).containsExactly(RIGHT);
  }

  private static void fitHeadToRecords(Machine node) {
    Zone zone = stored(node);
    Head head = zone.head();
    Head fitted =
        new Head(head.epoch(), head.sequence(), head.chain(), Ledger.Copy.of(zone).digest());
    state(node).zones().advance(EARTH, zone.soa(), fitted);
  }

  private static Zone stored(Machine node) {
    return state(node).zones().snapshot().get(EARTH);
  }

  private void update(Machine node) {
    Rr added = RecordText.parse("n" + world.millis() + ".earth. 60 IN A 10.0.0.2");
    var transaction = new Transaction(EARTH, List.of(), List.of(added));
    assertThat(world.await(node.gateway().updater().apply(List.of(transaction))).count()).isOne();
  }

  private void assertAllRight() {
    await(
        () -> nodes.stream().allMatch(node -> node.serves() && shown(node).equals(List.of(RIGHT))));
    nodes.forEach(this::update);
  }

  /** What a client would be told of the record; nothing if it is refused. */
  private List<Rr> shown(Machine node) {
    return world.await(
        node.gateway()
            .fence()
            .read()
            .handle(
                (view, _) -> view == null ? List.of() : view.zones().get(EARTH).at(RIGHT.owner())));
  }

  private void await(BooleanSupplier done) {
    assertThat(world.runUntil(done, PATIENCE_MS)).isTrue();
  }

  private Machine follower() {
    Machine leader = site.leader().orElseThrow();
    return nodes.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
  }

  private static IslandState state(Machine node) {
    return node.gateway().island().state();
  }

  private static List<String> alarms(Machine node) {
    return node.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }
}
