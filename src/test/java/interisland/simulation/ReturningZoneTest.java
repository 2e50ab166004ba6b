package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Requester;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** A zone that goes and comes back, at its origin or at a replica, shows no older serial (P2). */
class ReturningZoneTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name WWW = Name.of("www.earth.");
  private static final List<ZonePattern> WHOLE = List.of(ZonePattern.of("earth."));

  /** The simulation has no dialer, so nothing is sent to it. */
  private static final Server SERVER = new Server("127.0.0.1", 53, null);

  private static final Hours SELDOM = new Hours(0, 6 * World.HOUR, 2 * World.DAY, 50 * World.DAY);

  /** The feed goes by the hub. Replies take the direct link, which is open for now. */
  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island("earth", List.of(new OwnZone(zone(), World.DAY)), List.of()))
                  .island(island("hub", List.of(), WHOLE))
                  .island(island("tharsis", List.of(), List.of()))
                  .link("earth", "hub", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                  .link("hub", "tharsis", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                  .link("earth", "tharsis", SELDOM, 64_000, 500, Noise.NONE)
                  .seeded(false),
              1)
          .start();

  private int newest;

  @Test
  void aZoneFromAFileGoesOnFromTheSerialOfOneFromAResolver() {
    order("earth", new OwnZoneCommand.Remove(EARTH));
    order(
        "earth", new OutsideCommand.Open(new WayOut(EARTH, SERVER, World.DAY, 300, 10, List.of())));
    int last = serial("earth");
    assertThat(last).isGreaterThan(1);
    order("earth", new OutsideCommand.Close(EARTH));

    add();

    assertThat(serial("earth")).isGreaterThan(last);
  }

  @Test
  void aZoneFromAFileGoesOnFromTheSerialOfOneDroppedFromAPrimary() {
    update(3);
    order("earth", new UpstreamCommand.Follow(new Source(EARTH, SERVER, World.DAY, false, null)));
    order("earth", new UpstreamCommand.Unfollow(EARTH, true));

    add();

    assertThat(serial("earth")).isEqualTo(5);
  }

  @Test
  void aLateListAndCopyDoNotUndoRepliesFromAZoneThatWasAddedAgain() {
    holdOneName();
    world.space.direction("hub", "tharsis").down = true;
    world.space.direction("hub", "earth").down = true;
    order("tharsis", new FeedCommand.Subscribe(WHOLE));
    order("earth", new OwnZoneCommand.Remove(EARTH));
    add();
    holdOneName();

    leaveTheHubBehind();

    watch(30_000);
    assertCatchesUp();
  }

  @Test
  void aCopyThatIsWithheldStaysSoIfItIsDroppedAndTakenAgain() {
    order("tharsis", new FeedCommand.Subscribe(WHOLE));
    world.run(10_000); // the hub keeps the copy that it passed on
    order("tharsis", new FeedCommand.Unsubscribe(WHOLE));
    holdOneName();
    leaveTheHubBehind();
    order("tharsis", new FeedCommand.Subscribe(WHOLE));
    watch(20_000);
    assertThat(held("tharsis").verdict(WWW)).as("the hub cannot compare it").isNotNull();
    order("tharsis", new FeedCommand.Refill(EARTH));
    watch(20_000);
    assertThat(held("tharsis").whole()).isTrue();

    order("tharsis", new FeedCommand.Unsubscribe(WHOLE));
    order("tharsis", new FeedCommand.Subscribe(WHOLE));

    watch(20_000);
    assertCatchesUp();
  }

  @Test
  void aLargeChangeToAFetchedNameComesOnlyInTheDeltaOnceItsZoneIsWhole() {
    holdOneName();
    order("tharsis", new FeedCommand.Subscribe(WHOLE));
    world.run(20_000);
    Space.Direction direct = world.space.direction("earth", "tharsis");
    Space.Direction byHub = world.space.direction("earth", "hub");
    long before = direct.bytes() + byHub.bytes();
    byte[] data = new byte[60_000];
    world.random.nextBytes(data);
    List<Rr> large = List.of(new Rr(WWW, 65280, 300, data), new Rr(WWW, 65281, 300, data.clone()));
    world.random.nextBytes(data);

    world.await(
        gateway("earth").updater().apply(List.of(new Transaction(EARTH, List.of(), large))));
    world.run(3000);

    assertThat(held("tharsis").at(WWW)).hasSize(2);
    assertThat(direct.bytes() + byHub.bytes() - before).isBetween(120_000L, 240_000L);
  }

  private void holdOneName() {
    world.run(5000);
    Requester host = TicketHolders.REQUESTERS.getFirst();
    world.await(gateway("tharsis").desk().issue(host, WWW, Type.A, false));
    world.run(10_000);
  }

  private void leaveTheHubBehind() {
    world.space.cutOff("hub", true);
    update(5);
    watch(5000);
    assertThat(newest).as("replies have gone round the hub").isEqualTo(serial("earth"));
    world.space.cutOff("hub", false);
    world.space.cutOff("earth", true);
  }

  private void watch(long millis) {
    for (long end = world.millis() + millis; world.millis() < end; world.run(5)) {
      Zone zone = gateway("tharsis").fence().latest().zones().get(EARTH);
      if (zone != null && !zone.info().withheld() && zone.verdict(WWW) != null) {
        assertThat(serial("tharsis")).isGreaterThanOrEqualTo(newest);
        newest = serial("tharsis");
      }
    }
  }

  private void assertCatchesUp() {
    world.space.cutOff("earth", false);
    update(1);
    watch(60_000);
    assertThat(held("tharsis").whole()).isTrue();
    assertThat(newest).isEqualTo(serial("earth"));
  }

  private void add() {
    byte[] part = CopyCodec.encode(zone()).next();
    order("earth", new OwnZoneCommand.Add(EARTH, 1, 0, part, true, World.DAY, false));
  }

  private void update(int count) {
    for (int i = 0; i < count; i++) {
      Rr added = RecordText.parse("www.earth. 300 IN A 10.0.0." + serial("earth"));
      var transaction = new Transaction(EARTH, List.of(), List.of(added));
      world.await(gateway("earth").updater().apply(List.of(transaction)));
    }
  }

  private void order(String island, Command<?> command) {
    world.await(gateway(island).island().state().propose(command));
    world.run(100);
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private Zone held(String island) {
    return requireNonNull(gateway(island).fence().latest().zones().get(EARTH));
  }

  private int serial(String island) {
    return Serials.of(requireNonNull(held(island).soa()));
  }

  private static Zone zone() {
    return ZoneFiles.parse(
        "earth. 300 IN SOA ns.earth. root.earth. 1 60 60 60 60\nearth. 300 IN NS ns.earth.\n",
        "earth");
  }

  private static Blueprint.Island island(
      String name, List<OwnZone> zones, List<ZonePattern> replicate) {
    return new Blueprint.Island(name, 1, List.of(Name.of(name + ".")), zones, replicate, true);
  }
}
