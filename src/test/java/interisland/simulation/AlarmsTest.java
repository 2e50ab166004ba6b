package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Dialer;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.ZoneFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** An alarm is raised only while there is something for an operator to do. */
class AlarmsTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;

  @Test
  void aPlannedBlackoutRaisesNoAlarmAboutHistory() {
    var daily = new Hours(0, World.DAY, 40 * World.DAY, Contact.FOR_EVER);
    world =
        new World(
                new Blueprint()
                    .island(island("earth", 1))
                    .island(island("mars", 1, "earth."))
                    .link("earth", "mars", daily, 640_000, 100, Noise.NONE),
                1)
            .start();
    world.run(10_000);
    world.skip(2 * World.DAY);
    apply(addresses(EARTH, "new", 1));
    world.skip(30 * World.DAY);
    world.run(180_000);
    assertThat(machine("earth").alarms().active())
        .extracting(Alarms.Alarm::kind)
        .doesNotContain("history-held");

    world.site("mars").machines().forEach(Machine::kill);
    world.skip(10 * World.DAY);
    world.run(180_000);
    assertThat(alarms())
        .as("the blackout is over, and Mars is still silent")
        .contains("history-held");
  }

  /** Earth keeps a zone below the one that moves, and its reply for that apex speaks of both. */
  @Test
  void aReplyThatCrossesAMoveRaisesNoAlarm() {
    Name farm = Name.of("farm.earth.");
    var own = Stream.of(EARTH, farm).map(apex -> new OwnZone(zone(apex, 1), World.DAY)).toList();
    world =
        new World(
                linked(island("luna", 1), island("mars", 1))
                    .island(
                        new Blueprint.Island(
                            "earth", 1, List.of(EARTH, farm), own, List.of(), true))
                    .link("earth", "mars", Hours.ALWAYS, 640_000, 5000, Noise.NONE),
                1)
            .start();
    world.run(30_000);
    var requester = TicketHolders.REQUESTERS.getFirst();
    world.await(gateway("mars").desk().issue(requester, farm, Type.A, false));
    world.run(7000);

    List<Party> parties = new ArrayList<>();
    Map<String, List<Name>> suffixes =
        Map.of("luna", List.of(Name.of("luna."), EARTH), "earth", List.of(farm));
    for (Party old : world.federation().parties()) {
      List<Name> now = suffixes.getOrDefault(old.name(), old.suffixes());
      parties.add(new Party(old.name(), old.number(), old.kind(), now, old.keys()));
    }
    var move = new DirectoryCommand.Replace(new Federation(parties, world.federation().contacts()));
    world.machines().forEach(each -> world.await(each.gateway().island().state().propose(move)));
    world.run(30_000);
    assertThat(machine("mars").alarms().active())
        .extracting(Alarms.Alarm::kind)
        .doesNotContain("foreign-zone");
  }

  @Test
  void nothingIsAwaitedOfAPartyThatWasRemoved() {
    world = new World(linked(island("earth", 1), island("mars", 1)), 1).start();
    world.run(10_000);
    machine("mars").kill();
    world.await(
        gateway("earth")
            .desk()
            .issue(TicketHolders.REQUESTERS.getFirst(), Name.of("www.mars."), Type.A, false));
    world.run(180_000);
    assertThat(alarms()).contains("misses-unanswered", "unacknowledged");

    var alone = new Federation(List.of(world.federation().party("earth")), List.of());
    world.await(gateway("earth").island().state().propose(new DirectoryCommand.Replace(alone)));
    world.run(10_000);
    assertThat(alarms()).doesNotContain("misses-unanswered", "unacknowledged");
  }

  /** The origin then says nothing more of the resolver's zone, which stays withheld. */
  @Test
  void aRestoreWithholdsNothingOnceAllOfAResolversNamesAreInAnotherZone() {
    Name vault = Name.of("vault.out.mars.");
    Name www = Name.of("www." + vault);
    world = new World(linked(island("earth", 1), island("mars", 1)), 1).start();
    gateway("mars").callOut(resolverOf(new Rr(www, Type.A, 86_400, new byte[4])));
    var way = new WayOut(vault.parent(), Servers.RESOLVER, World.DAY, 300, 99, List.of(Type.A));
    order("mars", new OutsideCommand.Open(way));
    world.run(10_000);
    order("earth", new OutsideCommand.Preload(List.of(www), false));
    world.run(10_000);
    assertThat(gateway("earth").fence().latest().zones().get(vault.parent()).size()).isOne();
    Path backup;
    try (var pinned = world.await(gateway("earth").cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }

    machine("earth").kill();
    byte[] copy = CopyCodec.encode(zone(vault, 1)).next();
    order("mars", new OwnZoneCommand.Add(vault, 1, 0, copy, true, World.DAY, false));
    world.site("earth").restore(backup, world.site("earth").machines(), 1000);
    world.run(180_000);

    assertThat(gateway("earth").fence().latest().zones().enclosing(www).apex()).isEqualTo(vault);
    assertThat(alarms()).doesNotContain("withheld");
  }

  static Dialer resolverOf(Rr record) {
    return new Dialer() {
      @Override
      public int newId() {
        return 1;
      }

      @Override
      public CompletableFuture<byte[]> overUdp(Server server, byte[] request, boolean asServer) {
        Message query = Reply.parse(request);
        List<Rr> found = query.getQuestion().getType() == Type.A ? List.of(record) : List.of();
        Message reply = ScriptedDialer.reply(query, Rcode.NOERROR, found);
        reply.getHeader().setFlag(Flags.RA);
        return CompletableFuture.completedFuture(reply.toWire());
      }

      @Override
      public CompletableFuture<?> overTcp(Server server, byte[] request, Predicate<byte[]> reader) {
        return overUdp(server, request, false).thenApply(reader::test);
      }
    };
  }

  private void order(String island, Command<?> command) {
    world.await(gateway(island).island().state().propose(command));
  }

  private List<String> alarms() {
    return machine("earth").alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }

  private Applied apply(Transaction transaction) {
    return world.await(gateway("earth").updater().apply(List.of(transaction)));
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private Gateway gateway(String island) {
    return machine(island).gateway();
  }

  private static Transaction addresses(Name apex, String prefix, int count) {
    return new Transaction(
        apex,
        List.of(),
        IntStream.range(0, count)
            .mapToObj(i -> new Rr(Name.of(prefix + i + "." + apex), Type.A, 60, new byte[4]))
            .toList());
  }

  private static Blueprint linked(Blueprint.Island one, Blueprint.Island other) {
    return new Blueprint()
        .island(one)
        .island(other)
        .link(one.name(), other.name(), Hours.ALWAYS, 2_000_000, 100, Noise.NONE);
  }

  private static Blueprint.Island island(String name, int nodes, String... replicate) {
    Name apex = Name.of(name + ".");
    return new Blueprint.Island(
        name,
        nodes,
        List.of(apex),
        List.of(new OwnZone(zone(apex, 1), World.DAY)),
        Stream.of(replicate).map(ZonePattern::of).toList(),
        true);
  }

  private static Zone zone(Name apex, int serial) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root %d 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n"
            .formatted(apex, serial),
        "zone");
  }
}
