package interisland.replication.feed;

import static interisland.ticket.Island.desk;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import interisland.KnownBug;
import interisland.base.health.Refusal;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.federation.Party;
import interisland.origin.update.Transaction;
import interisland.origin.update.UpdateSubject;
import interisland.origin.update.Updater;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.Catalog;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.partial.Partials;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.Tickets;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/**
 * The zone farm.earth. moves from Earth to Luna, while whoever may update it does. Mars holds it
 * whole from a hub, and Vesta holds one name of it. Each island hears of the new suffix at its own
 * time.
 */
class MoveTest {
  private static final String FARM = "farm.earth.";
  private static final Name HOST = Name.of("host1." + FARM);
  private static final String[] ALL = {"earth.", "*.earth."};

  /** Earth passes on Luna's feed, though it has a zone of its own at that apex. */
  private static final String[] THROUGH_EARTH = {
    "earth-luna", "earth-hub", "hub-mars", "hub-vesta"
  };

  private static final String[] THROUGH_HUB = {"earth-hub", "luna-hub", "hub-mars", "hub-vesta"};

  enum Step {
    EARTH_HEARS,
    LUNA_HEARS,
    HUB_HEARS,
    OUTPOSTS_HEAR,
    LUNA_ADDS,
    EARTH_REMOVES
  }

  /** Luna can add the zone only once it has the suffix. */
  private static Stream<List<Step>> orders(List<Step> done) {
    if (done.size() == Step.values().length) {
      return Stream.of(done);
    }
    return Stream.of(Step.values())
        .filter(
            step ->
                !done.contains(step) && (step != Step.LUNA_ADDS || done.contains(Step.LUNA_HEARS)))
        .flatMap(step -> orders(Stream.concat(done.stream(), Stream.of(step)).toList()));
  }

  @Test
  void everyOrderOfTheStepsEndsWithLunasZoneEverywhere() {
    for (String[] links : List.of(THROUGH_EARTH, THROUGH_HUB)) {
      orders(List.of())
          .forEach(
              order ->
                  assertThatCode(() -> new Move(links).take(order).finish())
                      .as("%s over %s", order, List.of(links))
                      .doesNotThrowAnyException());
    }
  }

  @Test
  void theOldOriginServesItsZoneUnchangedAndSaysSoUntilItIsRemoved() {
    Move move = new Move(THROUGH_EARTH);
    move.take(
        List.of(
            Step.EARTH_HEARS, Step.LUNA_HEARS, Step.HUB_HEARS, Step.OUTPOSTS_HEAR, Step.LUNA_ADDS));
    move.earth.restart();
    move.sea.run(2000);

    assertThat(move.update(move.earth, FARM)).hasMessageContaining("has moved to the island luna");
    assertThat(move.earth.alarms()).singleElement().asString().startsWith("zone-moved luna");
    assertThat(move.answer(move.earth).zones().getFirst().zone().info().origin())
        .isEqualTo("earth");
    move.take(List.of(Step.EARTH_REMOVES)).finish();
  }

  /** A gateway that has started again works out the same from the zones alone. */
  @Test
  void aRemovedZoneIsNotCededThoughItsHeirsReplicaCameInTheSameEntry() {
    Move move = new Move(THROUGH_EARTH);
    move.take(
        List.of(
            Step.EARTH_HEARS, Step.LUNA_HEARS, Step.HUB_HEARS, Step.OUTPOSTS_HEAR, Step.LUNA_ADDS));
    move.sea.run(70_000);
    Island earth = move.earth;
    Name apex = Name.of(FARM);
    Zone heirs = move.luna.zone(FARM);
    assertThat(earth.zones().confirmedAt(ZoneInfo.CEDED_SOURCE)).isPositive();

    earth.replica.entry(
        () -> {
          earth.remove(apex);
          // As a heartbeat of Luna's does.
          earth.replica.state.zones().installPartial(apex, heirs.info(), heirs.head());
        });

    assertThat(earth.zones().confirmedAt(ZoneInfo.CEDED_SOURCE)).isZero();
    assertThat(earth.feeds.isCeded(apex)).isFalse();
    move.finish();
  }

  /** Mars may have shown Luna's zone, in the time that it has forgotten. */
  @Test
  void aRestoredReplicaDoesNotShowAZoneThatItsOriginKnowsToHaveMoved() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.EARTH_HEARS));
    move.mars.restore();
    move.sea.run(200_000);
    assertThat(move.mars.shows("earth.", move.earth.zone("earth.").head())).isTrue();
    assertThat(move.answer(move.mars).status()).isEqualTo(Answer.Status.MISS);

    move.earth.order(new DirectoryCommand.Replace(move.sea.federation));
    move.sea.run(200_000);
    assertThat(move.answer(move.mars).status()).isEqualTo(Answer.Status.OK);
    assertThat(move.mars.alarms()).isEmpty();
  }

  @Test
  void norDoesARestoredPartialReplica() {
    Move move = restoreVestaInAMove();
    move.earth.restart();
    move.sea.run(70_000);
    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.MISS);

    move.take(List.of(Step.LUNA_HEARS, Step.LUNA_ADDS, Step.HUB_HEARS, Step.OUTPOSTS_HEAR));
    move.take(List.of(Step.EARTH_REMOVES)).finish();
  }

  @Test
  void itsOldOriginSendsItNoMoreHeartbeatsThanUsual() {
    Move move = restoreVestaInAMove();
    move.sea.network.sent.clear();
    move.sea.run(600_000);

    assertThat(move.sea.network.sent)
        .filteredOn(message -> message.from().equals("earth") && message.to().equals("vesta"))
        .hasSizeLessThanOrEqualTo(11);
  }

  @Test
  void itIsShownAgainIfTheMoveIsCalledOff() {
    Move move = restoreVestaInAMove();
    move.earth.order(new DirectoryCommand.Replace(move.sea.federation));
    move.sea.run(130_000);
    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.OK);
    move.settleOn(move.earth, move.luna);
  }

  @Test
  void itsTicketIsAnsweredIfTheOldOriginRemovesTheZoneFirst() {
    Move move = restoreVestaInAMove();
    move.take(List.of(Step.EARTH_REMOVES, Step.LUNA_HEARS, Step.LUNA_ADDS));
    move.take(List.of(Step.HUB_HEARS, Step.OUTPOSTS_HEAR)).finish();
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
    move.hear(move.earth);
    Requester host = new Requester(InetAddress.getLoopbackAddress(), "host");
    late.replica.await(
        desk(tickets, late.replica, late.replica.state.loop()).issue(host, HOST, Type.A, false));
    move.sea.run(130_000);
    assertThat(move.answer(late).status()).isEqualTo(Answer.Status.MISS);
    assertThat(tickets.open()).isOne();

    if (calledOff) {
      move.earth.order(new DirectoryCommand.Replace(move.sea.federation));
    } else {
      move.hear(move.luna);
      move.luna.replica.entry(() -> move.luna.create(FARM, 5, 1000));
      move.hear(late);
    }
    move.sea.run(130_000);
    assertThat(move.answer(late).status()).isEqualTo(Answer.Status.OK);
    assertThat(late.zone(FARM).info().origin()).isEqualTo(calledOff ? "earth" : "luna");
    assertThat(tickets.open()).isZero();
  }

  private static Move restoreVestaInAMove() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.EARTH_HEARS));
    move.vesta.restore();
    move.vesta.transport.startOver();
    move.vesta.replica.entry(move.vestasNames::restored);
    move.sea.run(200_000);
    assertThat(move.answer(move.vesta).status()).isEqualTo(Answer.Status.MISS);
    move.goOn();
    return move;
  }

  @Test
  @KnownBug("restored-before-an-untold-move")
  void norDoesOneWhoseOldOriginHasNotHeard() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.LUNA_HEARS, Step.LUNA_ADDS));
    requireNoOldCopyAfterRestore(move);
  }

  private static void requireNoOldCopyAfterRestore(Move move) {
    move.mars.restore();
    move.sea.run(200_000);
    assertThat(move.answer(move.mars).status())
        .as("restored-before-an-untold-move")
        .isEqualTo(Answer.Status.MISS);
  }

  /** A node that restarted between the two entries would otherwise differ from the others. */
  @Test
  void aSuffixThatComesBackLeavesNoWorkForTheNextLogEntry() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.values())).finish();
    Island earth = move.earth;
    Supplier<byte[]> ownFeed =
        () -> {
          earth.feeds.flush();
          return earth.replica.state.store().get(FeedTable.FEEDS.key("earth").toBytes());
        };

    earth.replica.entry(
        () -> earth.directory.apply(new DirectoryCommand.Replace(move.sea.federation)));
    byte[] before = ownFeed.get();
    earth.replica.entry(() -> {});

    assertThat(ownFeed.get()).isEqualTo(before);
  }

  @Test
  void aZoneThatIsLeftUnderNoSuffixRaisesTheAlarmToo() {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    List<Party> parties = new ArrayList<>(sea.federation.parties());
    Party old = parties.getFirst();
    parties.set(
        0, new Party("earth", old.number(), old.kind(), List.of(Name.of("terra")), old.keys()));

    sea.replan(new Federation(parties, sea.federation.contacts()));
    sea.run(2000);

    assertThat(earth.alarms()).singleElement().asString().startsWith("zone-moved no island");
  }

  @Test
  void oneOrderHandsASuffixOverAndTheAlarmNamesAZoneThatWasHidden() {
    Archipelago sea = new Archipelago("earth-luna");
    Island luna = sea.found("luna");
    Island earth = sea.found("earth");
    luna.order(new FeedCommand.Hide(Archipelago.patterns("luna.")));
    List<Party> parties = new ArrayList<>();
    for (Party old : earth.directory.federation().parties()) {
      List<Name> suffixes =
          old.name().equals("earth")
              ? List.of(Name.of("earth"), Name.of("luna"))
              : List.of(Name.of("moon"));
      parties.add(
          new Party(old.name(), old.number(), old.kind(), suffixes, old.keys(), old.authority()));
    }
    Federation takerFirst = new Federation(parties, List.of());

    earth.order(new DirectoryCommand.Introduce(takerFirst, false, false));
    luna.order(new DirectoryCommand.Introduce(takerFirst, false, true));
    sea.run(2000);

    assertThat(earth.zones().claim(Name.of("luna")).island()).isEqualTo("earth");
    assertThat(luna.alarms())
        .singleElement()
        .asString()
        .startsWith("zone-moved earth")
        .contains("luna. is hidden here");
  }

  @Test
  void aFastClockAtTheNewOriginDoesNotEndTheWait() {
    Move move = new Move(THROUGH_HUB);
    move.luna.clockErrorMs = 3_600_000;
    move.take(List.of(Step.EARTH_HEARS, Step.HUB_HEARS, Step.OUTPOSTS_HEAR, Step.EARTH_REMOVES));
    move.sea.run(130_000);
    move.goOn();

    assertThat(move.answer(move.mars).status()).isEqualTo(Answer.Status.MISS);
  }

  @Test
  void theWaitLastsUntilTheZoneAboveHasCaughtUp() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars");
    Federation merged = sea.federation;
    sea.federation = sea.giving(FARM, "luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna");
    Island mars = sea.found("mars", ALL);
    luna.add(FARM, 3);
    sea.awaitEqual(FARM, luna, mars);
    sea.replan(merged);
    luna.replica.entry(() -> luna.remove(Name.of(FARM)));
    sea.run(5000);
    sea.network.bytesPerSecond = 4000;
    earth.edit("earth.", 1500, 20, 200);

    sea.run(900_000);
    assertThat(mars.zone("earth.").head()).isNotEqualTo(earth.zone("earth.").head());
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).status())
        .isEqualTo(Answer.Status.MISS);
    sea.network.bytesPerSecond = 0;
    sea.run(120_000);
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).status())
        .isEqualTo(Answer.Status.NXDOMAIN);
  }

  @Test
  void aMarkKeepsItsZonesBound() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.EARTH_HEARS, Step.OUTPOSTS_HEAR, Step.HUB_HEARS, Step.EARTH_REMOVES));
    move.mars.restart();
    Catalog list = new Catalog(move.mars.replica.state.store(), "earth");

    assertThat(list.get(Name.of(FARM)).hasMoved()).isTrue();
    assertThat(list.get(Name.of(FARM)).shape().staleAfterMs()).isEqualTo(Archipelago.BOUND_MS);
  }

  @Test
  void aMoveThatIsCalledOffLeavesTheZoneWithEarth() {
    Move move = new Move(THROUGH_HUB);
    move.take(List.of(Step.EARTH_HEARS, Step.LUNA_HEARS, Step.HUB_HEARS, Step.OUTPOSTS_HEAR));

    for (Island island : List.of(move.mars, move.vesta, move.hub, move.luna, move.earth)) {
      island.order(new DirectoryCommand.Replace(move.sea.federation));
      move.goOn();
    }

    assertThat(move.update(move.earth, FARM)).isNull();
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

    /**
     * Earth removed the zone before it knew of any move, so for all that it knew the zone ended.
     */
    private boolean removedUnheard;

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

    Move take(List<Step> steps) {
      for (Step step : steps) {
        switch (step) {
          case EARTH_HEARS -> hear(earth);
          case LUNA_HEARS -> hear(luna);
          case HUB_HEARS -> hear(hub);
          case OUTPOSTS_HEAR -> List.of(mars, vesta).forEach(this::hear);
          case LUNA_ADDS -> luna.replica.entry(() -> luna.create(FARM, 5, 1000));
          case EARTH_REMOVES -> {
            removedUnheard = earth.zones().claim(HOST).island().equals("earth");
            earth.replica.entry(() -> earth.remove(Name.of(FARM)));
          }
        }
        goOn();
      }
      return this;
    }

    private void hear(Island island) {
      List<Party> parties = new ArrayList<>(sea.federation.parties());
      parties.replaceAll(
          party ->
              party.name().equals("luna")
                  ? new Party(
                      "luna",
                      party.number(),
                      party.kind(),
                      List.of(Name.of("luna"), Name.of(FARM)),
                      party.keys())
                  : party);
      island.order(
          new DirectoryCommand.Replace(new Federation(parties, sea.federation.contacts())));
    }

    /** Earth's other zone keeps flowing, no message is rejected, and no serial goes back. */
    void goOn() {
      sea.run(600);
      updaters.keySet().stream()
          .sorted(Comparator.comparing(island -> island.name))
          .forEach(origin -> update(origin, FARM));
      assertThat(update(earth, "earth.")).isNull();
      if (answer(vesta).status() == Answer.Status.MISS) {
        Requester host = new Requester(InetAddress.getLoopbackAddress(), "host " + turns);
        vesta.replica.await(desk.issue(host, HOST, Type.A, false));
      }
      sea.run(1000);
      assertThat(mars.shows("earth.", earth.zone("earth.").head())).as("earth. flows").isTrue();
      for (Island island : sea.islands.values()) {
        assertThat(island.alarms()).noneMatch(alarm -> alarm.startsWith("feed-rejected"));
        if (!removedUnheard) {
          assertThat(answer(island).status())
              .as(island.name)
              .isIn(Answer.Status.OK, Answer.Status.MISS);
        }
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
