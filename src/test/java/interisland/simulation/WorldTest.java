package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.cluster.fence.PassedQuery;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Requester;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Short stories in small worlds. All but the first pin a fault that random seeds can find. */
class WorldTest {
  private static final Name EARTH = Name.of("earth.");
  private static final long LIGHT_MS = World.MINUTE;

  private int updates;

  @Test
  void anUpdateCrossesARelayToEveryNode() {
    World world = start(byRelay(3, true).seeded(false));

    update(world);

    assertArrives(world, 40_000);
  }

  @Test
  void whatARelayLostComesAgainAfterTheClockIsSetBack() {
    World world = start(byRelay(1, true));
    world.space.direction("orbiter", "tharsis").down = true;
    first(world, "earth").clockErrorMs = 10 * World.HOUR;
    update(world);
    world.run(5000);

    first(world, "earth").clockErrorMs = 0;
    world.relays().getFirst().wipe(world.federation());
    world.relays().getFirst().start();
    world.space.direction("orbiter", "tharsis").down = false;

    assertArrives(world, 40_000);
  }

  @Test
  void whatTheLinkLostComesAgainAfterTheClockIsSetBack() {
    World world = start(byRelay(1, true));
    world.space.cutOff("earth", true);
    first(world, "earth").clockErrorMs = 10 * World.HOUR;
    for (int i = 0; i < 20; i++) {
      update(world);
      world.run(150);
    }

    first(world, "earth").clockErrorMs = 0;
    first(world, "earth").kill();
    first(world, "earth").start();
    world.run(3000); // the repairs for its last packets are lost too
    world.space.cutOff("earth", false);

    assertArrives(world, 20_000);
  }

  @Test
  void aPartialReplicaStaysFreshAfterItsOriginsClockIsSetBack() {
    World world = start(byRelay(1, false));
    miss(world);
    first(world, "earth").clockErrorMs = 10 * World.HOUR;
    world.run(8000);

    first(world, "earth").clockErrorMs = 0;
    world.run(30_000);

    var zones = first(world, "tharsis").gateway().fence().latest().zones();
    assertThat(zones.ageMs(requireNonNull(zones.get(EARTH)), world.now()))
        .isLessThan(5 * World.MINUTE);
  }

  @Test
  void anOrderRepeatedWithinTheRoundTripStillTakesEffect() {
    World world = start(byRelay(1, true));
    world.outside.repeat(500, () -> order(world, "tharsis", new FeedCommand.Refill(EARTH)));
    world.run(1000);

    update(world);

    assertArrives(world, 20_000);
  }

  @Test
  void aRestoredIslandAsksForEachHeldNameOnce() {
    Hours bursts = new Hours(0, 5 * World.MINUTE, 10 * World.MINUTE, World.DAY);
    World world =
        start(islands(1, false).link("earth", "tharsis", bursts, 64_000, 1000, Noise.NONE));
    miss(world);
    // The backup is taken between contacts, with an acknowledgement waiting to leave.
    world.run(9300);
    long before = first(world, "tharsis").gateway().island().partials().requestsSent();

    restore(world, "tharsis");
    world.run(20_000);

    assertThat(first(world, "tharsis").gateway().island().partials().requestsSent())
        .isEqualTo(before + 1);
  }

  @Test
  void aNewPlanReachesASilentNeighbourWhosePlanHasRunOut() {
    Hours day = new Hours(0, World.DAY, 0, World.DAY);
    World world = start(islands(1, true).link("earth", "tharsis", day, 64_000, 10, Noise.NONE));
    var later =
        new Blueprint().link("earth", "tharsis", Hours.ALWAYS, 64_000, 10, Noise.NONE).contacts;
    world.space.open(later);
    world.space.cutOff("tharsis", true);
    order(
        world,
        "earth",
        new DirectoryCommand.SetPlan(later.stream().map(each -> each.contact()).toList(), false));
    update(world);
    world.run(5000);
    world.skip(2 * World.DAY);
    world.run(5000);

    world.space.cutOff("tharsis", false);

    assertArrives(world, 40_000);
  }

  @Test
  void aRelayWithANewDiskAndASlowClockStillPassesKeysOn() {
    World world = start(byRelay(1, true));
    world.skip(2 * World.DAY);
    Orbiter relay = world.relays().getFirst();
    relay.kill();
    relay.start();
    world.run(10_000);
    relay.wipe(world.federation());
    relay.clockErrorMs = -World.DAY;
    relay.start();

    order(world, "earth", new DirectoryCommand.Rotate(CheapCurves.key("another").privateText()));
    world.run(60_000);

    assertThat(first(world, "earth").gateway().island().directory().status().rotation())
        .isEqualTo("switched");
  }

  @Test
  void aWipedRelayTakesNoLifeThatANeighbourRemembers() {
    World world = start(byRelay(1, true));
    Orbiter relay = world.relays().getFirst();
    List<Contact> plan = world.federation().contacts();
    order(world, "earth", new DirectoryCommand.SetPlan(plan.reversed(), false));
    // Its lives run ahead of its clock, and Earth hears of one more than Tharsis does.
    relay.clockErrorMs = World.DAY;
    restart(world, relay);
    relay.clockErrorMs = 0;
    restart(world, relay);
    world.space.cutOff("tharsis", true);
    restart(world, relay);
    world.space.cutOff("tharsis", false);
    world.space.cutOff("earth", true);
    relay.wipe(world.federation());
    restart(world, relay);
    world.space.cutOff("earth", false);
    world.run(20_000);

    order(world, "earth", new DirectoryCommand.SetPlan(plan, false));
    world.run(60_000);

    assertThat(first(world, "tharsis").gateway().island().directory().federation())
        .isEqualTo(first(world, "earth").gateway().island().directory().federation());
  }

  private static void restart(World world, Orbiter relay) {
    relay.kill();
    relay.start();
    world.run(10_000);
  }

  @Test
  void aHubsOldEpochDoesNotReplaceAnswersFromTheNew() {
    World world =
        start(
            islands(1, false)
                .island(
                    new Blueprint.Island(
                        "hub",
                        1,
                        List.of(Name.of("hub.")),
                        List.of(),
                        List.of(ZonePattern.of("earth.")),
                        true))
                .island(
                    new Blueprint.Island(
                        "luna",
                        1,
                        List.of(Name.of("luna.")),
                        List.of(),
                        List.of(ZonePattern.of("earth.")),
                        true))
                .link("earth", "luna", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                .link("earth", "hub", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                .link("hub", "tharsis", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                .link("earth", "tharsis", Hours.ALWAYS, 64_000, LIGHT_MS, Noise.NONE));
    world.run(5000);
    first(world, "hub").kill();
    restore(world, "earth");
    var noWait = new Resume(List.of(), List.of(), true);
    world.await(first(world, "earth").gateway().island().state().propose(noWait));
    miss(world);
    assertThat(world.runUntil(() -> replica(first(world, "tharsis")) != null, 40_000)).isTrue();
    long shown = requireNonNull(replica(first(world, "tharsis"))).head().epoch();
    assertThat(shown).isGreaterThan(World.START);

    first(world, "hub").start();

    assertThat(
            world.runUntil(
                () -> requireNonNull(replica(first(world, "tharsis"))).head().epoch() < shown,
                40_000))
        .isFalse();
  }

  @Test
  void aPacketSurvivesALinkThreadThatSleptThroughTwoChangesOfRole() {
    World world = start(byRelay(1, true));
    Machine earth = first(world, "earth");
    world.run(3000);
    earth.stallLink();
    earth.disk.setFreeBytes(0);
    world.run(2000);
    earth.disk.setFreeBytes(1L << 40);
    world.run(4000);
    update(world);
    world.run(500);

    world.space.cutOff("earth", true);
    earth.resume();
    world.run(1000);
    world.space.cutOff("earth", false);

    assertArrives(world, 40_000);
  }

  @Test
  void aNodeThatCrashesWhileItIsAddedAgainDoesNotElectItself() {
    for (int write = 1; write <= 20; write++) {
      World world = start(byRelay(2, true));
      Machine leader = world.site("earth").leader().orElseThrow();
      Machine other =
          world.site("earth").machines().stream()
              .filter(each -> !each.equals(leader))
              .findFirst()
              .orElseThrow();
      world.await(leader.gateway().cluster().remove(other.member.name()));
      world.run(3000);

      other.killAtWrite(write);
      var _ = leader.gateway().cluster().add(other.member);
      world.run(3000);
      leader.pause();
      other.start();
      world.run(2000);
      leader.resume();
      world.run(10_000);

      assertThat(other.serves()).as("after a crash at write %d", write).isTrue();
      world.await(leader.gateway().cluster().barrier());
    }
  }

  @Test
  void aNewSubscriberIsServedByAHubThatAdoptsBeforeItsFirstMessage() {
    Hours later = new Hours(World.HOUR, World.DAY, World.DAY, Contact.FOR_EVER);
    World world =
        start(
            islands(1, true)
                .seeded(false)
                .island(
                    new Blueprint.Island(
                        "hub", 1, List.of(Name.of("hub.")), List.of(), List.of(), true))
                .link("earth", "hub", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                .oneWay("tharsis", "hub", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                .oneWay("hub", "tharsis", later, 64_000, 1000, Noise.NONE));
    world.run(10_000);
    restore(world, "earth");
    world.run(10_000);
    world.await(
        first(world, "hub").gateway().island().state().propose(new FeedCommand.Adopt("earth")));

    update(world);

    assertArrives(world, 60_000);
  }

  @Test
  void aCheckpointThatWasAskedForAndFailedIsTriedAgain() {
    World world = start(byRelay(1, true));
    Machine earth = first(world, "earth");
    BooleanSupplier alarmed =
        () ->
            earth.alarms().active().stream()
                .anyMatch(alarm -> alarm.kind().equals("checkpoint-failed"));
    for (int delay = 0; delay < 30 && !alarmed.getAsBoolean(); delay++) {
      var _ = earth.gateway().cluster().pinCheckpoint();
      world.run(delay);
      earth.disk.setFreeBytes(0);
      world.run(50);
      earth.disk.setFreeBytes(1L << 40);
      world.run(3000);
    }
    assertThat(alarmed.getAsBoolean()).as("the disk filled during a checkpoint").isTrue();

    world.run(10_000);

    assertThat(earth.alarms().active()).isEmpty();
  }

  @Test
  void aBacklogThatWaitsAtARelayShowsSteadilyPastALargeTransaction() {
    Hours later = new Hours(30 * World.MINUTE, World.DAY, 0, Contact.FOR_EVER);
    World world =
        start(
            islands(1, true)
                .relay("orbiter")
                .link("earth", "orbiter", Hours.ALWAYS, 1_000_000, 1000, Noise.NONE)
                .link("orbiter", "tharsis", later, 8000, 10, Noise.NONE));
    Random random = new Random(1);
    for (int serial = 0; serial < 40; serial++) {
      List<Rr> adds =
          random
              .longs(serial == 1 ? 12_000 : 1000)
              .mapToObj(name -> RecordText.parse("n%x.earth. 300 A 10.0.0.1".formatted(name)))
              .toList();
      world.await(
          first(world, "earth")
              .gateway()
              .updater()
              .apply(List.of(new Transaction(EARTH, List.of(), adds))));
    }
    long[] shownAt = new long[2];
    for (int i = 0; i < 2; i++) {
      long sequence = i == 0 ? 2 : 40;
      assertThat(
              world.runUntil(
                  () ->
                      requireNonNull(replica(first(world, "tharsis"))).head().sequence()
                          >= sequence,
                  120_000))
          .isTrue();
      shownAt[i] = world.now() - World.START - later.start();
    }
    assertThat(shownAt[0]).as("it is a quarter of the backlog").isLessThan(shownAt[1] / 2);
  }

  @Test
  void packetsUnderARetiredKeyRaiseNoAlarmUnlessTheyKeepComing() {
    World world = start(byRelay(1, true));
    world.run(5000);
    update(world);
    Machine tharsis = first(world, "tharsis");
    List<String> newKeys = List.of(CheapCurves.key("new").publicKey().text());
    List<Party> parties =
        world.federation().parties().stream()
            .map(party -> party.name().equals("earth") ? party.withKeys(newKeys) : party)
            .toList();
    order(
        world,
        "tharsis",
        new DirectoryCommand.Replace(new Federation(parties, world.federation().contacts())));
    world.run(500);
    tharsis.kill();
    tharsis.start();
    BooleanSupplier alarmed =
        () ->
            tharsis.alarms().active().stream().anyMatch(each -> each.kind().equals("unknown-key"));

    assertThat(world.runUntil(alarmed, 20_000)).isFalse();
    world.skip(World.DAY);
    assertThat(world.runUntil(alarmed, 20_000)).isTrue();
  }

  @Test
  void changesThatOutrunARelaysOnwardLinkDoNotPileUpThere() {
    World world =
        start(
            islands(1, false)
                .relay("orbiter")
                .link("earth", "orbiter", Hours.ALWAYS, 1_000_000, 1000, Noise.NONE)
                .link("orbiter", "tharsis", Hours.ALWAYS, 4000, 1000, Noise.NONE));
    Requester host = TicketHolders.REQUESTERS.getFirst();
    Machine tharsis = first(world, "tharsis");
    for (int i = 0; i < 200; i++) {
      world.await(tharsis.gateway().desk().issue(host, Name.of(i + ".hot.earth."), Type.A, false));
    }
    world.run(5000);
    Random random = new Random(1);
    List<Rr> last = List.of();

    for (int sequence = 1; sequence <= 120; sequence++) {
      byte[] data = new byte[500];
      random.nextBytes(data);
      List<Rr> next = List.of(new Rr(Name.of("*.hot.earth."), 65280, 300, data));
      var change = new Transaction(EARTH, last, next);
      world.await(first(world, "earth").gateway().updater().apply(List.of(change)));
      last = next;
      world.run(500);

      // The onward link carries all of the names in about 4 s, or 8 changes.
      assertThat(requireNonNull(replica(tharsis)).head().sequence()).isGreaterThan(sequence - 50);
    }
  }

  @Test
  void aQueryThatIsPassedToAPeerWhichHasJustRestartedIsAnsweredByAnother() {
    for (int restarted = 1; restarted <= 2; restarted++) {
      World world = start(byRelay(3, true));
      world.run(2000);
      Machine leader = world.site("earth").leader().orElseThrow();
      List<Machine> nodes = new ArrayList<>(world.site("earth").machines());
      nodes.remove(leader);
      nodes.add(leader);
      nodes.getFirst().stallState();
      Rr added = RecordText.parse("www.earth. 300 IN A 10.0.0.1");
      world.await(
          leader
              .gateway()
              .updater()
              .apply(List.of(new Transaction(EARTH, List.of(), List.of(added)))));
      world.run(100);
      nodes.get(restarted).kill();
      nodes.get(restarted).start();
      world.run(1);
      Message query =
          Message.newQuery(org.xbill.DNS.Record.newRecord(EARTH.toDnsjava(), Type.SOA, DClass.IN));
      byte[] passed = new ByteWriter().u8(0).u8(4).raw(new byte[4]).raw(query.toWire()).toBytes();
      List<Integer> codes = new ArrayList<>();

      nodes
          .getFirst()
          .gateway()
          .fence()
          .pass(
              List.of(
                  new PassedQuery(
                      passed, reply -> codes.add(reply.length == 0 ? -1 : reply[3] & 15))));
      world.run(50);

      assertThat(codes).containsExactly(Rcode.NOERROR);
    }
  }

  static Blueprint islands(int nodes, boolean whole) {
    Zone zone =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
            "earth");
    return new Blueprint()
        .speed(60)
        .island(
            new Blueprint.Island(
                "earth",
                nodes,
                List.of(EARTH),
                List.of(new OwnZone(zone, World.DAY)),
                List.of(),
                true))
        .island(
            new Blueprint.Island(
                "tharsis",
                nodes,
                List.of(Name.of("tharsis.")),
                List.of(),
                whole ? List.of(ZonePattern.of("earth.")) : List.of(),
                true));
  }

  static Blueprint byRelay(int nodes, boolean whole) {
    return islands(nodes, whole)
        .relay("orbiter")
        .link("earth", "orbiter", Hours.ALWAYS, 64_000, LIGHT_MS, Noise.NONE)
        .link("orbiter", "tharsis", Hours.ALWAYS, 64_000, 10, Noise.NONE);
  }

  private static World start(Blueprint blueprint) {
    return new World(blueprint, 1).start();
  }

  static Machine first(World world, String island) {
    return world.site(island).machines().getFirst();
  }

  private static @Nullable Zone replica(Machine machine) {
    return machine.gateway().fence().latest().zones().get(EARTH);
  }

  private static void order(World world, String island, Command<?> command) {
    var _ = first(world, island).gateway().island().state().propose(command);
  }

  private static void miss(World world) {
    Requester host = TicketHolders.REQUESTERS.getFirst();
    world.await(
        first(world, "tharsis").gateway().desk().issue(host, Name.of("www.earth."), Type.A, false));
  }

  private static void restore(World world, String island) {
    try (var pinned = world.await(first(world, island).gateway().cluster().pinCheckpoint())) {
      world
          .site(island)
          .restore(Operator.copy(pinned.folder()), world.site(island).machines(), 1000);
    }
  }

  private void update(World world) {
    Rr added = RecordText.parse("www.earth. 300 IN A 10.0.0." + ++updates);
    world.await(
        first(world, "earth")
            .gateway()
            .updater()
            .apply(List.of(new Transaction(EARTH, List.of(), List.of(added)))));
  }

  private void assertArrives(World world, long withinMs) {
    BooleanSupplier everywhere =
        () ->
            world.site("tharsis").machines().stream()
                .map(machine -> Optional.ofNullable(replica(machine)).filter(Zone::whole))
                .allMatch(
                    zone ->
                        zone.isPresent() && zone.get().at(Name.of("www.earth.")).size() == updates);
    assertThat(world.runUntil(everywhere, withinMs)).as("all updates are at every node").isTrue();
  }
}
