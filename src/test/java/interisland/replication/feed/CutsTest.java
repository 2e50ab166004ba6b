package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.KnownLimit;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.federation.Excerpt;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.lookup.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An island denies a name only if it knows that no zone lies between. */
class CutsTest {
  private static final String EARTH = "earth.";
  private static final String FARM = "farm.earth.";
  private static final String WWW = "www.farm.earth.";
  private static final List<String> NAMES = List.of(FARM, WWW);

  private final Archipelago sea = new Archipelago("earth-luna", "earth-hub", "hub-mars");
  private final Set<String> cutOff = new HashSet<>();
  private final Asker earth;
  private final Asker luna;
  private final Asker hub;
  private final Asker mars;

  CutsTest() {
    sea.federation = sea.giving(".", "earth");
    sea.network.open = (from, to) -> !cutOff.contains(from) && !cutOff.contains(to);
    earth = new Asker(sea, "earth");
    luna = new Asker(sea, "luna");
    hub = new Asker(sea, "hub");
    mars = new Asker(sea, "mars");
  }

  /** Asks for a name, which may only miss until it gets this status and its ticket is answered. */
  private void expect(Asker asker, String name, Answer.Status status) {
    asker.ask(name);
    sea.scheduler.runUntil(() -> asker.status(name) != Answer.Status.MISS, 300_000);
    assertThat(asker.status(name)).as(name).isEqualTo(status);
    sea.run(2000);
    assertThat(asker.tickets.open()).isZero();
  }

  private void neverDenies(Asker asker, String name, long millis) {
    Set<Answer.Status> right = Set.of(Answer.Status.OK, Answer.Status.MISS);
    sea.scheduler.runUntil(() -> !right.contains(asker.status(name)), millis);
    assertThat(asker.status(name)).as(name).isIn(right);
  }

  private void holdEarthWhole(Asker asker) {
    asker.island.order(new FeedCommand.Subscribe(Archipelago.patterns(EARTH)));
    sea.awaitEqual(EARTH, earth.island, asker.island);
  }

  private void cutHubOffBehindABacklog() {
    cutOff.add("hub");
    sea.network.bytesPerSecond = 20_000;
    earth.island.edit(EARTH, 100, 10, 250);
  }

  @Test
  void aReplicaBehindFoldedSeamsAnswersWhatItHasAndDeniesNothing() {
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    for (int i = 0; i < 40; i++) {
      String apex = "z" + i + ".earth.";
      earth.add(apex, List.of(apex));
      earth.merge(EARTH, apex, List.of(apex));
    }
    cutOff.clear();
    sea.run(3000);
    hub.island.restart();

    assertThat(hub.status("host1.earth.")).isEqualTo(Answer.Status.OK);
    assertThat(hub.ask("absent.earth.")).isEqualTo(Answer.Status.MISS);
    assertThat(hub.ask("z39.earth.")).isEqualTo(Answer.Status.MISS);
    expect(hub, "z0.earth.", Answer.Status.OK);
    expect(hub, "absent.earth.", Answer.Status.NXDOMAIN);
  }

  @Test
  void aSeamLosesItsNameOnceThatIsHidden() {
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.add(FARM, NAMES);
    earth.merge(EARTH, FARM, NAMES);
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();
    sea.run(3000);

    assertThat(hub.island.zone(FARM)).isNull();
    expect(hub, WWW, Answer.Status.OK);
  }

  @Test
  void aZoneThatOnlyRepliesToldOfEndsWithAList() {
    earth.add(FARM, NAMES);
    earth.merge(EARTH, FARM, List.of());
    expect(mars, FARM, Answer.Status.NXDOMAIN);
    holdEarthWhole(mars);
    cutOff.add("hub");
    earth.add(FARM, NAMES);
    mars.island.replica.entry(() -> mars.partials.want(Name.of(WWW), Type.A, true));
    sea.run(3000);
    assertThat(mars.status(WWW)).isEqualTo(Answer.Status.OK);

    earth.merge(EARTH, FARM, NAMES);
    neverDenies(mars, WWW, 10_000);
    cutOff.clear();
    expect(mars, WWW, Answer.Status.OK);
  }

  @Test
  void aListDoesNotDropAZoneThatALaterReplyToldOf() {
    earth.add(FARM, NAMES);
    holdEarthWhole(mars);
    expect(mars, WWW, Answer.Status.OK);
    sea.network.open = (from, to) -> !(from.equals("hub") && to.equals("mars"));
    earth.merge(EARTH, FARM, List.of());
    sea.run(3000);
    sea.network.open = (from, to) -> !from.equals("hub") && !to.equals("hub");
    String name = "new." + FARM;
    earth.add(FARM, List.of(name));
    expect(mars, name, Answer.Status.OK);

    sea.network.open = (from, to) -> !from.equals("earth");
    neverDenies(mars, name, 10_000);
  }

  @Test
  void aPrivateNameMissesUntilTheRootsListHasComeAndIsNotAskedFor() {
    cutOff.add("mars");
    earth.add("corp.internal.", List.of("www.corp.internal."));
    assertThat(mars.ask("printer.local.")).isEqualTo(Answer.Status.MISS);
    assertThat(mars.status("www.corp.internal.")).isEqualTo(Answer.Status.MISS);
    assertThat(mars.status("app.localhost.")).isEqualTo(Answer.Status.OK);
    sea.run(3000);
    cutOff.clear();

    expect(mars, "printer.local.", Answer.Status.NXDOMAIN);
    assertThat(mars.partials.requestsSent()).isZero();
    expect(mars, "www.corp.internal.", Answer.Status.OK);
  }

  @Test
  void aMovingSuffixKeepsTheZonesBelowBuiltInAndLocalOnes() {
    List<String> zones = List.of("corp.internal.", "shop.office.corp.");
    zones.forEach(apex -> earth.add(apex, List.of(apex)));
    mars.addLocal("office.corp.", List.of("www.office.corp.", "*.any.office.corp."));
    sea.run(3000);
    zones.forEach(apex -> expect(mars, apex, Answer.Status.OK));
    cutOff.add("luna");
    sea.offer(".", "luna");

    zones.forEach(apex -> neverDenies(mars, apex, 5000));
    assertThat(List.of("www.office.corp.", "x.any.office.corp.", "localhost."))
        .allMatch(name -> mars.status(name) == Answer.Status.OK);
    assertThat(mars.ask("absent.office.corp.")).isEqualTo(Answer.Status.MISS);
    cutOff.clear();
    zones.forEach(apex -> luna.add(apex, List.of(apex)));
    zones.forEach(apex -> expect(mars, apex, Answer.Status.OK));
  }

  @Test
  void aClosedRootKeepsThePrivateZonesBelowIt() {
    earth.add("corp.internal.", List.of("corp.internal."));
    sea.run(3000);
    expect(mars, "corp.internal.", Answer.Status.OK);
    earth.island.replica.entry(() -> earth.island.suffixes.arrived(Name.ROOT, true));
    neverDenies(mars, "corp.internal.", 5000);
    assertThat(mars.ask("printer.local.")).isEqualTo(Answer.Status.MISS);

    earth.island.order(new FeedCommand.Open(List.of(Name.ROOT)));
    expect(mars, "corp.internal.", Answer.Status.OK);
  }

  @Test
  void mergedNamesMissWhileTheZoneThatTookThemMoves() {
    sea.offer(FARM, "luna");
    sea.run(5000);
    luna.add(FARM, NAMES);
    sea.offer(FARM, "nobody");
    sea.run(5000);
    earth.update(EARTH, List.of(), NAMES);
    earth.island.order(new FeedCommand.GiveUp(Name.of(FARM)));
    luna.island.replica.entry(() -> luna.island.remove(Name.of(FARM)));
    expect(mars, FARM, Answer.Status.OK);

    sea.offer(EARTH, "luna");
    neverDenies(luna, WWW, 5000);
    mars.ask(WWW);
    neverDenies(mars, WWW, 5000);
    assertThat(mars.tickets.open()).isOne();
    luna.add(EARTH, NAMES);
    expect(mars, WWW, Answer.Status.OK);
  }

  @Test
  void theFirstNameThatIsMergedIntoTheRootIsListedAtOnce() {
    earth.island.replica.entry(() -> earth.island.remove(Name.of(EARTH)));
    earth.add(".", List.of("www.example."));
    expect(mars, "www.example.", Answer.Status.OK);
    earth.update(".", List.of(), List.of("www.earth."));
    sea.run(3000);
    expect(mars, "www.earth.", Answer.Status.OK);
  }

  @Test
  void norIsItRefusedWhileThatListIsOnItsWay() {
    earth.island.replica.entry(() -> earth.island.remove(Name.of(EARTH)));
    earth.add(".", List.of("www.example."));
    expect(mars, "www.example.", Answer.Status.OK);
    expect(mars, "absent.earth.", Answer.Status.REFUSED);
    cutOff.add("hub");

    earth.update(".", List.of(), List.of("www.earth."));

    expect(mars, "www.earth.", Answer.Status.OK);
  }

  @ParameterizedTest
  @CsvSource({
    "in-addr.arpa., 0.0.10.in-addr.arpa.",
    "ip6.arpa., 1.2.d.f.ip6.arpa.",
    "arpa., lab.home.arpa.",
    "., corp.internal.",
    "., corp.local."
  })
  void aPrivateNameThatACatchAllHasIsFetchedAndNoOther(String apex, String parent) {
    earth.add(apex, List.of("1." + parent));
    expect(mars, "host1.earth.", Answer.Status.OK);
    earth.update(apex, List.of(), List.of("2." + parent, "*.4." + parent));
    sea.run(3000);
    mars.island.restart();

    assertThat(mars.status("3." + parent)).isEqualTo(Answer.Status.NXDOMAIN);
    for (String label : List.of("1.", "2.", "7.4.")) {
      expect(mars, label + parent, Answer.Status.OK);
    }
    expect(mars, parent, Answer.Status.NODATA);

    earth.update(apex, List.of("2." + parent, "*.4." + parent), List.of());
    sea.run(3000);
    assertThat(mars.status("2." + parent)).isEqualTo(Answer.Status.NXDOMAIN);
    assertThat(mars.status("8.4." + parent)).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void aWildcardBelowALoopbackNameIsListedAsItself() {
    earth.add("in-addr.arpa.", List.of("*.1.0.0.127.in-addr.arpa."));
    expect(mars, "*.1.0.0.127.in-addr.arpa.", Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "*.168.192.in-addr.arpa. 60 IN PTR any.earth.",
        "*.1.168.192.in-addr.arpa. 60 IN PTR any.earth.",
        "1.168.192.in-addr.arpa. 60 IN TXT office",
        "1.168.192.in-addr.arpa. 60 IN NS ns.earth."
      })
  void noAbsentPrivateNameIsAskedForOnceTheRecordAboveItIsDeleted(String record) {
    String kept = "1.1.168.192.in-addr.arpa.";
    String absent = "7.1.168.192.in-addr.arpa.";
    earth.add(".", List.of(kept));
    earth.island.change(".", List.of(), record);
    expect(mars, "host1.earth.", Answer.Status.OK);
    assertThat(mars.status(absent)).isEqualTo(Answer.Status.MISS);

    earth.island.restart();
    earth.island.change(".", List.of(record));
    sea.run(3000);
    assertThat(mars.status(absent)).isEqualTo(Answer.Status.NXDOMAIN);
    expect(mars, kept, Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 3000})
  void everyPrivateNameStaysListedWhileTheyComeAndGo(int most) {
    Random random = new Random(most);
    String wildcard = "*.10.in-addr.arpa.";
    List<String> names = new ArrayList<>();
    earth.add(".", List.of(wildcard));
    expect(mars, "host1.earth.", Answer.Status.OK);
    for (int round = 0; round < 20; round++) {
      List<String> gone = List.copyOf(names.subList(0, round < 10 ? 0 : names.size() / 2));
      List<String> come =
          IntStream.range(round * most / 10, round < 10 ? (round + 1) * most / 10 : 0)
              .mapToObj(i -> "%d.%d.%d.10.in-addr.arpa.".formatted(i, random.nextInt(9), i % 4))
              .toList();
      earth.update(
          ".",
          round == 10 ? Stream.concat(gone.stream(), Stream.of(wildcard)).toList() : gone,
          come);
      names.removeAll(gone);
      names.addAll(come);
      sea.run(3000);
      assertThat(names).map(mars::status).containsOnly(Answer.Status.MISS);
      assertThat(mars.island.zones().claim(Name.ROOT).privateNames()).hasSizeLessThanOrEqualTo(64);
    }
    assertThat(mars.status("1.1.9.10.in-addr.arpa.")).isEqualTo(Answer.Status.NXDOMAIN);
    assertThat(mars.island.zones().claim(Name.ROOT).privateNames())
        .hasSizeLessThanOrEqualTo(names.size());
  }

  @Test
  void manyPrivateNamesAreListedByTheirParent() {
    earth.add(".", List.of("localhost."));
    earth.island.change(".", List.of(), "168.192.in-addr.arpa. 60 IN NS blackhole.example.");
    expect(mars, "host1.earth.", Answer.Status.OK);
    earth.update(
        ".",
        List.of(),
        IntStream.range(0, 200).mapToObj(i -> i + ".0.0.10.in-addr.arpa.").toList());
    sea.run(3000);

    assertThat(mars.island.zones().claim(Name.ROOT).privateNames())
        .containsExactly(Name.of("0.0.10.in-addr.arpa."));
    assertThat(mars.status("1.1.0.10.in-addr.arpa.")).isEqualTo(Answer.Status.NXDOMAIN);
    expect(mars, "199.0.0.10.in-addr.arpa.", Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalZoneThatIsAddedDuringAMoveOrClosureGuessesNothing(boolean moves) {
    String shop = "shop.office.corp.";
    earth.add(shop, List.of(shop));
    expect(mars, shop, Answer.Status.OK);
    if (moves) {
      cutOff.add("luna");
      sea.offer(".", "luna");
    } else {
      earth.island.replica.entry(() -> earth.island.suffixes.close(Name.ROOT));
    }
    sea.run(5000);
    mars.addLocal("office.corp.", List.of("*.office.corp.", "own.office.corp."));
    assertThat(mars.status(shop)).isEqualTo(Answer.Status.MISS);
    mars.island.restart();

    assertThat(mars.ask(shop)).isEqualTo(Answer.Status.MISS);
    assertThat(mars.ask("any.office.corp.")).isEqualTo(Answer.Status.MISS);
    assertThat(mars.status("own.office.corp.")).isEqualTo(Answer.Status.OK);
    cutOff.clear();
    if (moves) {
      luna.add(shop, List.of(shop));
    } else {
      earth.island.order(new FeedCommand.Open(List.of(Name.ROOT)));
    }
    expect(mars, shop, Answer.Status.OK);
    expect(mars, "any.office.corp.", Answer.Status.OK);
  }

  @Test
  void aGiversLocalWildcardDoesNotAnswerForTheZoneThatItGaveAway() {
    String shop = "shop.office.corp.";
    earth.add(shop, List.of(shop));
    earth.addLocal("office.corp.", List.of("*.office.corp."));
    cutOff.add("luna");
    sea.offer(".", "luna");
    sea.run(5000);

    earth.island.replica.entry(() -> earth.island.remove(Name.of(shop)));

    assertThat(earth.status(shop)).isEqualTo(Answer.Status.MISS);
    assertThat(earth.status("any.office.corp.")).isEqualTo(Answer.Status.OK);
  }

  @Test
  @KnownLimit("removed-before-the-move")
  void aZoneThatIsRemovedBeforeItsHolderHearsTheOfferIsNotDenied() {
    luna.add("farm.luna.", List.of("www.farm.luna."));
    expect(mars, "www.farm.luna.", Answer.Status.OK);
    sea.couriers.holdUp("luna");
    sea.offer("luna.", "hub");

    luna.island.replica.entry(() -> luna.island.remove(Name.of("farm.luna.")));
    sea.run(70_000);

    assertThat(luna.status("www.farm.luna."))
        .as("removed-before-the-move")
        .isEqualTo(Answer.Status.MISS);
  }

  @Test
  void aSiteAnswersUnderASuffixThatCameBackFromOneThatItNeverKnew() {
    var fleet = new Archipelago("earth-luna", "earth-mars");
    var headquarters = new Asker(fleet, "earth");
    var other = new Asker(fleet, "luna");
    fleet.couriers.holdUp("mars");
    fleet.federation = fleet.federation.withExcerpt(new Excerpt("mars", List.of(Name.of(EARTH))));
    var site = new Asker(fleet, "mars", EARTH);
    fleet.offer(FARM, "luna");
    fleet.run(5000);
    assertThat(site.status(WWW)).isEqualTo(Answer.Status.MISS);

    other.add(FARM, NAMES);
    fleet.offer(FARM, "nobody");
    fleet.run(5000);
    assertThat(site.status(WWW)).isEqualTo(Answer.Status.MISS);
    headquarters.update(EARTH, List.of(), NAMES);
    headquarters.island.order(new FeedCommand.GiveUp(Name.of(FARM)));
    fleet.run(5000);

    assertThat(site.status(WWW)).isEqualTo(Answer.Status.OK);
  }

  @Test
  void aRefillAtAHubKeepsTheZoneThatItHoldsForAnAbsentIsland() {
    holdEarthWhole(mars);
    sea.run(70_000);
    cutOff.add("mars");
    earth.island.edit(EARTH, 5, 1, 4);
    sea.run(70_000);
    hub.island.order(new FeedCommand.Refill(Name.of(EARTH)));
    sea.run(70_000);

    cutOff.clear();
    sea.scheduler.runUntil(() -> hub.status("host1.earth.") != Answer.Status.OK, 300_000);

    assertThat(hub.status("host1.earth.")).isEqualTo(Answer.Status.OK);
    sea.awaitEqual(EARTH, earth.island, mars.island);
  }

  @Test
  @KnownBug("ticket-waits-for-the-audit")
  void aTicketIsAnsweredOnceItsOwnAliasPointsAtAHeldName() {
    expect(mars, "host1.earth.", Answer.Status.OK);
    cutOff.add("mars");
    for (int i = 0; i < 5000; i++) {
      mars.ask("n" + i + ".earth.");
      sea.run(i % 50 == 0 ? 10 : 0);
    }
    String alias = "alias.mars. 60 IN CNAME host2.earth.";
    mars.island.change("mars.", List.of(), alias);
    mars.ask("alias.mars.");
    sea.run(1000);
    assertThat(mars.tickets.open()).isEqualTo(5001);

    mars.island.change("mars.", List.of(alias), "alias.mars. 60 IN CNAME host1.earth.");
    sea.run(5000);

    assertThat(mars.tickets.open()).as("ticket-waits-for-the-audit").isEqualTo(5000);
  }

  @Test
  void aSuffixThatLeavesALivingIslandWithoutADeedIsAwaited() {
    sea.replan(sea.giving(FARM, "luna"));
    luna.add(FARM, NAMES);
    sea.replan(sea.giving(FARM, "earth"));

    neverDenies(earth, WWW, 5000);
    assertThat(earth.island.feeds.isAwaited(Name.of(FARM))).isTrue();
  }

  @Test
  void aLocalWildcardDoesNotAnswerForAnUnheardZoneBelow() {
    cutOff.add("mars");
    earth.add(FARM, NAMES);
    mars.addLocal(EARTH, List.of("*.earth."));
    assertThat(mars.status(WWW))
        .as("wildcard-answers-for-unknown-zone")
        .isEqualTo(Answer.Status.MISS);
  }

  @Test
  void itsTicketsAreAnsweredOnceTheListHasCome() {
    cutOff.add("mars");
    mars.addLocal(EARTH, List.of("*.earth.", "own.earth."));
    assertThat(mars.status("own.earth.")).isEqualTo(Answer.Status.OK);
    assertThat(mars.ask("any.earth.")).isEqualTo(Answer.Status.MISS);
    sea.run(3000);

    cutOff.clear();

    expect(mars, "any.earth.", Answer.Status.OK);
    assertThat(mars.partials.requestsSent()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalWildcardDoesNotAnswerForAZoneThatMovesOrIsClosed(boolean moves) {
    String shop = "shop.office.corp.";
    earth.add(shop, List.of(shop));
    mars.addLocal("office.corp.", List.of("*.office.corp."));
    sea.run(3000);

    if (moves) {
      cutOff.add("luna");
      sea.offer(".", "luna");
    } else {
      earth.island.replica.entry(() -> earth.island.suffixes.close(Name.ROOT));
    }
    sea.run(5000);
    mars.island.restart();

    assertThat(mars.ask(shop)).isEqualTo(Answer.Status.MISS);
    assertThat(mars.status("any.office.corp.")).isEqualTo(Answer.Status.OK);
    cutOff.clear();
    if (moves) {
      luna.add(shop, List.of(shop));
    } else {
      earth.island.order(new FeedCommand.Open(List.of(Name.ROOT)));
    }
    expect(mars, shop, Answer.Status.OK);
    expect(mars, "absent." + shop, Answer.Status.NXDOMAIN);
  }

  @Test
  void aNameThatIsMergedByHidingIsNotDeniedAndItsZoneIsNotNamed() {
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.add(FARM, NAMES);
    earth.update(EARTH, List.of(), NAMES);
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();
    sea.run(3000);

    assertThat(hub.island.zone(FARM)).isNull();
    expect(hub, WWW, Answer.Status.OK);
  }

  @Test
  void norDoesTheWildcardOfAReplicaBehindThatSeamAnswerIt() {
    earth.update(EARTH, List.of(), List.of("*.earth."));
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.add(FARM, NAMES);
    earth.update(EARTH, List.of(), NAMES);
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();
    sea.run(3000);

    assertThat(hub.status(WWW)).isEqualTo(Answer.Status.MISS);
    expect(hub, WWW, Answer.Status.OK);
  }

  @Test
  void aHideThatMergesNothingStopsNoWildcardOrDenial() {
    earth.update(EARTH, List.of(), List.of("*.apps.earth."));
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.add(FARM, NAMES);
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();
    sea.run(3000);

    assertThat(hub.island.zone(FARM)).isNull();
    assertThat(hub.island.shows(EARTH, earth.island.zone(EARTH).head())).isFalse();
    assertThat(hub.status("wiki.apps.earth.")).isEqualTo(Answer.Status.OK);
    assertThat(hub.status("absent.earth.")).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @ParameterizedTest
  @ValueSource(strings = {FARM, "*.earth."})
  void norDoesOneUnderAWildcardThatTheReplicaHas(String pattern) {
    earth.update(EARTH, List.of(), List.of("*.earth.", "mail.earth."));
    earth.add(FARM, NAMES);
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(pattern)));
    cutOff.clear();
    sea.run(3000);

    assertThat(hub.island.shows(EARTH, earth.island.zone(EARTH).head())).isFalse();
    assertThat(hub.status("wiki.earth.")).isEqualTo(Answer.Status.OK);
    assertThat(hub.status("absent.mail.earth.")).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void aNameThatANewWildcardTakesOverByHidingIsNotDenied() {
    holdEarthWhole(hub);
    cutHubOffBehindABacklog();
    earth.add(FARM, NAMES);
    earth.update(EARTH, List.of(), List.of("*.earth."));
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();
    sea.run(3000);

    expect(hub, WWW, Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartialReplicaThatIsBehindAHideDeniesNothingOnlyIfAWildcardTookTheNames(boolean wildcard) {
    String held = "mail.earth.";
    String absent = "no.mail.earth.";
    earth.add(FARM, NAMES);
    earth.update(EARTH, List.of(), List.of(held));
    List<String> backlog = IntStream.range(0, 2000).mapToObj(n -> "n" + n + "." + held).toList();
    backlog.forEach(hub::ask);
    sea.run(10_000);
    expect(hub, held, Answer.Status.OK);
    expect(hub, absent, Answer.Status.NXDOMAIN);
    cutOff.add("hub");
    sea.network.bytesPerSecond = 1000;
    earth.update(EARTH, List.of(), backlog);
    sea.run(1000);
    earth.update(EARTH, List.of(), List.of(wildcard ? "*.earth." : "other.earth."));
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    cutOff.clear();

    boolean missed =
        sea.scheduler.runUntil(() -> hub.status(absent) == Answer.Status.MISS, 120_000);
    assertThat(missed).isEqualTo(wildcard);
    assertThat(hub.status(held)).isEqualTo(Answer.Status.OK);
    expect(hub, absent, Answer.Status.NXDOMAIN);
  }

  @Test
  void aNewSuffixAboveALocalZoneLeavesItsWildcardWorking() {
    var rootless = new Archipelago("earth-luna", "earth-mars");
    rootless.network.open = (from, to) -> !from.equals("luna") && !to.equals("luna");
    var _ = rootless.found("earth");
    var holder = new Asker(rootless, "luna");
    var site = new Asker(rootless, "mars");
    site.addLocal("apps.corp.", List.of("*.any.apps.corp."));
    rootless.offer("corp.", "luna");
    rootless.run(5000);
    site.island.restart();

    assertThat(site.status("absent.apps.corp.")).isEqualTo(Answer.Status.MISS);
    assertThat(site.status("wiki.any.apps.corp.")).isEqualTo(Answer.Status.OK);

    holder.add("shop.any.apps.corp.", List.of());
    rootless.network.open = (_, _) -> true;
    rootless.run(70_000);
    assertThat(site.status("www.shop.any.apps.corp.")).isEqualTo(Answer.Status.MISS);
  }

  @Test
  void aHeldDenialComesBackUnaskedAfterAHide() {
    earth.add(FARM, NAMES);
    expect(mars, "absent.earth.", Answer.Status.NXDOMAIN);
    earth.island.edit(EARTH);
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    sea.run(130_000);

    assertThat(mars.status("absent.earth.")).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void aNameAboveAZoneOrASuffixExistsWhereThatIsKnown() {
    holdEarthWhole(hub);
    earth.add("lab.north.earth.", List.of());
    sea.offer("lab.south.earth.", "luna");
    sea.run(5000);
    hub.island.restart();
    for (Asker asker : List.of(earth, hub, mars)) {
      expect(asker, "north.earth.", Answer.Status.NODATA);
      expect(asker, "south.earth.", Answer.Status.NODATA);
      expect(asker, "x.north.earth.", Answer.Status.NXDOMAIN);
    }

    earth.island.order(new FeedCommand.Hide(Archipelago.patterns("lab.north.earth.")));
    sea.run(5000);
    expect(hub, "north.earth.", Answer.Status.NXDOMAIN);
    expect(mars, "north.earth.", Answer.Status.NXDOMAIN);
    expect(earth, "north.earth.", Answer.Status.NODATA);
  }

  @Test
  void aRemovedZoneGoesThoughItsLastReplyWasDatedAhead() {
    earth.add(FARM, NAMES);
    earth.island.clockErrorMs = 86_400_000;
    expect(mars, WWW, Answer.Status.OK);
    cutOff.add("hub");
    earth.merge(EARTH, FARM, NAMES);
    sea.run(3000);
    earth.island.clockErrorMs = 0;
    sea.run(3000);
    earth.island.order(new FeedCommand.Heartbeat());
    cutOff.clear();

    expect(mars, WWW, Answer.Status.OK);
  }

  /** Has Mars hold many names that one wildcard answers. */
  private void holdUnderWildcard(String apex, int names) {
    earth.update(apex, List.of(), List.of("*.any." + apex));
    mars.island.replica.entry(
        () ->
            IntStream.range(0, names)
                .forEach(
                    i -> mars.partials.want(Name.of("n" + i + ".any." + apex), Type.A, false)));
    sea.run(20_000);
    sea.network.bytesPerSecond = 8000;
  }

  @Test
  void anApexBelowACoveredZoneWaitsForItsOwnZone() {
    earth.add(FARM, NAMES);
    mars.addLocal(EARTH, List.of());
    mars.island.replica.entry(() -> mars.island.feeds.follow("earth"));
    sea.run(3000);
    expect(mars, WWW, Answer.Status.OK);
    holdUnderWildcard(FARM, 3000);
    earth.update(FARM, List.of("*.any." + FARM), List.of());
    mars.ask(FARM);
    sea.run(200);

    assertThat(sea.scheduler.runUntil(() -> mars.tickets.open() == 0, 300_000)).isTrue();
    assertThat(mars.status(FARM)).isEqualTo(Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {FARM, WWW})
  void aSweepDoesNotDenyANameThatWasSplitOff(String name) {
    earth.update(EARTH, List.of(), NAMES);
    expect(mars, name, Answer.Status.OK);
    holdUnderWildcard(EARTH, 3000);
    sea.network.lost = message -> message.channel() == Transport.Channel.DELTA;
    cutOff.add("mars");
    earth.update(EARTH, List.of("*.any.earth."), List.of());
    earth.split(EARTH, FARM, NAMES);
    earth.island.order(new PartialCommand.BeginSweep("mars", Name.of(EARTH)));
    cutOff.clear();

    neverDenies(mars, name, 60_000);
    assertThat(mars.status(name)).isEqualTo(Answer.Status.OK);
  }
}
