package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.serial.OwnSerials;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * Luna's zone moves, below Earth's. Ceres holds both whole, Vesta only Earth's, and Tharsis
 * neither. Between the two origins a name gets its old answer or a ticket.
 */
class MovingZoneTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name DEPOT = Name.of("depot.earth.");
  private static final Name WWW = Name.of("www.depot.earth.");
  private static final Name NET = Name.of("net.");
  private static final List<String> ALL = List.of("earth", "luna", "ceres", "vesta", "tharsis");

  private record Slip(String island, String id) {}

  private final World world = new World(blueprint(), 1).start();
  private final List<Slip> tickets = new ArrayList<>();

  private static Blueprint blueprint() {
    Blueprint blueprint =
        new Blueprint()
            .speed(10)
            .island(island("earth", List.of(), List.of(EARTH), List.of()))
            .island(island("luna", List.of(DEPOT, NET), List.of(DEPOT), List.of()))
            .island(island("ceres", List.of(), List.of(), List.of(EARTH, DEPOT)))
            .island(island("vesta", List.of(), List.of(), List.of(EARTH)))
            .island(island("tharsis", List.of(), List.of(), List.of()));
    for (String other : ALL.subList(1, ALL.size())) {
      blueprint.link("earth", other, Hours.ALWAYS, 200_000, 2000, Noise.NONE);
    }
    return blueprint;
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth", "ceres"})
  void noIslandDeniesItWhileItsSuffixIsNobodysOrItsNewOriginLacksIt(String taker) {
    world.run(5000);
    setSuffixes("luna", NET);
    watch(5000);
    if (!taker.equals("earth")) {
      setSuffixes(taker, DEPOT);
    }
    watch(90_000);
    add(taker);
    order("luna", new OwnZoneCommand.Remove(DEPOT));
    assertAnsweredEverywhere();
  }

  @Test
  void aGiverWhoseClockIsYearsAheadDatesItsCeilingRightly() {
    world.run(5000);
    Machine giver = world.site("luna").machines().getFirst();
    giver.clockErrorMs = 700 * World.DAY;
    world.run(2000);
    var island = gateway("luna").island();
    var handOver =
        CompletableFuture.supplyAsync(
            () -> new OwnSerials(island.state(), island.ledger()).handOver(DEPOT),
            island.state().loop());

    assertThat(world.await(handOver).at())
        .isBetween(world.now() - World.HOUR, world.now() + World.MINUTE);
  }

  @Test
  void aPendingTicketOutlastsARemovalThatComesBeforeTheAddition() {
    world.run(5000);
    world.space.cutOff("tharsis", true);
    ask("tharsis", WWW);
    setSuffixes("luna", NET);
    setSuffixes("ceres", DEPOT);
    world.run(2000);
    order("luna", new OwnZoneCommand.Remove(DEPOT));
    world.space.cutOff("tharsis", false);
    watch(30_000);
    assertThat(gateway("tharsis").island().tickets().open()).isPositive();
    add("ceres");
    assertAnsweredEverywhere();
  }

  @Test
  void aZoneThatIsNeverAddedIsAwaitedUntilItIsGivenUpAndItsTicketsAreThenAnswered() {
    world.run(5000);
    setSuffixes("luna", NET);
    watch(5000);
    order("luna", new OwnZoneCommand.Remove(DEPOT));
    ALL.forEach(island -> ask(island, WWW));
    world.skip(30 * World.DAY);
    watch(90_000);
    assertThat(world.site("earth").machines().getFirst().alarms().active().toString())
        .contains("zone-awaited");
    order("earth", new FeedCommand.GiveUp(DEPOT));
    world.run(20_000);

    for (String island : ALL) {
      assertThat(lookUp(island, WWW).status()).as(island).isEqualTo(Status.NXDOMAIN);
      assertThat(gateway(island).island().tickets().open()).as(island).isZero();
    }
  }

  @Test
  void theOldOriginStaysTheOwnerEverywhereUntilItHasHeardAndSigned() {
    world.run(5000);
    ALL.forEach(island -> ask(island, WWW));
    world.run(5000);
    world.space.cutOff("luna", true);
    setSuffixes("luna", NET);
    world.run(90_000);
    assertThat(ALL).allMatch(island -> lookUp(island, WWW).status() == Status.OK);
    assertThatThrownBy(() -> add("earth")).hasMessageContaining("still held by luna");

    world.space.cutOff("luna", false);
    watch(120_000);
    add("earth");
    order("luna", new FeedCommand.Release(DEPOT));
    assertAnsweredEverywhere();
  }

  @Test
  void aZoneThatMovesBackIsNotDeniedEither() {
    noIslandDeniesItWhileItsSuffixIsNobodysOrItsNewOriginLacksIt("earth");
    setSuffixes("luna", NET, DEPOT);
    watch(10_000);
    add("luna");
    order("earth", new OwnZoneCommand.Remove(DEPOT));
    assertAnsweredEverywhere();
  }

  @Test
  void aResolversZoneGoesOnFromTheSerialThatAnyIslandHasShown() {
    Name name = Name.of("example.net.");
    var way = new WayOut(NET, Servers.RESOLVER, World.DAY, 300, 99, List.of());
    for (int serial = 1; serial < 20; serial++) {
      order("luna", new OutsideCommand.Open(way));
    }
    int before = resolve("luna", name).zones().getFirst().serial();
    setSuffixes("luna", DEPOT);
    setSuffixes("vesta", NET);
    world.run(5000);
    order("vesta", new OutsideCommand.Open(way));

    Answer after = resolve("vesta", name);
    assertThat(after.status()).isEqualTo(Status.NXDOMAIN);
    assertThat(after.zones().getFirst().serial()).isGreaterThan(before);
    assertThat(world.site("tharsis").machines().getFirst().alarms().active()).isEmpty();
  }

  @Test
  void theZoneAboveDeniesNoTypeOfANameThatItHasToo() {
    var covered = RecordText.parse(WWW + " 60 IN TXT covered");
    world.await(
        gateway("earth")
            .updater()
            .apply(List.of(new Transaction(EARTH, List.of(), List.of(covered)))));
    world.run(5000);
    setSuffixes("luna", NET);
    watch(10_000);
    long requests = gateway("vesta").island().partials().requestsSent();
    watch(10_000);
    assertThat(gateway("vesta").island().partials().requestsSent()).isEqualTo(requests);
    add("earth");
    order("luna", new FeedCommand.Release(DEPOT));
    assertAnsweredEverywhere();
  }

  @Test
  void aSuffixWithoutZonesIsNotAwaited() {
    ask("earth", WWW);
    order("luna", new OwnZoneCommand.Remove(DEPOT));
    setSuffixes("luna", NET);
    world.run(5000);
    assertThat(lookUp("earth", WWW).status()).isEqualTo(Status.NXDOMAIN);
    assertThat(lookUp("vesta", WWW).status()).isEqualTo(Status.NXDOMAIN);
  }

  /** Until Luna is heard, the others know only its earlier list. They then take the deed's word. */
  @ParameterizedTest
  @ValueSource(strings = {"net.", "lab.luna.", "depot.earth."})
  void aZoneThatItsOldOriginAddsAfterTheOfferGoesWithTheDeed(String text) {
    Name apex = Name.of(text);
    Name name = Name.of("www." + apex);
    ask("earth", WWW);
    order("luna", new OwnZoneCommand.Remove(DEPOT));
    world.run(5000);
    world.space.cutOff("luna", true);
    setSuffixes(
        "luna", Stream.of(DEPOT, NET).filter(each -> !each.equals(apex)).toArray(Name[]::new));
    String taker = apex.equals(DEPOT) ? "earth" : "ceres";
    if (!apex.equals(DEPOT)) {
      setSuffixes(taker, apex);
    }
    world.run(20_000);
    add("luna", apex);
    world.run(20_000);
    assertThat(ALL).noneMatch(island -> lookUp(island, name).status() == Status.NXDOMAIN);

    world.space.cutOff("luna", false);
    world.run(120_000);
    ALL.forEach(island -> ask(island, name));
    for (int turn = 0; turn < 1200; turn++, world.run(100)) {
      assertThat(ALL).allMatch(island -> lookUp(island, name).status() == Status.MISS);
    }
    add(taker, apex);
    order("luna", new FeedCommand.Release(apex));
    world.run(20_000);
    for (String island : ALL) {
      assertThat(lookUp(island, name).status()).as(island).isEqualTo(Status.OK);
      assertThat(gateway(island).island().tickets().open()).as(island).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRootZoneDeniesNoZoneThatIsOnItsWay(boolean staysASuffix) {
    Name name = Name.of("www.net.");
    setSuffixes("earth", Name.ROOT);
    add("earth", Name.ROOT);
    addInABlackout(NET);
    setSuffixes("luna", DEPOT);
    if (staysASuffix) {
      setSuffixes("earth", Name.ROOT, NET);
    }
    world.space.cutOff("luna", false);
    world.run(120_000);
    assertThat(lookUp("earth", name).status()).isEqualTo(Status.MISS);
    order("earth", new FeedCommand.GiveUp(NET));
    world.run(1000);
    assertThat(lookUp("earth", name).status())
        .isEqualTo(staysASuffix ? Status.REFUSED : Status.NXDOMAIN);
  }

  @Test
  void aNewSuffixWithoutAZoneIsRefusedOnceItsOldIslandIsHeard() {
    Name name = Name.of("www.lab.luna.");
    world.run(5000);
    world.space.cutOff("luna", true);
    setSuffixes("ceres", name.parent());
    world.run(2000);
    List.of("earth", "ceres", "vesta", "tharsis").forEach(island -> ask(island, name));
    world.space.cutOff("luna", false);
    world.run(120_000);
    for (String island : List.of("earth", "ceres", "vesta", "tharsis")) {
      assertThat(lookUp(island, name).status()).as(island).isEqualTo(Status.REFUSED);
      assertThat(gateway(island).island().tickets().open()).as(island).isZero();
    }
  }

  @Test
  void anOfferThatIsOvertakenWhileItsEntryStandsRaisesAnAlarmUntilItIsMadeAgain() {
    Name lab = Name.of("lab.luna.");
    enter("earth", "vesta", true);
    world.run(5000);
    world.space.cutOff("vesta", true);
    enter("vesta", "ceres", false, lab);
    world.run(1000);
    setSuffixes("tharsis", lab);
    setSuffixes("tharsis");
    world.run(5000);
    assertThat(alarms("earth") + alarms("vesta")).doesNotContain("suffix-unoffered");

    world.space.cutOff("vesta", false);
    world.run(60_000);
    assertHolderEverywhere(lab, "luna");
    assertThat(List.of(alarms("earth"), alarms("vesta")))
        .allMatch(
            each -> each.contains("lab.luna. to ceres, but the offer that stands is to luna"));
    assertThat(alarms("ceres")).doesNotContain("suffix-unoffered");

    setSuffixes("ceres", lab);
    world.run(20_000);
    assertHolderEverywhere(lab, "ceres");
    assertThat(alarms("earth") + alarms("vesta")).doesNotContain("suffix-unoffered");
  }

  private void assertHolderEverywhere(Name suffix, String holder) {
    assertThat(ALL)
        .map(island -> gateway(island).island().directory().federation().holder(suffix))
        .containsOnly(holder);
  }

  private String alarms(String island) {
    return world.site(island).machines().getFirst().alarms().active().toString();
  }

  /** Earth knows Luna's list from before the addition. */
  private void addInABlackout(Name apex) {
    ask("earth", WWW);
    world.run(5000);
    world.space.cutOff("luna", true);
    add("luna", apex);
  }

  private Answer resolve(String origin, Name name) {
    ask("tharsis", name);
    world.run(10_000);
    var absent = new Verdict(Verdict.Kind.ABSENT, List.of(), List.of());
    order(origin, new OutsideCommand.Resolved(NET, name, absent));
    world.run(10_000);
    return lookUp("tharsis", name);
  }

  private void assertAnsweredEverywhere() {
    watch(20_000);
    for (String island : ALL) {
      assertThat(lookUp(island, WWW).status()).as(island).isEqualTo(Status.OK);
    }
    for (Slip ticket : tickets) {
      var slip = world.await(gateway(ticket.island).counter().ticket(ticket.id)).slips().getFirst();
      assertThat(slip.seq()).as(ticket.island).isNotZero();
      assertThat(slip.homeless()).as(ticket.island).isFalse();
    }
  }

  private void watch(long millis) {
    for (long end = world.millis() + millis, turn = 0;
        world.millis() < end;
        world.run(10), turn++) {
      for (String island : ALL) {
        Status status = lookUp(island, WWW).status();
        assertThat(status).as(island).isIn(Status.OK, Status.MISS);
        if (status == Status.MISS && turn % 200 == 100) {
          ask(island, WWW);
        }
      }
    }
  }

  private void ask(String island, Name name) {
    var issued =
        gateway(island).desk().issue(TicketHolders.REQUESTERS.getFirst(), name, Type.A, false);
    tickets.add(new Slip(island, world.await(issued).id()));
  }

  private Answer lookUp(String island, Name name) {
    return Lookup.answer(gateway(island).fence().latest().zones(), name, Type.A, world.now());
  }

  private void setSuffixes(String island, Name... more) {
    enter("earth", island, island.equals("earth"), more);
  }

  private void enter(String at, String island, boolean authority, Name... more) {
    Party old = requireNonNull(world.federation().party(island));
    List<Name> suffixes = Stream.concat(Stream.of(Name.of(island)), Stream.of(more)).toList();
    Party party = new Party(island, old.number(), old.kind(), suffixes, old.keys(), authority);
    order(
        at,
        new DirectoryCommand.Introduce(new Federation(List.of(party), List.of()), false, false));
  }

  private void add(String island) {
    add(island, DEPOT);
  }

  private void add(String island, Name apex) {
    byte[] part = CopyCodec.encode(zone(apex)).next();
    order(island, new OwnZoneCommand.Add(apex, 1, 0, part, true, World.DAY, false));
  }

  private void order(String island, Command<?> command) {
    world.await(gateway(island).island().state().propose(command));
  }

  private Gateway gateway(String island) {
    return world.site(island).machines().getFirst().gateway();
  }

  private static Zone zone(Name apex) {
    return ZoneFiles.parse(
        "$ORIGIN %s\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.earth.\nwww A 10.0.0.1\n"
            .formatted(apex),
        "zone");
  }

  private static Blueprint.Island island(
      String name, List<Name> more, List<Name> own, List<Name> whole) {
    return new Blueprint.Island(
        name,
        1,
        Stream.concat(Stream.of(Name.of(name)), more.stream()).toList(),
        own.stream().map(apex -> new OwnZone(zone(apex), World.DAY)).toList(),
        whole.stream().map(ZonePattern::new).toList(),
        true);
  }
}
