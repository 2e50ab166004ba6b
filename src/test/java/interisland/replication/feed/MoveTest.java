package interisland.replication.feed;

import static interisland.ticket.Island.desk;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Refusal;
import interisland.base.store.Keyspace;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.update.Transaction;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.Tickets;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * The zone farm.earth. moves from Earth to Luna, while whoever may update it does. Mars holds it
 * whole from a hub, and Vesta holds one name of it. The zone lists flow throughout, and each island
 * hears the directory's statements at its own time.
 */
class MoveTest {
  private static final String FARM = "farm.earth.";
  private static final Name APEX = Name.of(FARM);
  private static final Name HOST = Name.of("host1." + FARM);
  private static final String[] ALL = {"earth.", "*.earth."};

  /** Earth passes on Luna's feed, though it has a zone of its own at that apex. */
  private static final String[] THROUGH_EARTH = {
    "earth-luna", "earth-hub", "hub-mars", "hub-vesta"
  };

  private static final String[] THROUGH_HUB = {"earth-hub", "luna-hub", "hub-mars", "hub-vesta"};

  enum Step {
    LUNA_HEARS,
    HUB_HEARS,
    MARS_HEARS,
    VESTA_HEARS,
    LUNA_ADDS,
    EARTH_REMOVES
  }

  /** Luna can add the zone only once it has the deed, which may have to pass the hub. */
  private static Stream<List<Step>> orders(List<Step> done, boolean throughHub) {
    if (done.size() == Step.values().length) {
      return Stream.of(done);
    }
    boolean lunaHolds =
        done.contains(Step.LUNA_HEARS) && (!throughHub || done.contains(Step.HUB_HEARS));
    return Stream.of(Step.values())
        .filter(step -> !done.contains(step) && (step != Step.LUNA_ADDS || lunaHolds))
        .flatMap(
            step -> orders(Stream.concat(done.stream(), Stream.of(step)).toList(), throughHub));
  }

  private static final List<Step> ALL_HEAR =
      List.of(Step.HUB_HEARS, Step.LUNA_HEARS, Step.MARS_HEARS, Step.VESTA_HEARS);

  @Test
  void everyOrderOfTheStepsEndsWithLunasZoneEverywhere() {
    for (String[] links : List.of(THROUGH_EARTH, THROUGH_HUB)) {
      orders(List.of(), List.of(links).contains("luna-hub"))
          .forEach(
              order ->
                  assertThatCode(() -> new Move(links).begin().take(order).finish())
                      .as("%s over %s", order, List.of(links))
                      .doesNotThrowAnyException());
    }
  }

  @Test
  void theOldOriginKeepsItsZoneUnservedUntilItIsRemovedAndLunaListsIt() {
    Move move = new Move(THROUGH_EARTH).begin().take(ALL_HEAR);
    Island earth = move.earth;
    assertThat(move.update(earth, FARM)).hasMessageContaining("has moved to the island luna");
    assertThat(earth.alarms()).singleElement().asString().startsWith("zone-moved luna");
    assertThat(move.luna.alarms()).singleElement().asString().startsWith("zone-awaited");

    move.take(List.of(Step.EARTH_REMOVES));
    earth.restart();
    move.sea.run(3_600_000);
    assertThat(earth.zone(FARM).info().origin()).isEqualTo("earth");
    assertThat(move.sea.islands.values())
        .allMatch(island -> move.answer(island).status() == Answer.Status.MISS);
    move.take(List.of(Step.LUNA_ADDS)).finish();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itDropsItsCopyUnaskedOnlyIfLunaHasThatVeryVersion(boolean same) {
    Move move = new Move(THROUGH_EARTH).begin().take(ALL_HEAR);
    Zone last = move.earth.zone(FARM);
    ZoneBuilder export = new ZoneBuilder(APEX);
    export.add(same ? last.soa() : Serials.with(last.soa(), 1000));
    last.names().forEach(name -> last.at(name).forEach(export::add));
    move.luna.replica.entry(() -> move.luna.install(export.finish()));
    move.sea.run(130_000);

    assertThat(move.earth.zone(FARM).info().origin()).isEqualTo(same ? "luna" : "earth");
    move.take(same ? List.of() : List.of(Step.EARTH_REMOVES)).finish();
  }

  @ParameterizedTest
  @ValueSource(strings = {"host1." + FARM, "absent." + FARM})
  void aSuffixThatIsNoZonesApexIsAwaitedAndItsNamesMiss(String suffix) {
    Move move = new Move(THROUGH_HUB);
    move.sea.offer(suffix, "luna");
    move.sea.run(130_000);

    assertThat(move.luna.alarms()).singleElement().asString().contains("zone-awaited", suffix);
    assertThat(move.sea.islands.values())
        .map(each -> Lookup.answer(each.zones(), Name.of(suffix), Type.A, move.sea.now()).status())
        .containsOnly(Answer.Status.MISS);

    move.luna.replica.entry(() -> move.luna.create(suffix, 1, 1));
    move.sea.awaitEqual(suffix, move.luna, move.earth, move.mars);
    move.sea.run(2000);
    assertThat(move.sea.islands.values()).allMatch(each -> each.alarms().isEmpty());
  }

  @Test
  void ifThatSuffixComesBackItsNamesAreInTheirOldZoneAgain() {
    Move move = new Move(THROUGH_HUB);
    move.sea.offer(HOST.toString(), "luna");
    move.sea.run(130_000);
    move.sea.offer(HOST.toString(), "nobody");
    move.sea.run(130_000);

    assertThat(move.answer(move.mars).status()).isEqualTo(Answer.Status.OK);
    move.settleOn(move.earth, move.luna);
  }

  @Test
  void theDeedNamesTheLastVersion() {
    Move move = new Move(THROUGH_HUB);
    byte[] earlier = move.earth.zone(FARM).head().digest();
    move.goOn();
    move.begin().take(ALL_HEAR).luna.restart();
    Feeds luna = move.luna.feeds;

    assertThat(luna.isPromised(APEX, move.earth.zone(FARM).head().digest(), false)).isTrue();
    assertThatThrownBy(() -> luna.isPromised(APEX, earlier, false)).hasMessageContaining("--force");
    assertThat(luna.isPromised(APEX, earlier, true)).isFalse();
  }

  /** A gateway that has started again works out the same from the zones alone. */
  @Test
  void aRemovedZoneIsNotCededThoughItsHeirsReplicaCameInTheSameEntry() {
    Move move = new Move(THROUGH_EARTH).begin().take(ALL_HEAR).take(List.of(Step.LUNA_ADDS));
    move.sea.run(70_000);
    Island earth = move.earth;
    Zone heirs = move.luna.zone(FARM);

    earth.replica.entry(
        () -> {
          earth.remove(APEX);
          // As a heartbeat of Luna's does.
          earth.replica.state.zones().installPartial(APEX, heirs.info(), heirs.head());
        });

    assertThat(earth.order(new FeedCommand.Release(APEX))).isFalse();
    move.finish();
  }

  /** Each may have shown Luna's zone, in the time that it has forgotten. */
  @Test
  void aRestoredReplicaThatHasNotHeardOfTheMoveDoesNotShowEarthsCopy() {
    Move move = new Move(THROUGH_EARTH).begin().take(List.of(Step.LUNA_HEARS, Step.LUNA_ADDS));
    move.mars.restore();
    move.restoreVesta();
    move.earth.restart();
    move.sea.run(200_000);

    assertThat(move.mars.directory.federation().holder(APEX)).isEqualTo("earth");
    assertThat(move.mars.shows("earth.", move.earth.zone("earth.").head())).isTrue();
    assertThat(move.answer(move.mars).status()).isEqualTo(Answer.Status.MISS);
    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.MISS);
    move.take(ALL_HEAR).take(List.of(Step.EARTH_REMOVES)).finish();
  }

  @Test
  void anIslandThatWaitsForTheZoneIsSentNoMoreHeartbeatsThanUsual() {
    Move move = new Move(THROUGH_HUB).begin();
    move.restoreVesta();
    move.sea.run(200_000);
    move.goOn();
    move.sea.network.sent.clear();
    move.sea.run(600_000);

    assertThat(move.sea.network.sent)
        .filteredOn(message -> message.from().equals("earth") && message.to().equals("vesta"))
        .hasSizeLessThanOrEqualTo(11);
  }

  /** The hub never had a name of the zone, just like an island whose backup had none. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstRequestForAZoneThatHasMovedWaitsForItsRightOrigin(boolean calledOff) {
    Move move = new Move(THROUGH_HUB);
    Island late = move.hub;
    move.mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(ALL)));
    move.luna.order(new FeedCommand.Unsubscribe(Archipelago.patterns(ALL)));
    move.sea.run(200_000);
    Partials names = late.addPartials();
    Tickets tickets = late.replica.state.add(new Tickets(late.replica.state, late.ledger, names));
    tickets.found(new byte[32], 10);
    move.sea.couriers.holdUp("luna", "hub");
    move.sea.offer(FARM, "luna");
    move.sea.run(1000);
    Requester host = new Requester(InetAddress.getLoopbackAddress(), "host");
    late.replica.await(
        desk(tickets, late.replica, late.replica.state.loop()).issue(host, HOST, Type.A, false));
    move.sea.run(130_000);
    assertThat(move.answer(late).status()).isEqualTo(Answer.Status.MISS);
    assertThat(tickets.open()).isOne();

    if (calledOff) {
      move.sea.offer(FARM, "nobody");
    }
    move.sea.couriers.release("hub", "luna");
    move.sea.run(5000);
    if (!calledOff) {
      move.luna.replica.entry(() -> move.luna.create(FARM, 5, 1000));
    }
    move.sea.run(130_000);
    assertThat(move.answer(late).status()).isEqualTo(Answer.Status.OK);
    assertThat(late.zone(FARM).info().origin()).isEqualTo(calledOff ? "earth" : "luna");
    assertThat(tickets.open()).isZero();
  }

  /** A node that restarted between the two entries would otherwise differ from the others. */
  @Test
  void aDeedLeavesNoWorkForTheNextLogEntry() {
    Move move = new Move(THROUGH_HUB).begin();
    for (Step step : List.of(Step.HUB_HEARS, Step.LUNA_HEARS, Step.MARS_HEARS, Step.LUNA_ADDS)) {
      move.act(step);
      for (Island island : move.sea.islands.values()) {
        List<Object> before = feedRows(island);
        island.restart();
        island.replica.entry(() -> {});
        assertThat(feedRows(island)).as("%s after %s", island.name, step).isEqualTo(before);
      }
      move.goOn();
    }
  }

  private static List<Object> feedRows(Island island) {
    island.feeds.flush();
    List<Object> rows = new ArrayList<>(island.zones().claims());
    island
        .replica
        .state
        .store()
        .scanPrefix(
            new byte[] {Keyspace.FEED.key(0).toBytes()[0]},
            (key, value) -> rows.add(List.of(ByteBuffer.wrap(key), ByteBuffer.wrap(value))));
    return rows;
  }

  @Test
  void oneOrderHandsOverASuffixAndLeavesOutThoseBelowIt() {
    Move move = new Move(THROUGH_EARTH).take(ALL_HEAR);
    List<Party> parties = Archipelago.giving(move.earth.directory.federation(), "earth.", "luna");
    parties = Archipelago.giving(new Federation(parties, List.of()), FARM, "earth");
    Head before = move.mars.zone(FARM).head();
    move.earth.order(
        new DirectoryCommand.Introduce(
            new Federation(parties.reversed(), List.of()), false, false));

    BooleanSupplier interrupted = () -> !move.mars.shows(FARM, before);
    assertThat(move.sea.scheduler.runUntil(interrupted, 130_000)).isFalse();
    assertThat(move.update(move.earth, FARM)).isNull();
    assertThat(move.update(move.earth, "earth.")).hasMessageContaining("has moved");
    assertThat(move.luna.feeds.isAwaited(Name.of("earth."))).isTrue();
    assertThat(move.luna.feeds.isAwaited(APEX)).isFalse();
    move.sea.awaitEqual(FARM, move.earth, move.luna, move.mars);
  }

  @Test
  void aZoneThatIsMergedIntoTheOneAboveMissesUntilThatHasCaughtUp() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars");
    sea.federation = sea.giving(FARM, "luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna");
    Island mars = sea.found("mars", ALL);
    luna.add(FARM, 3);
    sea.awaitEqual(FARM, luna, mars);
    sea.offer(FARM, "nobody");
    sea.run(5000);
    sea.network.bytesPerSecond = 4000;
    earth.edit("earth.", 1500, 20, 200);
    assertThat(earth.order(new FeedCommand.GiveUp(APEX))).isTrue();

    sea.run(900_000);
    assertThat(mars.zone("earth.").head()).isNotEqualTo(earth.zone("earth.").head());
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).status())
        .isEqualTo(Answer.Status.MISS);
    sea.network.bytesPerSecond = 0;
    sea.run(120_000);
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).status())
        .isEqualTo(Answer.Status.NXDOMAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveThatIsCalledOffLeavesTheZoneWithEarth(boolean removalOrdered) {
    Move move = new Move(THROUGH_HUB).begin().take(ALL_HEAR);
    move.take(removalOrdered ? List.of(Step.EARTH_REMOVES) : List.of());

    move.sea.offer(FARM, "nobody");
    move.goOn();

    assertThat(move.update(move.earth, FARM)).isNull();
    move.settleOn(move.earth, move.luna);
  }

  @Test
  void aRestoredPartialReplicaShowsItAgainThen() {
    Move move = new Move(THROUGH_HUB).begin();
    move.restoreVesta();
    move.sea.run(200_000);
    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.MISS);

    move.sea.offer(FARM, "nobody");
    move.take(ALL_HEAR).sea.run(130_000);

    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.OK);
    move.settleOn(move.earth, move.luna);
  }

  @Test
  void earthsCopyIsNeverServedAgainOnceLunaHasChangedTheZone() {
    Move move = new Move(THROUGH_HUB).begin().take(ALL_HEAR).take(List.of(Step.LUNA_ADDS));
    move.sea.offer(FARM, "nobody");
    move.goOn();
    move.sea.run(130_000);
    assertThat(move.update(move.earth, FARM)).isNotNull();
    assertThat(move.sea.islands.values())
        .allMatch(island -> move.answer(island).status() == Answer.Status.MISS);

    move.earth.replica.entry(() -> move.earth.create(FARM, 5, 2000));
    move.luna.order(new FeedCommand.Release(APEX));
    move.settleOn(move.earth, move.luna);
  }

  private static final class Move {
    final Archipelago sea;
    final Island earth;
    final Island luna;
    final Island hub;
    final Island mars;
    final Island vesta;
    final Partials vestasNames;
    private final Map<Island, Updater> updaters = new HashMap<>();
    private final Map<Island, Integer> shown = new HashMap<>();
    private final Tickets tickets;
    private final TicketIssuer desk;
    private int turns;

    Move(String[] links) {
      sea = new Archipelago(links);
      earth = sea.found("earth", ALL);
      luna = sea.found("luna", ALL);
      hub = sea.found("hub");
      mars = sea.found("mars", ALL);
      vesta = sea.found("vesta");
      for (Island origin : List.of(earth, luna)) {
        IslandState state = origin.replica.state;
        origin.addPartials();
        updaters.put(
            origin,
            new Updater(
                state.add(new UpdateSubject(state, origin.ledger, _ -> false)), origin.replica));
      }
      vestasNames = vesta.addPartials();
      tickets =
          vesta.replica.state.add(new Tickets(vesta.replica.state, vesta.ledger, vestasNames));
      tickets.found(new byte[32], 10);
      desk = desk(tickets, vesta.replica, vesta.replica.state.loop());
      earth.add(FARM, 3);
      sea.awaitEqual(FARM, earth, luna, mars);
      goOn();
      assertThat(answer(vesta).status()).isEqualTo(Answer.Status.OK);
    }

    /** Earth offers the suffix and signs it over, and no other island hears of either. */
    Move begin() {
      sea.couriers.holdUp("luna", "hub", "mars", "vesta");
      sea.offer(FARM, "luna");
      sea.run(600);
      goOn();
      return this;
    }

    Move take(List<Step> steps) {
      for (Step step : steps) {
        act(step);
        goOn();
      }
      return this;
    }

    void act(Step step) {
      switch (step) {
        case LUNA_HEARS -> sea.couriers.release("luna");
        case HUB_HEARS -> sea.couriers.release("hub");
        case MARS_HEARS -> sea.couriers.release("mars");
        case VESTA_HEARS -> sea.couriers.release("vesta");
        case LUNA_ADDS -> luna.replica.entry(() -> luna.create(FARM, 5, 1000));
        case EARTH_REMOVES -> assertThat(earth.order(new FeedCommand.Release(APEX))).isTrue();
      }
    }

    void restoreVesta() {
      vesta.restore();
      vesta.transport.startOver();
      vesta.replica.entry(vestasNames::restored);
    }

    /** Earth's other zone flows, nothing is rejected or denied, and no serial goes back. */
    void goOn() {
      sea.run(600);
      List<Boolean> saved = new ArrayList<>();
      updaters.keySet().stream()
          .sorted(Comparator.comparing(island -> island.name))
          .forEach(origin -> saved.add(update(origin, FARM) == null));
      assertThat(saved).as("one island at most takes updates").contains(false);
      assertThat(update(earth, "earth.")).isNull();
      if (answer(vesta).status() == Answer.Status.MISS) {
        Requester host = new Requester(InetAddress.getLoopbackAddress(), "host " + turns);
        vesta.replica.await(desk.issue(host, HOST, Type.A, false));
      }
      sea.run(1000);
      assertThat(mars.shows("earth.", earth.zone("earth.").head())).as("earth. flows").isTrue();
      for (Island island : sea.islands.values()) {
        assertThat(island.alarms()).noneMatch(alarm -> alarm.startsWith("feed-rejected"));
        assertThat(answer(island).status())
            .as(island.name)
            .isIn(Answer.Status.OK, Answer.Status.MISS);
        for (Answer.Source source : answer(island).zones()) {
          if (source.zone().apex().equals(Name.of(FARM))) {
            assertThat(source.serial()).isGreaterThanOrEqualTo(shown.getOrDefault(island, 0));
            shown.put(island, source.serial());
          }
        }
      }
    }

    @Nullable Refusal update(Island origin, String apex) {
      Rr added = RecordText.parse("n" + ++turns + "." + apex + " 60 IN A 10.0.0.1");
      var change = List.of(new Transaction(Name.of(apex), List.of(), List.of(added)));
      return origin.replica.await(requireNonNull(updaters.get(origin)).apply(change)).refusal();
    }

    Answer answer(Island island) {
      return Lookup.answer(island.zones(), HOST, Type.A, sea.now());
    }

    void finish() {
      settleOn(luna, earth);
    }

    void settleOn(Island origin, Island other) {
      goOn();
      sea.awaitEqual(FARM, origin, other, hub, mars);
      BooleanSupplier current =
          () ->
              answer(vesta).status() == Answer.Status.OK
                  && vesta.zone(FARM).soa().equals(origin.zone(FARM).soa());
      assertThat(sea.scheduler.runUntil(current, 120_000)).as("vesta follows").isTrue();
      assertThat(tickets.open()).isZero();
      sea.run(1000);
      for (Island island : sea.islands.values()) {
        assertThat(island.alarms()).isEmpty();
      }
    }
  }
}
