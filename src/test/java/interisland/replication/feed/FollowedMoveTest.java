package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.external.xfr.DnsClient;
import interisland.external.xfr.Refresher;
import interisland.external.xfr.ScriptedDialer;
import interisland.external.xfr.Server;
import interisland.external.xfr.Source;
import interisland.external.xfr.Upstream;
import interisland.external.xfr.UpstreamCommand;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.Zone;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

/** The zone depot.earth. follows a primary, at Earth and then at Luna. Mars holds it whole. */
class FollowedMoveTest {
  private static final String DEPOT = "depot.earth.";
  private static final Name APEX = Name.of(DEPOT);
  private static final long SETTLE_MS = 130_000;

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth", DEPOT);
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars", "earth.", DEPOT);

  /** The primary's hosts at each serial, from 1 on. */
  private final List<List<Rr>> versions = new ArrayList<>();

  private boolean keepsJournal = true;
  private boolean breaksOff;
  private boolean mended;
  private boolean hangs;

  @BeforeEach
  void connect() {
    for (Island island : List.of(earth, luna)) {
      var state = island.replica.state;
      Upstream upstream =
          state.add(
              new Upstream(
                  state,
                  island.ledger,
                  island.directory::federation,
                  island.suffixes,
                  island.feeds.followedPlaces(),
                  island.feeds::infoChanged));
      ScriptedDialer dialer = new ScriptedDialer();
      dialer.hangs = _ -> hangs;
      dialer.script =
          request -> {
            List<Rr> answer = answer(request);
            return List.of(
                ScriptedDialer.reply(
                    request, answer.isEmpty() ? Rcode.REFUSED : Rcode.NOERROR, answer));
          };
      new Refresher(state, upstream).start(new DnsClient(dialer, Clock.systemUTC()));
    }
  }

  private static Rr soa(Name apex, int serial) {
    return RecordText.parse(apex + " 60 IN SOA ns.test. ops.test. " + serial + " 60 10 3600 60");
  }

  private List<Rr> answer(Message request) {
    Name apex = Name.of(request.getQuestion().getName());
    int type = request.getQuestion().getType();
    if (apex.equals(APEX) && versions.isEmpty()) {
      return List.of();
    }
    Rr soa = soa(apex, apex.equals(APEX) ? versions.size() : 1);
    List<Rr> answer = new ArrayList<>(List.of(soa));
    if (type == Type.SOA) {
      return answer;
    }
    if (type == Type.IXFR && keepsJournal) {
      int from = Serials.of(Rr.of(request.getSection(Section.AUTHORITY).getFirst()));
      for (int serial = from; serial < versions.size(); serial++) {
        answer.addAll(onlyIn(serial, serial + 1));
        answer.addAll(onlyIn(serial + 1, serial));
      }
      if (breaksOff && !mended) {
        return answer;
      }
    } else {
      answer.add(RecordText.parse(apex + " 60 IN NS ns.test."));
      answer.addAll(
          apex.equals(APEX)
              ? versions.getLast()
              : List.of(
                  RecordText.parse("version.cat. 0 IN TXT 2"),
                  RecordText.parse("d.zones.cat. 0 IN PTR " + DEPOT)));
    }
    answer.add(soa);
    return answer;
  }

  private List<Rr> onlyIn(int serial, int other) {
    return Stream.concat(
            Stream.of(soa(APEX, serial)),
            versions.get(serial - 1).stream()
                .filter(record -> !versions.get(other - 1).contains(record)))
        .toList();
  }

  private void publish(String... hosts) {
    versions.add(
        Stream.of(hosts)
            .map(host -> RecordText.parse(host + "." + DEPOT + " 60 IN A 10.0.0.1"))
            .toList());
  }

  private void order(Island island, UpstreamCommand command) {
    island.order(command);
    sea.run(SETTLE_MS);
  }

  private void follow(Island island, String zone) {
    Server primary = new Server("192.0.2.1", 53, null);
    order(
        island,
        new UpstreamCommand.Follow(
            new Source(Name.of(zone), primary, Archipelago.BOUND_MS, zone.equals("cat."), null)));
  }

  private void moveTo(String taker) {
    sea.offer(DEPOT, taker);
    sea.run(SETTLE_MS);
  }

  /** Earth follows serials 1 and 2, and signs the zone over. */
  private void handOver(String followed) {
    publish("gate");
    follow(earth, followed);
    publish("gate", "old", "back");
    sea.run(SETTLE_MS);
    moveTo("luna");
  }

  private List<Integer> serialsAtMars() {
    return IntStream.rangeClosed(1, versions.size())
        .filter(serial -> mars.ledger.sequenceOf(APEX, serial).isPresent())
        .boxed()
        .toList();
  }

  private Answer.Status gateAt(Island island) {
    return statusAt(island, "gate");
  }

  private Answer.Status statusAt(Island island, String host) {
    return Lookup.answer(island.zones(), Name.of(host + "." + DEPOT), Type.A, sea.now()).status();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSerialsThatThePrimaryGaveDuringTheMoveAreNotSkipped(boolean brokenAtFirst) {
    handOver(DEPOT);
    publish("gate", "brief");
    publish("gate", "back");
    publish("gate", "back", "new");
    breaksOff = brokenAtFirst;
    follow(luna, DEPOT);
    breaksOff = false;
    sea.run(SETTLE_MS);

    sea.awaitEqual(DEPOT, luna, mars);
    assertThat(serialsAtMars()).containsExactly(1, 2, 3, 4, 5);
    assertThat(mars.ageMs(DEPOT)).isLessThan(Archipelago.BOUND_MS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAreTheyAtARestoredIslandWhoseHostsSeeOnlyTheNewest(boolean stallsHalfWay) {
    luna.replica.entry(luna.suffixes::pause);
    luna.order(Resume.ALL);
    assertThat(luna.suffixes.wasRestored()).isTrue();
    handOver(DEPOT);
    publish("gate", "brief");
    publish("gate", "back");
    publish("gate", "back", "new");
    luna.order(new FeedCommand.Open(List.of(APEX)));
    luna.watch(
        zones -> {
          Zone zone = zones.get(APEX);
          if (zone != null && gateAt(luna) == Answer.Status.OK) {
            assertThat(Serials.of(zone.soa())).isEqualTo(5);
          }
          breaksOff |= stallsHalfWay && zone != null && Serials.of(zone.soa()) == 2;
        });
    follow(luna, DEPOT);
    assertThat(gateAt(luna)).isEqualTo(stallsHalfWay ? Answer.Status.MISS : Answer.Status.OK);
    luna.restart();
    mended = true;
    sea.run(SETTLE_MS);

    sea.awaitEqual(DEPOT, luna, mars);
    assertThat(serialsAtMars()).containsExactly(1, 2, 3, 4, 5);
    assertThat(List.of(luna, mars)).map(this::gateAt).containsOnly(Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"no journal", "another history", "order"})
  void theyAreSkippedIfThePrimaryCannotGiveThem(String reason) {
    handOver(DEPOT);
    switch (reason) {
      case "no journal" -> keepsJournal = false;
      case "another history" -> versions.set(1, List.of());
      default -> breaksOff = true;
    }
    publish("gate", "new");
    follow(luna, DEPOT);
    if (breaksOff) {
      order(luna, new UpstreamCommand.Rewind(Archipelago.patterns(DEPOT)));
    }
    sea.awaitEqual(DEPOT, luna, mars);
    assertThat(serialsAtMars()).containsExactly(3);
    assertThat(luna.alarms()).isEmpty();
  }

  @Test
  @KnownLimit("KW29")
  void aPrimaryThatRepliesWithItsWholeZoneMakesNoSubscriberSkip() {
    publish("gate");
    follow(earth, DEPOT);
    keepsJournal = false;
    publish("gate", "brief");
    publish("gate", "new");
    sea.run(SETTLE_MS);
    keepsJournal = true;
    sea.run(SETTLE_MS);
    assertThat(serialsAtMars()).as("KW29").containsExactly(1, 2, 3);
  }

  @Test
  void otherRecordsAreNotTakenAtTheSerialThatWasHandedOver() {
    handOver(DEPOT);
    versions.set(1, List.of());
    follow(luna, DEPOT);
    assertThat(luna.zone(DEPOT)).isNull();
    assertThat(luna.alarms()).anyMatch(alarm -> alarm.startsWith("primary-behind"));

    publish("gate");
    sea.run(SETTLE_MS);
    sea.awaitEqual(DEPOT, luna, mars);
  }

  @Test
  void norAtOneThatAReplicaHasShownHere() {
    handOver(DEPOT);
    publish("gate", "new");
    follow(luna, DEPOT);
    order(earth, new UpstreamCommand.Unfollow(APEX, true));
    moveTo("nobody");
    earth.order(new FeedCommand.GiveUp(APEX));
    versions.set(2, List.of());
    follow(earth, DEPOT);
    assertThat(earth.zone(DEPOT)).isNull();
  }

  @Test
  void aCatalogsMemberMovesThereAndBackWithNoOrderAtTheOldIsland() {
    handOver("cat.");
    follow(luna, "cat.");
    assertThat(earth.zone(DEPOT).info().origin()).isEqualTo("luna");

    publish("gate", "new");
    sea.run(SETTLE_MS);
    earth.restart();
    moveTo("nobody");
    sea.run(SETTLE_MS);
    assertThat(earth.zone(DEPOT).info().origin()).isEqualTo("earth");
    sea.awaitEqual(DEPOT, earth, mars);
    assertThat(earth.alarms()).isEmpty();
    assertThat(luna.alarms()).singleElement().asString().startsWith("catalog-member-ignored");
  }

  @Test
  void aMemberThatLunaHasInAnotherVersionGoesOnTheOrderThatTheAlarmNames() {
    handOver("cat.");
    keepsJournal = false;
    publish("gate", "new");
    follow(luna, "cat.");
    assertThat(earth.alarms())
        .anyMatch(alarm -> alarm.contains("primary remove depot.earth. --drop"));
    order(earth, new UpstreamCommand.Unfollow(APEX, true));
    sea.awaitEqual(DEPOT, luna, earth, mars);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNamesOfAZoneWhoseFirstCopyFailsMissUntilItComesOrIsGivenUp(boolean comes) {
    follow(earth, DEPOT);
    earth.restart();
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.MISS);
    assertThat(earth.alarms()).singleElement().asString().startsWith("transfer-failed");

    if (comes) {
      publish("gate");
      sea.run(SETTLE_MS);
    } else {
      order(earth, new UpstreamCommand.Unfollow(APEX, false));
    }
    assertThat(List.of(earth, mars))
        .map(this::gateAt)
        .containsOnly(comes ? Answer.Status.OK : Answer.Status.NXDOMAIN);
  }

  @Test
  void theyMissWhileItIsUnderWayToo() {
    hangs = true;
    follow(earth, DEPOT);
    assertThat(earth.alarms()).isEmpty();
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.MISS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theZoneAboveAnswersOnlyWhatItHasThereWheneverItGotThat(boolean later) {
    if (later) {
      follow(earth, DEPOT);
    }
    earth.change("earth.", List.of(), "www.depot.earth. 60 IN A 10.0.0.1");
    assertThat(statusAt(earth, "www")).isEqualTo(Answer.Status.OK);
    if (!later) {
      follow(earth, DEPOT);
    }
    sea.run(SETTLE_MS);
    assertThat(List.of(earth, mars))
        .map(each -> statusAt(each, "www"))
        .containsOnly(Answer.Status.OK);
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.MISS);
  }

  @Test
  void butNotByAWildcardThatItGains() {
    follow(earth, DEPOT);
    earth.change("earth.", List.of(), "*.earth. 60 IN A 10.0.0.1");
    sea.run(5000);
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.MISS);
  }

  @Test
  void aZoneThatWaitsDoesNotDenyANameOfItsPrimary() {
    publish();
    publish("www");
    follow(earth, DEPOT);
    versions.clear();
    publish("gate");
    sea.run(2 * SETTLE_MS);
    assertThat(earth.alarms()).singleElement().asString().startsWith("primary-behind");
    for (Island island : List.of(earth, mars)) {
      assertThat(Stream.of("gate", "www", "other"))
          .map(host -> statusAt(island, host))
          .containsExactly(Answer.Status.MISS, Answer.Status.OK, Answer.Status.NXDOMAIN);
      assertThat(island.ageMs(DEPOT)).isGreaterThan(Archipelago.BOUND_MS);
    }

    publish("gate");
    publish("gate");
    sea.run(2 * SETTLE_MS);
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.OK);
    assertThat(mars.ageMs(DEPOT)).isLessThan(Archipelago.BOUND_MS);
  }

  @Test
  void soDoThoseOfMoreThanAThousand() {
    expectMissAfterFailures(1000);
  }

  @Test
  void andThoseOfMoreThanTenThousand() {
    expectMissAfterFailures(10_000);
  }

  private void expectMissAfterFailures(int others) {
    earth.replica.entry(
        () ->
            IntStream.range(0, others)
                .forEach(i -> earth.feeds.followedPlaces().reserve(Name.of("z" + i + ".earth."))));
    follow(earth, DEPOT);
    assertThat(gateAt(earth)).isEqualTo(Answer.Status.MISS);
  }

  @Test
  void otherIslandsHearNothingOfSuchAZoneIfItIsHidden() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns(DEPOT)));
    follow(earth, DEPOT);
    assertThat(gateAt(earth)).isEqualTo(Answer.Status.MISS);
    assertThat(gateAt(mars)).isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void namesThatAWildcardAboveAnswersMissUntilThen() {
    earth.change("earth.", List.of(), "*.earth. 60 IN A 10.0.0.1");
    follow(earth, DEPOT);
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.MISS);
  }

  @Test
  void noZoneIsAwaitedBelowADname() {
    earth.change("earth.", List.of(), "apps.earth. 60 IN DNAME new.earth.");
    assertThat(earth.feeds.followedPlaces().mayReserve(Name.of("shop.apps.earth."))).isFalse();
  }

  @Test
  void namesThatTheZoneAboveHasAreServedUntilThen() {
    earth.change("earth.", List.of(), "gate.depot.earth. 60 IN A 10.0.0.1");
    follow(earth, DEPOT);
    assertThat(List.of(earth, mars)).map(this::gateAt).containsOnly(Answer.Status.OK);
  }

  @Test
  void theNewIslandsOwnReplicaIsNotTakenForItsFirstCopy() {
    luna.order(new FeedCommand.Subscribe(Archipelago.patterns(DEPOT)));
    handOver(DEPOT);
    publish("gate", "brief");
    publish("gate", "back");
    follow(luna, DEPOT);

    assertThat(serialsAtMars()).containsExactly(1, 2, 3, 4);
  }
}
