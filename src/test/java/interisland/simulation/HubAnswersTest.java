package interisland.simulation;

import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.external.xfr.Source;
import interisland.external.xfr.UpstreamCommand;
import interisland.node.config.Scenario;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Island;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.PartialRows;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.SwitchCause;
import interisland.replication.partial.wire.ZoneLists;
import interisland.ticket.Question;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Answer.Status;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * Two outposts are 10 ms from a hub, which is 2 s from Earth. The hub holds {@code med.earth.}
 * whole, and {@code library.earth.} name by name.
 */
class HubAnswersTest {
  private static final long LIGHT_MS = 2000;

  private World world;
  private List<Agreement> agreements = List.of();

  @AfterEach
  void membersAgree() {
    world.run(5 * SECOND);
    agreements.forEach(Agreement::compareStores);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutpostGetsWhatItsHubHoldsWhileEarthIsCutOff(boolean seeded) {
    start(seeded, true);
    fetch("hub", "www.library.earth.");
    world.space.cutOff("earth", true);
    world.run(10 * MINUTE);

    long oldestMs = 0;
    for (String name : List.of("www.med.earth.", "med.earth.", "www.library.earth.")) {
      assertThat(fetch("rover", name)).isLessThan(LIGHT_MS);
      Answer.Source atHub = look("hub", name).zones().getFirst();
      Answer.Source here = look("rover", name).zones().getFirst();
      assertThat(here.serial()).isEqualTo(atHub.serial());
      // The oldest of the zones that the outpost has fetched dates all.
      oldestMs = Math.max(oldestMs, atHub.ageMs());
      assertThat(here.ageMs()).isBetween(atHub.ageMs(), oldestMs + 5 * SECOND);
    }
    fetch("rover", "typo.med.earth.");
    assertThat(look("rover", "typo.med.earth.").status()).isEqualTo(Status.NXDOMAIN);
  }

  @ParameterizedTest
  @ValueSource(strings = {"www.med.earth.", "www.library.earth."})
  void aHubWhoseClockIsSetBackMakesNothingYounger(String name) {
    start(true, true);
    fetch("rover", name);
    List<Machine> fast =
        world.machines().filter(each -> !each.site.name().equals("rover")).toList();
    fast.forEach(each -> each.clockErrorMs = World.HOUR);
    world.run(5 * MINUTE);
    world.space.cutOff("earth", true);
    world.skip(World.HOUR);
    world.run(SECOND);

    fast.forEach(each -> each.clockErrorMs = 0);
    world.run(5 * MINUTE);

    assertThat(source("rover")).isEqualTo("hub");
    assertThat(look("rover", name).zones().getFirst().ageMs()).isGreaterThan(World.HOUR);
  }

  @Test
  void aShorterBoundQuickensTheHubsHeartbeatsAtOnce() {
    start(true, true);
    fetch("rover", "www.med.earth.");

    order("earth", new OwnZoneCommand.SetBound(Name.of("med.earth."), 20 * SECOND));

    BooleanSupplier stale = () -> look("rover", "www.med.earth.").zones().getFirst().stale();
    assertThat(world.runUntil(stale, 2 * MINUTE)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"med.earth.", "library.earth."})
  void aZoneWithAShortBoundIsNotAgedByAnother(String apex) {
    start(true, true);
    fetch("rover", "www.med.earth.");
    fetch("rover", "www.library.earth.");
    order("earth", new OwnZoneCommand.SetBound(Name.of(apex), 20 * SECOND));
    world.run(2 * MINUTE);

    BooleanSupplier stale = () -> look("rover", "www." + apex).zones().getFirst().stale();
    assertThat(world.runUntil(stale, 3 * MINUTE)).isFalse();

    world.space.cutOff("earth", true);
    assertThat(world.runUntil(stale, 25 * SECOND)).isTrue();
  }

  @Test
  void aNameCrossesTheLongLinkOnceAndStaysCurrent() {
    start(true, true);
    List<String> names = IntStream.range(0, 40).mapToObj(i -> i + ".cdn.library.earth.").toList();
    for (String island : List.of("rover", "camp", "hub")) {
      names.forEach(name -> ask(island, name, false));
    }
    await(() -> names.stream().allMatch(name -> holds("rover", name) && holds("camp", name)));
    assertThat(island("hub").partials().requestsSent()).isEqualTo(names.size());

    add("*.cdn.library.earth. 60 IN TXT new", "library.earth.");

    await(() -> names.stream().allMatch(name -> look("rover", name).status() == Status.OK));
    assertThat(PartialRows.served(island("earth").state())).containsExactly("hub");
    world.run(30 * MINUTE);
    assertThat(look("rover", names.getFirst()).zones().getFirst().ageMs()).isLessThan(3 * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"med.earth.", "library.earth."})
  void onlyTheOriginConfirmsADenial(String apex) {
    start(true, true);
    String name = "new." + apex;
    fetch("rover", name);
    world.space.cutOff("earth", true);
    add(name + " 60 IN TXT x", apex);

    ask("rover", name, true);
    world.run(MINUTE);
    assertThat(island("rover").tickets().open()).isOne();

    world.space.cutOff("earth", false);
    await(() -> island("rover").tickets().open() == 0);
    assertThat(look("rover", name).status()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"typo.med.earth.", "typo.library.earth."})
  void aConfirmedDenialTakesOneRoundTrip(String name) {
    start(true, true);
    fetch("rover", "www.library.earth.");

    long began = world.millis();
    ask("rover", name, true);
    await(() -> island("rover").tickets().open() == 0);

    assertThat(world.millis() - began).isBetween(2 * LIGHT_MS, 4 * LIGHT_MS - 1);
  }

  @Test
  void relatedNamesComeThroughTheHubInTheSameTrip() {
    start(true, true);
    add("corp.library.earth. 60 IN MX 1 mx.library.earth.", "library.earth.");

    fetch("rover", "corp.library.earth.");

    assertThat(holds("rover", "mx.library.earth.")).isTrue();
    assertThat(island("hub").partials().requestsSent()).isOne();
  }

  @Test
  void aHubThatIsNotListedIsNotAsked() {
    start(true, false);

    assertThat(fetch("rover", "www.med.earth.")).isGreaterThan(2 * LIGHT_MS);
    assertThat(island("rover").partials().sources().report("earth").whyNoHub())
        .isEqualTo("hub is not in ask_hubs");
  }

  @Test
  void noNameMissesAndNoSerialFallsWhileTheSourceChanges() {
    start(true, false);
    List<String> names = List.of("www.med.earth.", "www.library.earth.", "typo.library.earth.");
    names.forEach(name -> fetch("rover", name));
    Map<String, Integer> shown = new HashMap<>();

    for (int change = 0; change < 6; change++) {
      boolean trusting = change % 2 == 0;
      trust("rover", trusting);
      for (int step = 0; step < 400; step++) {
        if (step % 20 == 0) {
          add("n" + change + "-" + step + ".med.earth. 60 IN TXT x", "med.earth.");
          add("n" + change + "-" + step + ".library.earth. 60 IN TXT x", "library.earth.");
        }
        for (String name : names) {
          assertThat(holds("rover", name)).as(name).isTrue();
          int serial = look("rover", name).zones().getFirst().serial();
          assertThat(serial).isGreaterThanOrEqualTo(shown.getOrDefault(name, 0));
          shown.put(name, serial);
        }
        world.run(50);
      }
      assertThat(source("rover")).isEqualTo(trusting ? "hub" : "earth");
      assertThat(PartialRows.served(island("earth").state()).contains("rover"))
          .isEqualTo(!trusting);
    }
    await(() -> names.stream().allMatch(name -> serial("rover", name) == serial("earth", name)));
  }

  @ParameterizedTest
  @CsvSource({"med.earth., true", "library.earth., true", "library.earth., false"})
  void aNameUnderACaveatWaitsAloneWhileTheSourceChanges(String apex, boolean withAnother) {
    start(true, false);
    String awaited = "db.lab." + apex;
    add("printer.lab." + apex + " 60 IN TXT x", apex);
    fetch("rover", awaited);
    if (withAnother) {
      fetch("rover", "www." + apex);
    }
    followSilentPrimary("lab." + apex);
    await(() -> !holds("rover", awaited));

    trust("rover", true);
    await(() -> source("rover").equals("hub"));
    add("www." + apex + " 60 IN TXT later", apex);
    ask("rover", apex, false);

    await(() -> holds("rover", apex) && serial("rover", apex) == serial("earth", apex));
    assertThat(holds("rover", awaited)).isFalse();
    assertThat(source("rover")).isEqualTo("hub");

    ask("rover", awaited, false);
    order("earth", new UpstreamCommand.Unfollow(Name.of("lab." + apex), true));
    await(() -> island("rover").tickets().open() == 0);
    assertThat(look("rover", awaited).status()).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void aHubSendsNoRelatedNameThatItsOwnHostsWouldMiss() {
    start(true, true);
    Name mail = Name.of("mail.lab.med.earth.");
    add("corp.med.earth. 60 IN MX 1 " + mail, "med.earth.");
    add("printer.lab.med.earth. 60 IN TXT x", "med.earth.");
    followSilentPrimary("lab.med.earth.");
    await(() -> !holds("hub", mail.toString()));

    fetch("rover", "corp.med.earth.");
    world.run(MINUTE);

    Zone held = island("rover").state().view().zones().get(Name.of("med.earth."));
    assertThat(held.verdict(mail)).isNull();
  }

  @Test
  void aHubThatHasAdoptedAnEpochServesNobodyUntilItHasThatEpoch() {
    start(true, false);
    restore("earth");
    await(() -> island("hub").feeds().awaitsAdoption("earth"));
    world.space.cutOff("earth", true);

    order("hub", new FeedCommand.Adopt("earth"));

    assertThat(ZoneLists.of(island("hub").feeds()).ways().isSettled("earth")).isFalse();
    world.space.cutOff("earth", false);
    await(() -> ZoneLists.of(island("hub").feeds()).ways().isSettled("earth"));
  }

  @Test
  void anOutpostThatHasParkedAReplyOfAnEarlierEpochLeavesItsHub() {
    start(true, true);
    fetch("camp", "www.med.earth.");
    Island camp = island("camp");
    long earlier = island("earth").state().epoch() - 1;
    camp.state()
        .loop()
        .execute(
            () -> {
              PartialRows.parkReply(camp.state(), "earth", earlier);
              camp.partials().reload();
            });
    world.run(SECOND);

    fetch("camp", "www.library.earth.");

    assertThat(source("camp")).isEqualTo("earth");
  }

  @Test
  void aHiddenZoneLeavesTheOutpostToo() {
    start(true, true);
    fetch("rover", "www.med.earth.");
    fetch("rover", "www.library.earth.");

    order("earth", new FeedCommand.Hide(List.of(ZonePattern.of("*.earth."))));

    for (String name : List.of("www.med.earth.", "www.library.earth.")) {
      await(() -> look("rover", name).status() != Status.OK);
      fetch("rover", name);
      assertThat(look("rover", name).status()).isEqualTo(Status.NXDOMAIN);
    }
  }

  @Test
  void neitherAnOverrideNorALocalZoneOfTheHubReachesAnOutpost() {
    start(true, true);
    Name www = Name.of("www.med.earth.");
    Rr forged = RecordText.parse(www + " 60 IN TXT override");
    order("hub", new PartialCommand.SetOverride(www, List.of(forged)));
    fetch("rover", www.toString());
    assertThat(look("rover", www.toString()).records())
        .isEqualTo(look("earth", www.toString()).records());

    Name apex = Name.of("www.library.earth.");
    byte[] copy = CopyCodec.encode(zone(apex.toString())).next();
    order("hub", new OwnZoneCommand.Part(apex, 1, 0, copy, true, false, true));
    order("hub", new OwnZoneCommand.Install(apex, 1, 1, World.DAY, false, null, true));
    fetch("rover", "www." + apex);

    assertThat(look("rover", "www." + apex).status()).isEqualTo(Status.NXDOMAIN);
    world.skip(World.DAY);
    world.run(MINUTE);
    assertThat(source("rover")).isEqualTo("earth");
    assertThat(island("rover").partials().sources().changes(SwitchCause.JOINED)).isOne();
  }

  @Test
  void aHubKeepsAWatchedNameThroughAnUnsubscribeAndADrop() {
    start(true, true);
    Name name = Name.of("www.med.earth.");
    fetch("rover", name.toString());

    order("hub", new FeedCommand.Unsubscribe(List.of(ZonePattern.of("med.earth."))));
    order(
        "hub", new PartialCommand.Drop(List.of(new PartialCommand.HeldName(name.parent(), name))));
    world.run(MINUTE);
    add(name + " 60 IN TXT later", "med.earth.");

    await(() -> look("rover", name.toString()).records().size() == 2);
    assertThat(island("rover").partials().requestsSent()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hub", "rover"})
  void aRestoreSendsTheOutpostRoundItsHubForAWhile(String restored) {
    start(true, true);
    fetch("rover", "www.library.earth.");
    Path backup;
    try (var pinned = world.await(machine(restored).gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    ask("rover", "owed.library.earth.", false);
    agreements = List.of();

    Site site = world.site(restored);
    var _ = site.restore(backup, site.machines(), 1000);
    add("www.library.earth. 60 IN TXT later", "library.earth.");

    await(() -> look("rover", "www.library.earth.").records().size() == 2);
    await(() -> island("rover").tickets().open() == 0);
    assertThat(source("rover")).isEqualTo("earth");
    trust("rover", true);
    world.skip(2 * World.HOUR);
    await(() -> source("rover").equals("hub"));
  }

  @Test
  void underADailyCapAHubThatWasLeftIsNotJoinedAgainForDays() {
    start(true, true, 100_000_000);
    fetch("rover", "www.library.earth.");
    trust("rover", false);
    await(() -> source("rover").equals("earth"));
    trust("rover", true);

    world.skip(World.DAY);
    world.run(MINUTE);
    assertThat(source("rover")).isEqualTo("earth");
    assertThat(island("rover").partials().sources().report("earth").whyNoHub())
        .contains("daily cap");

    world.skip(5 * World.DAY);
    await(() -> source("rover").equals("hub"));
  }

  private void restore(String island) {
    Path backup;
    try (var pinned = world.await(machine(island).gateway().cluster().pinCheckpoint())) {
      backup = Operator.copy(pinned.folder());
    }
    Site site = world.site(island);
    var _ = site.restore(backup, site.machines(), 1000);
  }

  private void followSilentPrimary(String apex) {
    Source source = new Source(Name.of(apex), Servers.PRIMARY, World.DAY, false, null);
    order("earth", new UpstreamCommand.Follow(source));
  }

  private void start(boolean seeded, boolean trusting) {
    start(seeded, trusting, 0);
  }

  private void start(boolean seeded, boolean trusting, long cap) {
    Blueprint blueprint = new Blueprint().seeded(seeded);
    blueprint.island(sketch("earth", 1, List.of(), "earth.", "med.earth.", "library.earth."));
    blueprint.island(sketch("hub", 3, List.of(ZonePattern.of("med.earth.")), "hub."));
    blueprint.link(
        "earth", "hub", Blueprint.Hours.ALWAYS, 2_000_000, LIGHT_MS, Scenario.Noise.NONE);
    blueprint.capped(cap);
    for (String outpost : List.of("rover", "camp")) {
      blueprint.island(sketch(outpost, outpost.equals("rover") ? 3 : 1, List.of(), outpost + "."));
      blueprint.link("hub", outpost, Blueprint.Hours.ALWAYS, 2_000_000, 10, Scenario.Noise.NONE);
    }
    world = new World(blueprint, 1).start();
    trust("rover", trusting);
    trust("camp", trusting);
    List<Site> compared = List.of(world.site("hub"), world.site("rover"));
    agreements =
        compared.stream().map(it -> new Agreement(it, new Referee(world, _ -> {}))).toList();
    compared.forEach(Reloading::begin);
    await(() -> holds("hub", "www.med.earth."));
  }

  private static Blueprint.Island sketch(
      String name, int nodes, List<ZonePattern> replicate, String... apexes) {
    var zones = Stream.of(apexes).map(apex -> new Genesis.OwnZone(zone(apex), World.DAY)).toList();
    return new Blueprint.Island(name, nodes, List.of(Name.of(name)), zones, replicate, false);
  }

  private static Zone zone(String apex) {
    String records = "@ SOA ns.test. root.test. 1 60 60 60 60\n@ NS ns.test.\n@ TXT x\nwww TXT x\n";
    return ZoneFiles.parse("$ORIGIN " + apex + "\n$TTL 60\n" + records, "zone");
  }

  private void trust(String island, boolean trusting) {
    Set<String> hubs = trusting ? Set.of("hub") : Set.of();
    world
        .site(island)
        .machines()
        .forEach(each -> each.gateway().island().partials().sources().trust(hubs));
  }

  private String source(String island) {
    return island(island).partials().sources().report("earth").source();
  }

  private void add(String record, String apex) {
    var update = new Transaction(Name.of(apex), List.of(), List.of(RecordText.parse(record)));
    world.await(machine("earth").gateway().updater().apply(List.of(update)));
  }

  /** Has an island get a name, and gives the time that this took. */
  private long fetch(String island, String name) {
    long began = world.millis();
    if (!holds(island, name)) {
      ask(island, name, false);
      await(() -> holds(island, name));
    }
    return world.millis() - began;
  }

  private void ask(String island, String name, boolean confirm) {
    long issued = island(island).tickets().issued();
    var desk = machine(island).gateway().desk();
    world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), Name.of(name), Type.TXT, confirm));
    await(() -> island(island).tickets().issued() > issued);
  }

  private void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 5 * MINUTE)).isTrue();
  }

  private boolean holds(String island, String name) {
    return look(island, name).status() != Status.MISS;
  }

  private int serial(String island, String name) {
    return look(island, name).zones().getFirst().serial();
  }

  private Answer look(String island, String name) {
    Question question = new Question(Name.of(name), Type.TXT, false);
    return Hosts.lookUp(machine(island), island(island).state().view().zones(), question);
  }

  private void order(String island, Command<?> command) {
    world.await(island(island).state().propose(command));
  }

  private Island island(String name) {
    return machine(name).gateway().island();
  }

  private Machine machine(String island) {
    Site site = world.site(island);
    world.runUntil(() -> site.leader().filter(Machine::serves).isPresent(), 30 * SECOND);
    return site.leader().orElseThrow();
  }
}
