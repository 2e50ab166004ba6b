package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.ScriptedDialer;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.Question;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** Zones that one island serves alone, on a line from hq by a hub to a shop. */
class LocalZoneTest {
  private static final Name HQ = Name.of("hq.");
  private static final Name LAN = Name.of("lan.hq.");
  private static final Name REVERSE = Name.of("168.192.in-addr.arpa.");

  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island("hq", HQ, LAN))
                  .island(island("hub"))
                  .island(island("shop", Name.of("shop.")))
                  .link("hq", "hub", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                  .link("hub", "shop", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                  .seeded(false),
              1)
          .start();

  @Test
  void eachIslandHasItsOwnAcrossARestartAndAChangeOfDeeds() {
    addLocal("hub", REVERSE, "hub");
    addLocal("shop", REVERSE, "shop");
    update("shop", REVERSE, "shop", "edited");
    machine("shop").kill();
    machine("shop").start();
    give("hub", "hub.", "new.");

    assertThat(ask("hub", REVERSE)).isEqualTo("hub at 1");
    assertThat(ask("shop", REVERSE)).isEqualTo("edited at 2");
    assertThat(ask("hq", REVERSE)).isEqualTo("REFUSED");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void oneUnderAnOwnSuffixNeitherLeavesNorMovesWithIt() {
    Name secret = Name.of("secret.shop.");
    order("hq", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    addLocal("shop", secret, "mine");
    assertThat(ask("hq", secret)).isEqualTo("NXDOMAIN");
    order("hq", new FeedCommand.Unsubscribe(List.of(ZonePattern.ALL)));
    assertThat(ask("hq", secret)).isEqualTo("NXDOMAIN");

    give("shop");
    give("hub", "hub.", "shop.");

    assertThat(machine("hub").gateway().island().feeds().isAwaited(secret.parent())).isTrue();
    assertThat(machine("hub").gateway().island().feeds().isAwaited(secret)).isFalse();
    assertThat(ask("shop", secret)).isEqualTo("mine at 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void coveringAndUncoveringAReplicaShowsNoOlderSerial(boolean whole) {
    if (whole) {
      order("shop", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    }
    update("hq", LAN, "hq", "a");
    assertThat(ask("shop", LAN)).isEqualTo("a at 2");

    addLocal("shop", LAN, "mine");
    update("shop", LAN, "mine", "edited");
    update("hq", LAN, "a", "b");
    update("hq", HQ, "hq", "beside");
    assertThat(ask("shop", LAN)).isEqualTo("edited at 4");
    assertThat(ask("shop", HQ)).isEqualTo("beside at 2");
    assertThat(ask("hub", LAN)).isEqualTo("b at 3");
    assertThat(alarms()).isEmpty();

    order("shop", new OwnZoneCommand.Remove(LAN));
    assertThat(ask("shop", LAN)).isEqualTo("MISS");
    assertThat(alarms()).containsExactly("older-serial");
    update("hq", LAN, "b", "c");
    update("hq", LAN, "c", "d");
    assertThat(ask("shop", LAN)).isEqualTo("d at 5");
    assertThat(alarms()).isEmpty();
  }

  /** A secondary goes by the serial alone, so it would keep the local records. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUncoveredReplicaIsNotShownAtTheLocalZonesSerial(boolean whole) {
    if (whole) {
      order("shop", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    }
    assertThat(ask("shop", LAN)).isEqualTo("hq at 1");
    addLocal("shop", LAN, "mine");
    update("hq", LAN, "hq", "a");
    assertThat(ask("shop", LAN)).isEqualTo("mine at 2");

    order("shop", new OwnZoneCommand.Remove(LAN));
    assertThat(ask("shop", LAN)).isEqualTo("MISS");
    assertThat(alarms()).containsExactly("older-serial");

    update("hq", LAN, "a", "b");
    assertThat(ask("shop", LAN)).isEqualTo("b at 3");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aZoneThatIsListedLaterStaysCovered() {
    Name late = Name.of("late.hq.");
    order("shop", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    addLocal("shop", late, "mine");
    byte[] copy = CopyCodec.encode(zone(late, "hq")).next();
    order("hq", new OwnZoneCommand.Add(late, 1, 0, copy, true, World.DAY, false));
    update("hq", late, "hq", "a");
    assertThat(ask("shop", late)).isEqualTo("mine at 1");
    order("hq", new OwnZoneCommand.Remove(late));
    update("shop", late, "mine", "edited");

    assertThat(ask("shop", late)).isEqualTo("edited at 2");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void itAnswersTheTicketsThatWaitedForItsNames() {
    world.space.cutOff("shop", true);
    String ticket = ticket("shop", Name.of("www.lan.hq."));
    addLocal("shop", LAN, "mine");

    var slip = world.await(machine("shop").gateway().counter().ticket(ticket)).slips().getFirst();
    assertThat(slip.seq()).isNotZero();
    world.space.cutOff("shop", false);
    world.run(30_000);
    assertThat(ask("shop", LAN)).isEqualTo("mine at 1");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void afterARestoreItWaitsForResumeAndThenPassesItsLostSerials() {
    addLocal("shop", REVERSE, "mine");
    Path backup;
    try (var pinned = world.await(machine("shop").gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    update("shop", REVERSE, "mine", "lost");

    var _ = world.site("shop").restoreClosed(backup, List.of(machine("shop")), 0, Map.of());
    world.run(5000);
    assertThat(ask("shop", REVERSE)).isEqualTo("MISS");
    world.site("shop").resume();
    update("shop", REVERSE, "mine", "again");

    assertThat(ask("shop", REVERSE)).matches("again at [1-9][0-9]+");
    assertThat(ask("hq", REVERSE)).isEqualTo("REFUSED");
  }

  @Test
  void aHubMayNotCoverWhatItPassesOn() {
    order("shop", new FeedCommand.Subscribe(List.of(new ZonePattern(LAN))));

    assertThatThrownBy(() -> addLocal("hub", LAN, "mine")).hasMessageContaining("to shop");
  }

  @Test
  void aZoneThatMovesOntoItIsAwaitedAndTheLocalOneIsOnlyKept() {
    addLocal("shop", LAN, "mine");
    give("shop", "shop.", "lan.hq.");

    assertThat(ask("hub", LAN)).isEqualTo("MISS");
    assertThat(machine("shop").gateway().island().feeds().isAwaited(LAN)).isTrue();
    assertThat(machine("shop").gateway().island().feeds().isUnpromised(LAN)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aZoneThatMovesToItsApexPassesItsSerialHoweverFarAheadThatIs(boolean removedFirst) {
    addLocal("shop", zone(LAN, "mine", 2026010100));
    assertThat(ask("shop", LAN)).isEqualTo("mine at 2026010100");
    if (removedFirst) {
      order("shop", new OwnZoneCommand.Remove(LAN));
    }
    give("shop", "shop.", "lan.hq.");
    if (!removedFirst) {
      order("shop", new OwnZoneCommand.Remove(LAN));
    }

    byte[] copy = CopyCodec.encode(zone(LAN, "hq")).next();
    order("shop", new OwnZoneCommand.Add(LAN, 2, 0, copy, true, World.DAY, false));
    update("shop", LAN, "hq", "moved");

    assertThat(ask("shop", LAN)).isEqualTo("moved at 2026010102");
    assertThat(ask("hub", LAN)).isEqualTo("moved at 2026010102");
  }

  @Test
  void theResolverTellsTheNamesOfARemovedOneOnlyOnceTheyArePublished() {
    Name outside = Name.of("out.hq.");
    Name apex = Name.of("films.out.hq.");
    ScriptedDialer dialer = new ScriptedDialer();
    dialer.script =
        request -> {
          List<Rr> answer =
              request.getQuestion().getType() == Type.TXT
                  ? List.of(www(apex, "outside"))
                  : List.of();
          Message reply = ScriptedDialer.reply(request, Rcode.NOERROR, answer);
          reply.getHeader().setFlag(Flags.RA);
          return List.of(reply);
        };
    world.starting = machine -> machine.gateway().callOut(dialer);
    machine("hq").kill();
    machine("hq").start();
    world.run(10_000);
    var way = new WayOut(outside, Servers.RESOLVER, World.DAY, 60, 100, List.of(Type.TXT));
    order("hq", new OutsideCommand.Open(way));
    assertThat(ask("shop", apex)).startsWith("outside");

    addLocal("hq", apex, "mine");
    var publish = new FeedCommand.Publish(List.of(new ZonePattern(apex)));
    assertThatThrownBy(() -> order("hq", publish)).hasMessageContaining("not among");
    order("hq", new OwnZoneCommand.Remove(apex));
    assertThat(ask("shop", apex)).isEqualTo("NXDOMAIN");

    order("hq", publish);
    assertThat(ask("shop", apex)).startsWith("outside");
  }

  @Test
  void aSubscriberBehindAHubThatCoversItsZoneGetsItWhole() {
    addLocal("hub", LAN, "mine");
    order("shop", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    assertThat(ask("shop", LAN)).isEqualTo("hq at 1");
    world.run(120_000);
    update("hq", HQ, "hq", "beside");
    update("hq", LAN, "hq", "a");
    assertThat(ask("shop", HQ)).isEqualTo("beside at 2");
    assertThat(ask("shop", LAN)).isEqualTo("a at 2");

    Zone held = requireNonNull(machine("shop").gateway().fence().latest().zones().get(LAN));
    assertThat(held.whole()).as("local-zone-starves-subscriber").isTrue();
  }

  @Test
  void addedAgainAfterARestoreThatForgotItItPassesItsLostSerials() {
    assertThat(ask("shop", LAN)).isEqualTo("hq at 1");
    Path backup;
    try (var pinned = world.await(machine("shop").gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    addLocal("shop", LAN, "mine");
    assertThat(ask("shop", LAN)).isEqualTo("mine at 2");

    var _ = world.site("shop").restoreClosed(backup, List.of(machine("shop")), 0, Map.of());
    world.run(30_000);
    addLocal("shop", LAN, "again");
    world.site("shop").resume();

    assertThat(ask("shop", LAN)).matches("again at [1-9][0-9]+");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aReplicaThatAForgottenOneMayHaveCoveredMissesUntilTheOperatorSpeaks(
      boolean whole, boolean resume) {
    if (whole) {
      order("shop", new FeedCommand.Subscribe(List.of(ZonePattern.ALL)));
    }
    assertThat(ask("shop", LAN)).isEqualTo("hq at 1");
    Path backup;
    try (var pinned = world.await(machine("shop").gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    addLocal("shop", LAN, "mine");
    var _ = world.site("shop").restoreClosed(backup, List.of(machine("shop")), 0, Map.of());
    world.run(120_000);

    assertThat(ask("shop", LAN)).isEqualTo("MISS");
    assertThat(alarms()).doesNotContain("older-serial");

    order("shop", resume ? Resume.ALL : new FeedCommand.ServeStale("hq"));
    assertThat(ask("shop", LAN)).isEqualTo("hq at 1");
  }

  @Test
  void aBuiltInZoneGoesOnFromTheSerialOfOneThatWasRemoved() {
    give("hub", "hub.", "in-addr.arpa.");
    addLocal("shop", zone(REVERSE, "mine", 5000));
    order("shop", new OwnZoneCommand.Remove(REVERSE));
    machine("shop").kill();
    machine("shop").start();
    world.run(5000);

    Answer answer = lookUp("shop", new Question(REVERSE, Type.SOA, false));
    assertThat(answer.zones().getFirst().serial()).isEqualTo(5000);
    assertThat(answer.records()).singleElement().asString().contains("nobody.invalid. 5000 ");
  }

  private void give(String island, String... suffixes) {
    Party old = requireNonNull(world.federation().party(island));
    List<Name> names = Stream.of(suffixes).map(Name::of).toList();
    Party entry = new Party(island, old.number(), old.kind(), names, old.keys());
    order(
        "hq",
        new DirectoryCommand.Introduce(new Federation(List.of(entry), List.of()), false, false));
  }

  private void addLocal(String island, Name apex, String text) {
    addLocal(island, zone(apex, text));
  }

  private void addLocal(String island, Zone zone) {
    Name apex = zone.apex();
    byte[] copy = CopyCodec.encode(zone).next();
    order(island, new OwnZoneCommand.Part(apex, 1, 0, copy, true, false, true));
    order(island, new OwnZoneCommand.Install(apex, 1, 1, World.DAY, false, null, true));
  }

  private void update(String island, Name apex, String from, String to) {
    var change = new Transaction(apex, List.of(www(apex, from)), List.of(www(apex, to)));
    assertThat(world.await(machine(island).gateway().updater().apply(List.of(change))).refusal())
        .isNull();
    world.run(5000);
  }

  /** The text and serial of the zone's one host, after a ticket if that misses. */
  private String ask(String island, Name apex) {
    Question question = new Question(www(apex, "x").owner(), Type.TXT, false);
    if (lookUp(island, question).status() == Answer.Status.MISS) {
      var _ = ticket(island, question.name());
      world.run(10_000);
    }
    Answer answer = lookUp(island, question);
    if (answer.status() != Answer.Status.OK) {
      return answer.status().name();
    }
    String text = answer.records().getFirst().toString().replaceAll(".*\"(.*)\"", "$1");
    return text + " at " + answer.zones().getFirst().serial();
  }

  private String ticket(String island, Name name) {
    var desk = machine(island).gateway().desk();
    return world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), name, Type.TXT, false)).id();
  }

  private Answer lookUp(String island, Question question) {
    Machine machine = machine(island);
    return Hosts.lookUp(machine, machine.gateway().fence().latest().zones(), question);
  }

  private void order(String island, Command<?> command) {
    world.await(machine(island).gateway().island().state().propose(command));
    world.run(5000);
  }

  private Machine machine(String island) {
    return world.site(island).machines().getFirst();
  }

  private List<String> alarms() {
    return world
        .machines()
        .flatMap(machine -> machine.alarms().active().stream())
        .map(alarm -> String.valueOf(alarm.kind()))
        .toList();
  }

  private static Rr www(Name apex, String text) {
    return RecordText.parse("www." + apex + " 300 IN TXT " + text);
  }

  private static Zone zone(Name apex, String text) {
    return zone(apex, text, 1);
  }

  private static Zone zone(Name apex, String text, int serial) {
    String head = "@ 300 IN SOA ns.@ root.@ " + serial + " 60 60 60 60\n@ 300 IN NS ns.@\n";
    return ZoneFiles.parse(head.replace("@", apex.toString()) + www(apex, text) + "\n", "zone");
  }

  private static Blueprint.Island island(String name, Name... apexes) {
    List<OwnZone> zones =
        Stream.of(apexes).map(apex -> new OwnZone(zone(apex, name), World.DAY)).toList();
    return new Blueprint.Island(name, 1, List.of(Name.of(name + ".")), zones, List.of(), true);
  }
}
