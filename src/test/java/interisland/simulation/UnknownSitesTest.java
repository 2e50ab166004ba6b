package interisland.simulation;

import static interisland.simulation.World.MINUTE;
import static interisland.simulation.World.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.base.health.Alarms.Alarm;
import interisland.cluster.state.Command;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.external.xfr.Secondary;
import interisland.external.xfr.Server;
import interisland.external.xfr.UpstreamCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.federation.plan.Contact;
import interisland.federation.trust.CheapCurves;
import interisland.node.config.Scenario;
import interisland.node.gateway.Genesis;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Island;
import interisland.node.gateway.Restoration;
import interisland.node.gateway.Roster;
import interisland.origin.suffixes.Resume;
import interisland.origin.update.Transaction;
import interisland.origin.zones.OwnZoneCommand;
import interisland.replication.feed.model.FeedCommand;
import interisland.ticket.Question;
import interisland.ticket.Tickets;
import interisland.zone.Zone;
import interisland.zone.delta.CopyCodec;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer.Status;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * The site {@code asker} holds an excerpt that lacks {@code owner}, and must neither deny nor
 * refuse that site's names. It starts with no zone list, and one of its gateways keeps reloading.
 */
class UnknownSitesTest {
  private static final String REVERSE = "7.10.in-addr.arpa.";

  private final Blueprint blueprint = new Blueprint().seeded(false);
  private World world;
  private List<Agreement> agreements = List.of();

  @AfterEach
  void membersAgree() {
    world.run(5 * SECOND);
    agreements.forEach(Agreement::compareStores);
  }

  @ParameterizedTest
  @CsvSource({
    "hq., 7.10.in-addr.arpa.",
    "hq., 10.in-addr.arpa.",
    "hq., home.arpa.",
    "., 7.10.in-addr.arpa.",
    "., 10.in-addr.arpa.",
    "., 168.192.in-addr.arpa.",
    "., owner.internal.",
    "in-addr.arpa., 10.in-addr.arpa.",
    "10.in-addr.arpa., 7.10.in-addr.arpa."
  })
  void aPrivateNameResolves(String ofHeadquarters, String ofOwner) {
    start(ofHeadquarters, ofOwner);

    resolves("www." + ofOwner);
  }

  @Test
  void aPrivateNameIsNotDeniedWhileHeadquartersGainsTheRoot() {
    start("hq.", REVERSE);
    resolves("www.hq.");

    give(entry("hq", "hq.", "."));

    neverDenies("www." + REVERSE);
  }

  @Test
  void aPrivateNameIsNotDeniedWhileTheRootMoves() {
    start(".", REVERSE);
    world.run(10 * SECOND);

    give(entry("hq"), entry("depot", "depot.", "."));

    neverDenies("www." + REVERSE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"owner.hq.", "www.owner.hq.", "owner.depot.", "www.owner.depot."})
  void aReplyThatOvertakesTheListOfTheZoneAboveDeniesNothing(String name) {
    start("hq.", name.replace("www.", ""));
    world.run(10 * SECOND);

    resolves(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"owner.hq.", "www.owner.hq."})
  void aNameResolvesBeforeHeadquartersHasHeardAnyWish(String name) {
    start("hq.", "owner.hq.");

    resolves(name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"owner.depot.", "www.owner.depot."})
  void anAliasDoesNotBringADenialOfItsTarget(String target) {
    start("hq.", "owner.depot.");
    Rr alias = RecordText.parse("alias.depot. 60 IN CNAME " + target);
    var update = new Transaction(Name.of("depot."), List.of(), List.of(alias));
    world.await(machine("depot").gateway().updater().apply(List.of(update)));

    resolves("alias.depot.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fleet.", "hq.", "depot."})
  void aLocalZoneDoesNotCoverASuffixBelowIt(String apex) {
    start("hq.", "owner." + apex);

    add("asker", apex, true);
    world.run(MINUTE);

    resolves("www.owner." + apex);
  }

  /** A local zone at 0.5.0 watched its sites by this pattern, and never asked for them by name. */
  @Test
  void aLocalZoneOverSitesThatAreWatchedAlreadyNeedsNoLink() {
    start("hq.", "owner.fleet.");
    order("asker", new FeedCommand.Subscribe(List.of(ZonePattern.of("*.fleet."))));
    world.run(MINUTE);
    world.space.direction("asker", "hq").down = true;

    add("asker", "fleet.", true);
    world.run(SECOND);

    assertThat(status("typo.fleet.")).isEqualTo(Status.NXDOMAIN);
    assertThat(status("www.owner.fleet.")).isEqualTo(Status.OK);
  }

  @Test
  void aLocalZoneCoversNoMoreWhileItsNameMoves() {
    start("hq.", "owner.hq.");
    resolves("www.hq.");
    add("asker", "hq.", true);
    world.run(10 * SECOND);

    give(entry("hq"), entry("depot", "depot.", "hq."));

    neverDenies("www.owner.hq.");
  }

  @ParameterizedTest
  @CsvSource({"depot, true", "depot, false", "s0, true", "s0, false"})
  void aNameIsNotDeniedWhileTheZoneAboveMoves(String taker, boolean whole) {
    start("hq.", "owner.hq.");
    if (whole) {
      order("asker", new FeedCommand.Subscribe(List.of(ZonePattern.of("hq."))));
    }
    resolves("www.hq.");
    world.run(10 * SECOND);

    give(entry("hq"), entry(taker, "hq."));
    watch("www.owner.hq.");
    add(taker, "hq.", false);

    neverDenies("www.owner.hq.");
    resolves("www.hq.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.", "fleet."})
  void aSuffixThatMovesToHeadquartersIsFollowed(String ofHeadquarters) {
    start(ofHeadquarters, "owner.fleet.");
    world.run(10 * SECOND);

    give(entry("owner"), entry("hq", ofHeadquarters, "owner.fleet."));
    watch("www.owner.fleet.");
    add("hq", "owner.fleet.", false);

    neverDenies("www.owner.fleet.");
  }

  @Test
  void aZoneThatMovesFromHeadquartersIsFollowed() {
    start("hq.", "owner.fleet.");
    add("hq", "part.hq.", false);
    resolves("www.part.hq.");

    give(entry("owner", "owner.fleet.", "part.hq."));
    watch("www.part.hq.");
    add("owner", "part.hq.", false);

    neverDenies("www.part.hq.");
    assertThat(island("asker").directory().federation().isIsland("owner")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.", "fleet."})
  void aSuffixThatIsGivenOutAgainResolves(String ofHeadquarters) {
    start(ofHeadquarters, "owner.fleet.");
    resolves("www.owner.fleet.");
    machine("owner").kill();
    order("hq", new DirectoryCommand.Remove("owner", false));
    world.run(10 * SECOND);

    join("heir", "owner.fleet.");
    order("heir", new FeedCommand.Open(List.of(Name.of("owner.fleet."))));
    world.run(10 * SECOND);

    resolves("owner.fleet.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.", "fleet."})
  void aRemovedSitesFileBeginsPastItsSerialsAtANewSite(String ofHeadquarters) {
    start(ofHeadquarters, "owner.fleet.");
    machine("owner").kill();
    order("hq", new DirectoryCommand.Remove("owner", false));
    world.run(10 * SECOND);

    join("heir", "owner.fleet.");

    var zone = island("heir").state().view().zones().get(Name.of("owner.fleet."));
    assertThat(Serials.of(zone.soa())).isGreaterThan(1_000_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.", "fleet."})
  void aRestoredSiteFindsASiteThatJoinedAfterItsBackup(String ofHeadquarters) {
    start(ofHeadquarters, "owner.fleet.");
    resolves("www.owner.fleet.");
    Path backup = backUp("asker");
    join("late", "late.fleet.");
    agreements = List.of();

    Site asker = world.site("asker");
    var _ = asker.restore(backup, asker.machines(), 1000);

    resolves("www.late.fleet.");
  }

  @Test
  void aRestoredHeadquartersDoesNotCallAForgottenSitesSuffixVacant() {
    start("hq.", "owner.fleet.");
    world.run(10 * SECOND);
    Path backup = backUp("hq");
    join("late", "late.fleet.");
    agreements = List.of();
    List<String> others =
        world.sites().stream().map(Site::name).filter(it -> !it.matches("hq|asker")).toList();
    others.forEach(it -> world.space.cutOff(it, true));
    world.outside.schedule(20 * SECOND, () -> others.forEach(it -> world.space.cutOff(it, false)));

    Site hq = world.site("hq");
    var _ = hq.restoreClosed(backup, hq.machines(), 1000, Map.of());

    Status first = outcome("www.late.fleet.");
    world.run(5 * MINUTE);
    resolves("www.late.fleet.");
    assertThat(first).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({
    "hq, hq., owner.hq., late.hq.",
    "hq, hq., owner.fleet., late.hq.",
    "hq, hq., owner.fleet., late.fleet.",
    "hq, fleet., owner.fleet., late.fleet.",
    "hq, ., owner.fleet., 8.10.in-addr.arpa.",
    "depot, hq., owner.depot., late.depot."
  })
  void anEarlyResumeDeniesNoNameOfAForgottenSite(
      String restored, String ofHeadquarters, String ofOwner, String ofLate) {
    start(ofHeadquarters, ofOwner);
    forget(restored, ofLate);

    world.site(restored).resume();

    watch(restored, "www." + ofLate);
    assertThat(alarms(restored)).contains("awaits-joins");
    world.outside.schedule(20 * SECOND, this::reconnect);
    resolves("www." + ofLate);
    assertThat(world.runUntil(() -> !island(restored).suffixes().isResumeDue(), 10 * MINUTE))
        .isTrue();
    watch(restored, "www." + ofLate);
    assertThat(alarms(restored)).doesNotContain("awaits-joins", "awaits-resume");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenFirstSiteIsNotDeniedBeforeANeighbourOrTheOperatorSpeaks(boolean operator) {
    blueprint.island(sketch("hq", 3, "hq.")).island(sketch("depot", 1, "depot."));
    link(blueprint, "hq", "depot");
    world = new World(blueprint, 1).start();
    forget("hq", "late.hq.");
    world.site("hq").resume();

    watch("hq", "www.late.hq.");
    assertThat(status("hq", "www.hq.")).isEqualTo(Status.OK);
    assertThat(alarms("hq")).contains("awaits-joins");

    if (operator) {
      order("hq", new DirectoryCommand.NoFirstSite());
    } else {
      reconnect();
      watch("hq", "www.late.hq.");
    }
    assertThat(world.runUntil(() -> status("hq", "typo.hq.") == Status.NXDOMAIN, 10 * MINUTE))
        .isTrue();
    assertThat(status("hq", "www.late.hq.")).isEqualTo(operator ? Status.NXDOMAIN : Status.MISS);
    assertThat(alarms("hq")).doesNotContain("awaits-joins");
  }

  @ParameterizedTest
  @CsvSource({"3, false, NXDOMAIN", "2, false, NXDOMAIN", "1, false, MISS", "3, true, MISS"})
  void foldersEndTheDoubtOnlyIfTheySurelyShowNoSite(int read, boolean joined, Status expected) {
    blueprint.island(sketch("hq", 3, "hq.")).island(sketch("depot", 1, "depot."));
    link(blueprint, "hq", "depot");
    world = new World(blueprint, 1).start();
    world.run(10 * SECOND);
    Path backup = backUp("hq");
    long epoch = island("hq").state().epoch();
    if (joined) {
      join("late", "late.hq.");
    }
    world.space.cutOff("hq", true);
    Site site = world.site("hq");
    site.machines().forEach(Machine::kill);
    var folders =
        site.machines().stream()
            .limit(read)
            .map(machine -> Restoration.salvage("hq", machine.disk, CheapCurves.INSTANCE))
            .toList();
    assertThat(Roster.last(folders, epoch, Long.MAX_VALUE)).as("before the backup").isEmpty();
    assertThat(Roster.last(folders, epoch - 1, 0)).as("of another history").isEmpty();
    var roster = Roster.last(folders, epoch, 0);

    var _ = site.restoreClosed(backup, site.machines(), 1000, Map.of());
    site.resume();
    long heir = island("hq").state().epoch();
    var _ =
        site.leader()
            .orElseThrow()
            .gateway()
            .recall(roster.map(last -> last.leftTo(heir)).orElse(List.of()));
    world.run(5 * SECOND);

    assertThat(status("hq", "www.late.hq.")).isEqualTo(expected);
  }

  @Test
  @KnownLimit("KW18")
  void aZoneThatMovedIsNotServedThoughTheFoldersAreLost() {
    start("hq. yard.", "owner.fleet.");
    Path backup = backUp("hq");
    give(entry("hq", "hq."), entry("depot", "depot.", "yard."));
    world.run(MINUTE);
    world.space.cutOff("hq", true);
    agreements = List.of();
    var _ = world.site("hq").restore(backup, world.site("hq").machines(), 1000);
    world.run(5 * SECOND);

    assertThat(status("hq", "www.yard.")).as("KW18").isEqualTo(Status.MISS);
  }

  @Test
  void aRestoredHeadquartersTakesNoAreaAway() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.ships.");

    watch("www.late.ships.");
    reconnect();

    neverDenies("www.late.ships.");
  }

  @Test
  void aVacantSuffixIsRefusedOnceTheJoinsAreBack() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.fleet.");
    watch("hq", "www.typo.fleet.");
    world.outside.schedule(20 * SECOND, this::reconnect);

    assertThat(outcome("www.typo.fleet.")).isEqualTo(Status.REFUSED);
    assertThat(status("hq", "www.typo.fleet.")).isEqualTo(Status.REFUSED);
  }

  @Test
  void aKeeperThatMissedTheJoinDoesNotEndTheWait() {
    start("hq.", "owner.fleet.");
    world.run(10 * SECOND);
    Stream.of("s0", "s1").forEach(it -> world.space.cutOff(it, true));
    forget("hq", "late.hq.");
    world.site("hq").resume();

    Stream.of("s0", "s1").forEach(it -> world.space.cutOff(it, false));
    world.run(5 * MINUTE);

    assertThat(status("hq", "www.late.hq.")).isEqualTo(Status.MISS);
    world.space.cutOff("s2", false);
    assertThat(world.runUntil(() -> !island("hq").directory().awaitsJoins(), 5 * MINUTE)).isTrue();
    assertThat(status("hq", "www.late.hq.")).isEqualTo(Status.MISS);
    world.sites().forEach(it -> world.space.cutOff(it.name(), it.name().equals("late")));
    order("hq", new Resume(List.of(), List.of(), true));
    resolves("www.hq.");
    assertThat(status("hq", "www.late.hq.")).isEqualTo(Status.MISS);
  }

  @Test
  void aZoneStaysHiddenThoughOnlyAnotherSiteSawItGo() {
    start("hq.", "owner.fleet.");
    List<ZonePattern> medical = List.of(ZonePattern.of("medical.hq."));
    add("hq", "medical.hq.", false);
    order("owner", new FeedCommand.Subscribe(medical));
    world.run(MINUTE);
    Path backup = backUp("hq");
    Stream.of("s0", "s1", "s2", "asker").forEach(it -> world.space.cutOff(it, true));
    order("hq", new FeedCommand.Hide(medical));
    world.run(MINUTE);
    agreements = List.of();

    var _ = world.site("hq").restoreClosed(backup, world.site("hq").machines(), 1000, Map.of());
    reconnect();
    world.space.cutOff("owner", true);
    world.site("hq").resume();
    world.run(2 * MINUTE);

    assertThat(outcome("www.medical.hq.")).isEqualTo(Status.MISS);
    assertThat(island("hq").feeds().unheardWitnesses()).containsExactly("owner");
    assertThat(alarms("hq")).contains("awaits-neighbours");

    reconnect();
    resolves("www.hq.");
    assertThat(outcome("www.medical.hq.")).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void aZoneStaysPublishedThoughTheKeepersMissedItsReturn() {
    start("hq.", "owner.fleet.");
    List<ZonePattern> medical = List.of(ZonePattern.of("medical.hq."));
    add("hq", "medical.hq.", false);
    world.run(MINUTE);
    Path backup = backUp("hq");
    order("hq", new FeedCommand.Hide(medical));
    world.run(MINUTE);
    world.sites().forEach(it -> world.space.cutOff(it.name(), !it.name().matches("hq|owner")));
    order("hq", new FeedCommand.Publish(medical));
    world.run(MINUTE);
    agreements = List.of();

    var _ = world.site("hq").restoreClosed(backup, world.site("hq").machines(), 1000, Map.of());
    reconnect();
    world.space.cutOff("owner", true);
    world.site("hq").resume();
    world.run(2 * MINUTE);
    reconnect();

    resolves("www.hq.");
    assertThat(island("hq").feeds().status().hidden()).isEmpty();
  }

  @Test
  void aResumedHeadquartersAnswersItsOwnNamesWhileAKeeperIsAway() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.hq.");
    world.site("hq").resume();
    reconnect();
    world.space.cutOff("s0", true);
    world.run(2 * MINUTE);
    Status meanwhile = status("hq", "www.hq.");
    assertThat(status("hq", "www.late.hq.")).isIn(Status.MISS, Status.OK);
    assertThat(status("hq", "typo.hq.")).isEqualTo(Status.MISS);

    reconnect();
    resolves("www.hq.");
    assertThat(meanwhile).isEqualTo(Status.OK);
  }

  @Test
  void removingALostKeeperEndsTheWait() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.hq.");
    world.site("hq").resume();
    machine("s0").kill();
    reconnect();
    world.run(5 * MINUTE);
    assertThat(island("hq").feeds().isClosed(Name.of("www.hq."))).isTrue();
    assertThat(status("hq", "typo.hq.")).isEqualTo(Status.MISS);

    order("hq", new DirectoryCommand.Remove("s0", false));

    resolves("www.hq.");
  }

  @Test
  void anOperatorWhoNamesTheForgottenSuffixesNeedsNoLink() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.hq.");

    order("hq", new Resume(List.of(), List.of(Name.of("late.hq.")), true));

    resolves("www.hq.");
    assertThat(status("hq", "typo.hq.")).isEqualTo(Status.MISS);
    watch("hq", "www.late.hq.");
    world.outside.schedule(20 * SECOND, this::reconnect);
    resolves("www.late.hq.");
    assertThat(world.runUntil(() -> status("hq", "typo.hq.") == Status.NXDOMAIN, 10 * MINUTE))
        .isTrue();
  }

  @Test
  void aResumeThatDoesNotWaitDeniesNoNameOfAForgottenSite() {
    start("hq.", "owner.fleet.");
    forget("hq", "late.hq.");
    order("hq", new Resume(List.of(), List.of(), true));
    resolves("www.hq.");
    watch("hq", "www.late.hq.");
    world.outside.schedule(20 * SECOND, this::reconnect);
    resolves("www.late.hq.");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hq.", "added.hq."})
  void norDoesAnotherIslandsWholeReplica(String apex) {
    start("hq.", "owner.fleet.");
    order("asker", new FeedCommand.Subscribe(List.of(ZonePattern.of(apex))));
    forget("hq", "late." + apex);
    order("hq", new Resume(List.of(), List.of(), true));
    if (!apex.equals("hq.")) {
      add("hq", apex, false);
    }
    world.run(MINUTE);
    order("asker", new FeedCommand.Adopt("hq", null));
    world.run(MINUTE);

    var replica = island("asker").state().view().zones().get(Name.of(apex));
    assertThat(replica.whole()).isTrue();
    assertThat(replica.head().epoch()).isGreaterThanOrEqualTo(island("hq").state().epoch());
    assertThat(status("www." + apex)).isEqualTo(Status.OK);
    assertThat(status("typo." + apex)).isEqualTo(Status.MISS);
    reconnect();
    neverDenies("www.late." + apex);
    assertThat(world.runUntil(() -> status("typo." + apex) == Status.NXDOMAIN, 10 * MINUTE))
        .isTrue();
  }

  @Test
  void onTheOperatorsWordAWildcardAnswersForAllButTheForgottenSite() {
    start("hq.", "owner.fleet.");
    var update =
        new Transaction(
            Name.of("hq."), List.of(), List.of(RecordText.parse("*.hq. 60 IN TXT any")));
    world.await(machine("hq").gateway().updater().apply(List.of(update)));
    forget("hq", "late.hq.");
    order("hq", Resume.ALL);
    world.run(SECOND);
    assertThat(status("hq", "shop.hq.")).isEqualTo(Status.MISS);

    order("hq", new Resume(List.of(), List.of(Name.of("late.hq.")), true));
    world.run(SECOND);

    assertThat(status("hq", "shop.hq.")).isEqualTo(Status.OK);
    assertThat(status("hq", "www.late.hq.")).isEqualTo(Status.MISS);
  }

  @Test
  void butOnlyUnderTheSuffixThatTheWordWasFor() {
    start("hq. yard.", "owner.fleet.");
    var update =
        new Transaction(
            Name.of("hq."), List.of(), List.of(RecordText.parse("*.hq. 60 IN TXT any")));
    world.await(machine("hq").gateway().updater().apply(List.of(update)));
    forget("hq", "late.hq.");

    order("hq", new Resume(List.of(Name.of("yard.")), List.of(), true));
    order("hq", new Resume(List.of(Name.of("hq.")), List.of(), false));
    world.run(SECOND);

    assertThat(status("hq", "www.hq.")).isEqualTo(Status.OK);
    assertThat(status("hq", "www.late.hq.")).isEqualTo(Status.MISS);
  }

  @Test
  void anOrderThatDoesNotWaitIsNotCalledSavedBesideOneThatIs() {
    start("hq. yard.", "owner.fleet.");
    forget("hq", "late.hq.");
    var orders =
        List.of(
            new Resume(List.of(Name.of("hq.")), List.of(), false),
            new Resume(List.of(Name.of("yard.")), List.of(), true));
    orders.forEach(each -> order("hq", each));

    assertThat(orders).map(island("hq").suffixes()::isDeferred).containsExactly(true, false);
  }

  @Test
  void aSavedOrderAdmitsASecondaryWithNoKey() {
    start("hq.", "owner.fleet.");
    var secondary =
        new Secondary(new Server("192.0.2.7", 53, null), List.of(ZonePattern.of("hq.")), true);
    InetAddress address = InetAddress.ofLiteral("192.0.2.7");
    order("hq", new UpstreamCommand.AddSecondary(secondary));
    forget("hq", "late.hq.");
    assertThat(island("hq").upstream().admitsWithoutKey(address, Name.of("hq."))).isFalse();

    order("hq", Resume.ALL);

    assertThat(island("hq").upstream().admitsWithoutKey(address, Name.of("hq."))).isTrue();
  }

  @Test
  void aResumeThatDoesNotWaitTellsNoLocalNamesApart() {
    start("hq.", "owner.fleet.");
    add("hq", "lan.hq.", true);
    forget("hq", "late.hq.");
    order("hq", new Resume(List.of(), List.of(), true));
    resolves("www.hq.");

    assertThat(outcome("www.lan.hq.")).isEqualTo(Status.MISS);
    assertThat(outcome("typo.lan.hq.")).isEqualTo(Status.MISS);
  }

  @Test
  void aNewLocalZoneDeniesNothingUntilItsSitesAreKnown() {
    start("hq.", "owner.fleet.");
    world.space.cutOff("asker", true);
    add("asker", "fleet.", true);
    watch("www.owner.fleet.");
    assertThat(status("asker", "www.fleet.")).isEqualTo(Status.OK);

    world.space.cutOff("asker", false);
    world.run(5 * MINUTE);
    assertThat(status("asker", "typo.fleet.")).isEqualTo(Status.NXDOMAIN);
    resolves("www.owner.fleet.");
  }

  /** Restores an island from before a site's join, while only {@code asker} is in reach. */
  private void forget(String island, String ofLate) {
    world.run(10 * SECOND);
    Path backup = backUp(island);
    join("late", ofLate);
    world.sites().stream()
        .map(Site::name)
        .filter(it -> !it.matches("hq|asker"))
        .forEach(it -> world.space.cutOff(it, true));
    Site site = world.site(island);
    var _ = site.restoreClosed(backup, site.machines(), 1000, Map.of());
    agreements = List.of(new Agreement(site, new Referee(world, _ -> {})));
  }

  private void reconnect() {
    world.sites().forEach(it -> world.space.cutOff(it.name(), false));
  }

  private List<String> alarms(String island) {
    return island(island).state().alarms().active().stream().map(Alarm::kind).toList();
  }

  /** {@code depot} has a second link, and so is known to every site. */
  private void start(String ofHeadquarters, String ofOwner) {
    blueprint.island(sketch("hq", 3, ofHeadquarters));
    for (int i = 0; i < 9; i++) {
      link(blueprint.island(sketch("s" + i, 1, "s" + i + ".fleet.")), "hq", "s" + i);
    }
    link(blueprint.island(sketch("asker", 3, "asker.fleet.")), "hq", "asker");
    link(blueprint.island(sketch("owner", 1, ofOwner)), "hq", "owner");
    link(blueprint.island(sketch("depot", 1, "depot.")), "hq", "depot");
    link(blueprint.island(sketch("shed", 1, "shed.")), "depot", "shed");
    world = new World(blueprint, 1).start();
    assertThat(island("asker").directory().federation().excerpt()).isNotNull();
    List<Site> compared = List.of(world.site("hq"), world.site("asker"));
    agreements =
        compared.stream().map(it -> new Agreement(it, new Referee(world, _ -> {}))).toList();
    compared.forEach(Reloading::begin);
  }

  private static Blueprint.Island sketch(String name, int nodes, String suffixes) {
    List<String> each = List.of(suffixes.split(" ", -1));
    var zones = each.stream().map(suffix -> new OwnZone(zone(suffix), World.DAY)).toList();
    return new Blueprint.Island(
        name, nodes, each.stream().map(Name::of).toList(), zones, List.of(), false);
  }

  private static void link(Blueprint in, String one, String other) {
    in.link(one, other, Blueprint.Hours.ALWAYS, 64_000, Fleet.LIGHT_MS, Scenario.Noise.NONE);
  }

  private static Zone zone(String apex) {
    String records = "@ SOA ns.test. root.test. 1 60 60 60 60\n@ NS ns.test.\n@ TXT x\nwww TXT x\n";
    return ZoneFiles.parse("$ORIGIN " + apex + "\n$TTL 60\n" + records, "zone");
  }

  private void join(String name, String suffix) {
    Blueprint part = new Blueprint();
    link(part, "hq", name);
    var key = CheapCurves.key("new " + name);
    List<String> keys = List.of(key.publicKey().text());
    Party party = new Party(name, 99, Party.Kind.ISLAND, List.of(Name.of(suffix)), keys);
    List<Contact> link = part.contacts.stream().map(Scenario.NoisyContact::contact).toList();
    world.space.open(part.contacts);
    Site site = world.add(sketch(name, 1, suffix));
    order("hq", new DirectoryCommand.AddSite(party, link, "192.0.2.1:4556"));
    order("hq", new FeedCommand.Convey());
    world.runUntil(
        () -> name.equals(island("hq").directory().federation().holder(Name.of(suffix))), MINUTE);
    site.found(
        new Genesis(
            name,
            world.now(),
            site.members(),
            island("hq").directory().excerptOf(name),
            List.of(key),
            site.blueprint.zones(),
            List.of(),
            site.secret,
            Tickets.DEFAULT_LIMIT_PER_ADDRESS),
        List.of());
    site.machines().getFirst().start();
    world.run(10 * SECOND);
  }

  private void add(String island, String apex, boolean local) {
    Name name = Name.of(apex);
    byte[] copy = CopyCodec.encode(zone(apex)).next();
    order(island, new OwnZoneCommand.Part(name, 1, 0, copy, true, false, local));
    order(island, new OwnZoneCommand.Install(name, 1, 1, World.DAY, false, null, local));
  }

  private Party entry(String name, String... suffixes) {
    Party old = requireNonNull(island("hq").directory().federation().party(name));
    List<Name> names = Stream.of(suffixes).map(Name::of).toList();
    return new Party(name, old.number(), old.kind(), names, old.keys(), old.authority());
  }

  private void give(Party... entries) {
    Federation file = new Federation(List.of(entries), List.of());
    order("hq", new DirectoryCommand.Introduce(file, false, false));
  }

  private Path backUp(String island) {
    try (var pinned = world.await(machine(island).gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private void neverDenies(String name) {
    watch(name);
    resolves(name);
  }

  /** Looks the name up for a while, and takes no ticket. */
  private void watch(String name) {
    watch("asker", name);
  }

  private void watch(String island, String name) {
    for (int i = 0; i < 2000; i++) {
      assertThat(status(island, name)).as("after %d ms", i * 10).isIn(Status.MISS, Status.OK);
      world.run(10);
    }
  }

  private void resolves(String name) {
    assertThat(outcome(name)).isEqualTo(Status.OK);
    world.run(SECOND);
  }

  /** Takes a ticket, and gives the name's status as soon as either that or the miss ends. */
  private Status outcome(String name) {
    if (status(name) == Status.MISS) {
      var desk = machine("asker").gateway().desk();
      world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), Name.of(name), Type.TXT, false));
      world.runUntil(() -> island("asker").tickets().open() > 0, 5 * SECOND);
      world.runUntil(
          () -> status(name) != Status.MISS || island("asker").tickets().open() == 0, 5 * MINUTE);
    }
    return status(name);
  }

  private Status status(String name) {
    return status("asker", name);
  }

  private Status status(String island, String name) {
    Question question = new Question(Name.of(name), Type.TXT, false);
    return Hosts.lookUp(machine(island), island(island).state().view().zones(), question).status();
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
