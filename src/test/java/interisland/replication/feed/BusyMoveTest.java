package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.PartialRows;
import interisland.replication.partial.Partials;
import interisland.replication.partial.wire.Turn;
import interisland.zone.file.RecordText;
import interisland.zone.journal.Draft;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Mars hears that farm.earth. has moved while a change to the names that it holds is crossing. */
class BusyMoveTest {
  private static final String FARM = "farm.earth.";
  private static final List<Name> HELD =
      IntStream.range(0, 1000).mapToObj(i -> Name.of("host" + i + "." + FARM)).toList();

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();
  private int changes;

  private void loseTheZoneInTheMidstOfAChange(String taker) {
    earth.addPartials();
    luna.addPartials();
    earth.add(FARM, HELD.size());
    mars.replica.entry(() -> HELD.forEach(name -> partials.want(name, Type.A, false)));
    sea.run(10_000);
    assertThat(mars.zone(FARM).size()).isEqualTo(HELD.size());
    sea.network.bytesPerSecond = 10_000;
    change(HELD.subList(0, 990));
    assertThat(sea.scheduler.runUntil(() -> PartialRows.anyStaged(mars.replica.state), 10_000))
        .isTrue();
    hear(sea.giving(FARM, taker));
    sea.run(60_000);
    sea.network.bytesPerSecond = 0;
  }

  private void hear(Federation federation) {
    mars.order(new DirectoryCommand.Replace(federation));
  }

  private void change(List<Name> names) {
    changes++;
    List<Rr> added =
        names.stream().map(name -> RecordText.parse(name + " 60 IN TXT " + changes)).toList();
    earth.replica.entry(
        () -> {
          Draft draft = earth.ledger.draft(Name.of(FARM));
          Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
          draft.apply(new Delta(soa, List.of(), added));
          earth.ledger.commit(draft);
        });
  }

  @Test
  void bulkRepliesForOtherZonesGoOn() {
    sea.network.bulkDelayMs = 20_000;
    loseTheZoneInTheMidstOfAChange("luna");
    assertThat(PartialRows.outlived(mars.replica.state)).isEmpty();

    Name other = Name.of("host1.earth");
    mars.replica.entry(() -> partials.want(other, Type.A, false, Turn.ORDERED));
    sea.run(60_000);

    assertThat(mars.zone("earth.").verdict(other)).isNotNull();
    assertThat(PartialRows.outlived(mars.replica.state)).isEmpty();
  }

  @Test
  void aZoneThatComesBackShowsNothingFromBefore() {
    loseTheZoneInTheMidstOfAChange("luna");
    change(HELD.subList(0, 990));
    sea.run(10_000);
    sea.network.open = (from, _) -> from.equals("earth");
    hear(sea.federation);
    change(HELD.subList(999, 1000));
    sea.run(5000);

    for (Name name : mars.zone(FARM).names()) {
      assertThat(mars.zone(FARM).verdict(name)).isEqualTo(earth.zone(FARM).verdict(name));
    }
    sea.network.open = (_, _) -> true;
    sea.run(10_000);
    assertThat(mars.zone(FARM).names()).containsAll(HELD.subList(990, 1000));
    assertThat(mars.zone(FARM).soa()).isEqualTo(earth.zone(FARM).soa());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 600_000})
  void aZoneThatOnlyRepliesHaveToldOfMissesUntilAListComes(long originAheadMs) {
    earth.clockErrorMs = originAheadMs;
    sea.run(70_000);
    earth.addPartials();
    luna.addPartials();
    mars.replica.entry(() -> partials.want(Name.of("host1.earth"), Type.A, false));
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth.", earth, mars);
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost =
        sent ->
            sent.to().equals("mars") && sent.channel() != Transport.Channel.REPLY && slow.add(sent);
    earth.add(FARM, 3);
    mars.replica.entry(() -> partials.want(HELD.get(1), Type.A, false));
    sea.run(5000);
    assertThat(statusAtMars()).isEqualTo(Status.OK);

    earth.order(new DirectoryCommand.Replace(sea.giving(FARM, "luna")));
    sea.run(70_000);
    mars.restart();
    assertThat(statusAtMars()).isEqualTo(Status.MISS);

    sea.network.lost = _ -> false;
    slow.forEach(mars.transport::receive);
    sea.run(200_000);
    assertThat(mars.zone(FARM)).isNull();
  }

  private Status statusAtMars() {
    return Lookup.answer(mars.zones(), HELD.get(1), Type.A, sea.now()).status();
  }

  @Test
  void aChangeThatCrossesTheMoveRaisesNoAlarm() {
    preloadFor(45_000);
    assertThat(mars.zone(FARM).size()).isEqualTo(HELD.size());

    moveWhileAChangeCrosses();

    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void norDoesOneThatOvertakesTheFirstAnswers() {
    preloadFor(25_000);
    assertThat(mars.zone(FARM).size()).isZero();

    moveWhileAChangeCrosses();

    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void norDoesAFirstAnswerThatCrossesIt() {
    earth.addPartials();
    luna.addPartials();
    earth.add(FARM, HELD.size());
    sea.run(10_000);
    sea.network.delayMs = 2000;
    mars.replica.entry(() -> partials.want(HELD.getFirst(), Type.A, false));
    sea.run(3500);
    assertThat(mars.zone(FARM)).isNull();

    sea.replan(sea.giving(FARM, "luna"));
    sea.run(10_000);

    assertThat(mars.alarms()).isEmpty();
  }

  /** The requests take 20 s, and so do the late replies. */
  private void preloadFor(long ms) {
    sea.network.bulkDelayMs = 20_000;
    earth.addPartials();
    luna.addPartials();
    earth.add(FARM, HELD.size());
    mars.replica.entry(
        () -> HELD.forEach(name -> partials.want(name, Type.A, false, Turn.ORDERED)));
    sea.run(ms);
  }

  private void moveWhileAChangeCrosses() {
    sea.network.delayMs = 2000;
    change(HELD);
    sea.run(1000);
    sea.replan(sea.giving(FARM, "luna"));
    sea.run(10_000);
  }

  @Test
  void theNamesOfAZoneThatHasMovedHereNoLongerCount() {
    loseTheZoneInTheMidstOfAChange("mars");
    mars.add(FARM, 3);

    assertThat(partials.names()).isZero();
    assertThat(PartialRows.outlived(mars.replica.state)).isEmpty();
  }
}
