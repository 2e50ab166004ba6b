package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Page;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.origin.serial.Leaps;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.TailPart;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Mars holds a zone of Earth's whole, and is cut off while the zone moves. */
abstract class AbsentSubscriber {
  static final String FARM = "farm.earth.";
  static final Name APEX = Name.of(FARM);

  Archipelago sea;
  Island earth;
  Island luna;
  Island mars;

  static boolean isBulk(StreamMessage sent) {
    return sent.channel() == Transport.Channel.COPY;
  }

  void startAndCutMarsOff() {
    sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
    foundAndCutMarsOff();
  }

  void foundAndCutMarsOff() {
    earth = sea.found("earth");
    luna = sea.found("luna");
    mars = sea.found("mars", FARM);
    earth.add(FARM, 3);
    sea.awaitEqual(FARM, earth, mars);
    sea.run(70_000);
    cutMarsOff();
  }

  void cutMarsOff() {
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    sea.couriers.holdUp("mars");
  }

  void reconnect() {
    sea.network.open = (_, _) -> true;
    sea.couriers.release("mars");
    sea.run(130_000);
  }

  void passAnHour() {
    sea.skippedMs += 3_600_000;
    sea.run(130_000);
  }

  void edit(Island origin, int transactions) {
    origin.edit(FARM, transactions, 1, 4);
    sea.run(70_000);
  }

  void offer(String taker) {
    sea.offer(FARM, taker);
    sea.run(70_000);
  }

  void move(Island giver, Island taker) {
    offer(taker.name);
    Zone export = giver.zone(FARM);
    taker.replica.entry(() -> taker.install(export));
    sea.run(10_000);
  }

  void assertMarsGetsEverySerial(Island origin) {
    reconnect();
    origin.edit(FARM);
    sea.awaitEqual(FARM, origin, mars);
    mars.restart();
    List<Integer> serials =
        LongStream.range(mars.ledger.oldestSequence(APEX), mars.zone(FARM).head().sequence())
            .mapToObj(after -> Serials.of(mars.ledger.history(APEX, after, 1).getFirst().soa()))
            .toList();
    assertThat(serials)
        .as("some-moves-skip-serials")
        .isEqualTo(IntStream.rangeClosed(2, Serials.of(origin.zone(FARM).soa())).boxed().toList());
    assertThat(mars.alarms()).isEmpty();
  }

  void assertNothingIsKept() {
    for (Island island : sea.islands.values()) {
      assertThat(rows(island, FeedTable.TAIL_STEPS)).isEmpty();
      assertThat(rows(island, FeedTable.FIRST_COPIES)).isEmpty();
      assertThat(island.ledger.suspended()).isEmpty();
    }
  }

  static List<Page.Row> rows(Island island, FeedTable table) {
    island.restart();
    List<Page.Row> rows = new ArrayList<>();
    Page.walk(island.replica.state.store(), table.key().toBytes(), rows::add);
    return rows;
  }

  static void hideAndPublish(Island origin) {
    origin.order(new FeedCommand.Hide(Archipelago.patterns(FARM)));
    origin.order(new FeedCommand.Publish(Archipelago.patterns(FARM)));
  }

  void startWithTitan() {
    sea = new Archipelago("earth-luna", "earth-mars", "luna-mars", "earth-titan", "mars-titan");
    var _ = sea.found("titan");
    foundAndCutMarsOff();
  }

  void updateAtLunaBeforeThePapers() {
    startAndCutMarsOff();
    sea.couriers.holdUp("luna");
    offer("luna");
    luna.order(new DirectoryCommand.Replace(earth.directory.federation()));
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    edit(luna, 5);
    assertThat(luna.suffixes.isClosed(APEX)).isTrue();
  }

  void assertMarsIsSentNoTail() {
    assertMarsIsSentNoTail(this::reconnect);
  }

  void assertMarsIsSentNoTail(String from) {
    assertMarsIsSentNoTail(
        () -> {
          reconnect();
          sea.network.sent.removeIf(sent -> !sent.from().equals(from));
        });
  }

  void assertMarsIsSentNoTail(Runnable reconnection) {
    sea.network.sent.clear();
    reconnection.run();
    assertThat(sea.network.sent)
        .filteredOn(AbsentSubscriber::isBulk)
        .map(sent -> FeedEnvelope.decode(sent.bytes()))
        .as("tail-outlives-hide")
        .noneMatch(
            each -> each.session() == TailPart.NO_SESSION && !TailPart.decode(each.body()).isEnd());
  }

  void restoreLuna() {
    luna.replica.entry(() -> new Leaps(luna.replica.state, luna.ledger).restore(0));
    luna.restore();
    sea.run(70_000);
  }

  void addBeforeThePapers(Island taker, Island giver) {
    sea.couriers.holdUp(taker.name);
    offer(taker.name);
    taker.order(new DirectoryCommand.Replace(giver.directory.federation()));
    Zone export = giver.zone(FARM);
    taker.replica.entry(() -> taker.install(export));
  }

  /** The serials that Mars holds from now on, in order. */
  List<Integer> serialsAtMars() {
    List<Integer> serials = new ArrayList<>();
    mars.watch(
        zones ->
            Optional.ofNullable(zones.get(APEX))
                .map(Zone::soa)
                .map(Serials::of)
                .ifPresent(serials::add));
    return serials;
  }

  static void open(Island island) {
    island.order(new FeedCommand.Open(List.of(APEX)));
  }
}
