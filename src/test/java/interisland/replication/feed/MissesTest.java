package interisland.replication.feed;

import static interisland.ticket.Island.desk;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.ticket.Requester;
import interisland.ticket.TicketIssuer;
import interisland.ticket.Tickets;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.net.InetAddress;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Partial replicas and tickets beside the real feeds, which list and reset their zones. */
class MissesTest {
  private static final Name HOST = Name.of("host1.earth");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials earthPartials = earth.addPartials();
  private final Partials marsPartials = mars.addPartials();
  private final Tickets tickets =
      mars.replica.state.add(new Tickets(mars.replica.state, mars.ledger, marsPartials));

  private final TicketIssuer desk = desk(tickets, mars.replica, mars.replica.state.loop());

  @BeforeEach
  void holdOneName() {
    tickets.found(new byte[32], 10);
    Requester host = new Requester(InetAddress.getLoopbackAddress(), null);
    mars.replica.await(desk.issue(host, HOST, Type.A, false));
    sea.run(5000);
  }

  /** The serial at which the name is answered, or -1. */
  private int serial() {
    Answer answer = Lookup.answer(mars.zones(), HOST, Type.A, sea.now());
    return answer.status() == Answer.Status.OK ? answer.zones().getFirst().serial() : -1;
  }

  @Test
  void theFirstMissBringsTheNameAndTheZoneList() {
    assertThat(serial()).isOne();
    assertThat(tickets.open()).isZero();
    assertThat(marsPartials.requestsSent()).isOne();
    assertThat(mars.feeds.isListed(Name.of("earth"))).isTrue();
  }

  private Answer ask(String name) {
    Requester host = new Requester(InetAddress.getLoopbackAddress(), name + sea.now());
    mars.replica.await(desk.issue(host, Name.of(name), Type.A, false));
    sea.run(70_000);
    return Lookup.answer(mars.zones(), Name.of(name), Type.A, sea.now());
  }

  @Test
  void aHiddenZoneIsInNoListFeedOrReplyUntilItIsPublished() {
    List<ZonePattern> hidden = Archipelago.patterns("medical.earth.");
    earth.order(new FeedCommand.Hide(hidden));
    earth.add("medical.earth", 3);
    earth.restart();
    earth.edit("medical.earth");
    assertThat(ask("host1.medical.earth").status()).isEqualTo(Answer.Status.NXDOMAIN);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("*.earth.")));
    sea.run(70_000);
    assertThat(mars.zone("medical.earth")).isNull();
    assertThat(tickets.open()).isZero();

    earth.order(new FeedCommand.Publish(hidden));
    sea.awaitEqual("medical.earth", earth, mars);
    earth.order(new FeedCommand.Hide(hidden));
    sea.run(70_000);
    assertThat(mars.zone("medical.earth")).isNull();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aNameThatIsHeldLeavesWhenItsZoneIsHidden() {
    earth.add("medical.earth", 3);
    assertThat(ask("host1.medical.earth").status()).isEqualTo(Answer.Status.OK);
    earth.order(new FeedCommand.Hide(Archipelago.patterns("*.earth.")));
    sea.run(70_000);
    assertThat(mars.zone("medical.earth")).isNull();
    assertThat(ask("host1.medical.earth").status()).isEqualTo(Answer.Status.NXDOMAIN);
    assertThat(serial()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth.", "*.earth."})
  void aRemovedZonesNamesAreNotDeniedWhileTheZoneAboveCatchesUp(String alsoWhole) {
    Name name = Name.of("host1.shop.earth");
    earth.add("shop.earth", 3);
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.", alsoWhole)));
    assertThat(ask("host1.shop.earth").status()).isEqualTo(Answer.Status.OK);
    sea.network.bytesPerSecond = 20_000;
    earth.edit("earth", 400, 10, 250);
    earth.replica.entry(
        () -> {
          Draft draft = earth.ledger.draft(Name.of("earth"));
          Rr soa = Serials.with(draft.soa(), Serials.of(draft.soa()) + 1);
          draft.apply(new Delta(soa, List.of(), earth.zone("shop.earth").at(name)));
          earth.ledger.commit(draft);
        });
    earth.replica.entry(() -> earth.remove(Name.of("shop.earth")));
    Supplier<Answer.Status> status =
        () -> Lookup.answer(mars.zones(), name, Type.A, sea.now()).status();

    boolean fetched = !mars.zone("shop.earth").whole();
    assertThat(sea.scheduler.runUntil(() -> mars.zone("shop.earth").soa() == null, 60_000))
        .isTrue();
    assertThat(status.get()).isEqualTo(fetched ? Answer.Status.OK : Answer.Status.MISS);
    mars.restart();
    if (fetched) {
      assertThat(sea.scheduler.runUntil(() -> status.get() != Answer.Status.OK, 200_000)).isFalse();
    }
    mars.replica.await(
        desk.issue(
            new Requester(InetAddress.getLoopbackAddress(), "in the drain"), name, Type.A, false));
    assertThat(sea.scheduler.runUntil(() -> status.get() != Answer.Status.MISS, 200_000)).isTrue();
    assertThat(status.get()).isEqualTo(Answer.Status.OK);

    sea.run(10_000);
    assertThat(mars.zone("shop.earth")).isNull();
    assertThat(tickets.open()).isZero();
  }

  @Test
  void aHeldNameComesBackAfterItsZoneIsReplaced() {
    earth.replica.entry(() -> earth.create("earth", 5, 50));
    sea.run(70_000);
    assertThat(serial()).isEqualTo(50);
  }

  @Test
  void theSerialNeverFallsAsTheZoneTurnsWholeAndPartial() {
    int shown = 1;
    for (int round = 0; round < 6; round++) {
      boolean whole = round % 2 == 0;
      List<ZonePattern> patterns = Archipelago.patterns("earth");
      mars.order(
          whole ? new FeedCommand.Subscribe(patterns) : new FeedCommand.Unsubscribe(patterns));
      Requester host = new Requester(InetAddress.getLoopbackAddress(), "round " + round);
      mars.replica.await(desk.issue(host, HOST, Type.A, false));
      for (int step = 0; step < 300; step++) {
        earth.edit("earth");
        sea.run(20);
        if (serial() != -1) {
          assertThat(serial()).isGreaterThanOrEqualTo(shown);
          shown = serial();
        }
      }
      sea.run(5000);
      assertThat(mars.zone("earth").whole()).isEqualTo(whole);
      assertThat(serial()).isEqualTo(1 + 300 * (round + 1));
      assertThat(tickets.open()).isZero();
    }
  }

  @Test
  void aForkedPartialReplicaRaisesTheAlarmAndWaitsForTheAdoption() {
    Zone held = mars.zone("earth");
    Head other = new Head(held.head().epoch(), 0, new byte[] {1, 2, 3, 4, 5, 6, 7, 8}, new byte[0]);
    mars.replica.entry(() -> mars.replica.state.zones().advance(held.apex(), held.soa(), other));
    sea.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    earth.edit("earth");
    sea.run(1000);
    sea.network.lost = _ -> false;
    sea.run(200_000);
    earth.edit("earth");
    sea.run(5000);
    assertThat(serial()).isOne();
    assertThat(mars.alarms()).singleElement().asString().startsWith("forked-history earth");

    mars.order(new FeedCommand.Adopt("earth"));
    sea.run(10_000);
    assertThat(serial()).isEqualTo(3);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aRestoredIslandServesItsFetchedNamesWhenToldTo() {
    sea.network.open = (from, to) -> false;
    earth.edit("earth");
    mars.restore();
    mars.replica.entry(marsPartials::restored);
    earth.replica.entry(earthPartials::restored);
    assertThat(serial()).isEqualTo(-1);
    Requester host = new Requester(InetAddress.getLoopbackAddress(), "in the blackout");
    mars.replica.await(desk.issue(host, HOST, Type.A, false));

    mars.order(new FeedCommand.ServeStale("earth"));
    sea.run(2000);
    assertThat(serial()).isOne();
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).stale()).isTrue();
    assertThat(tickets.open()).isZero();

    sea.network.open = (from, to) -> true;
    sea.run(5000);
    assertThat(serial()).isEqualTo(2);
    assertThat(Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).stale()).isFalse();
  }

  @Test
  void aNameThatIsShownAfterARestoreStaysWhenItsZoneTurnsWhole() {
    mars.restore();
    mars.replica.entry(marsPartials::restored);
    earth.replica.entry(earthPartials::restored);
    sea.run(5000);
    assertThat(serial()).isOne();

    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth")));
    sea.run(5000);
    assertThat(mars.zone("earth").whole()).isTrue();
    assertThat(serial()).isOne();
  }

  @Test
  void namesThatCameBeforeTheirOriginsListAreServedStaleToo() {
    Archipelago pair = new Archipelago("earth-luna");
    pair.network.lost = message -> message.channel() == Transport.Channel.CONTROL;
    var _ = pair.found("earth").addPartials();
    Island luna = pair.found("luna");
    Partials partials = luna.addPartials();
    luna.replica.entry(() -> partials.want(HOST, Type.A, false));
    pair.run(5000);
    assertThat(luna.feeds.isListed(Name.of("earth"))).isFalse();

    pair.network.open = (from, to) -> false;
    luna.restore();
    luna.replica.entry(partials::restored);
    luna.order(new FeedCommand.ServeStale("earth"));
    Answer answer = Lookup.answer(luna.zones(), HOST, Type.A, pair.now());
    assertThat(answer.status()).isEqualTo(Answer.Status.OK);
    assertThat(answer.stale()).isTrue();
  }

  @Test
  void aRestoredOriginsRepliesWaitForTheAdoption() {
    sea.network.open = (from, to) -> false;
    earth.edit("earth");
    earth.restore();
    earth.replica.entry(earthPartials::restored);
    sea.network.open = (from, to) -> true;
    sea.run(100_000);
    assertThat(serial()).isOne();

    mars.order(new FeedCommand.Adopt("earth"));
    sea.run(100_000);
    assertThat(serial()).isEqualTo(Serials.of(earth.zone("earth").soa()));
  }

  @Test
  void aZoneThatTurnsPartialBehindItsReplyConfirmsNoOldDenial() {
    Name name = Name.of("rover.earth");
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth.", earth, mars);
    mars.replica.entry(() -> marsPartials.keep(marsPartials.lookUp(name, Type.A)));
    sea.network.lost = message -> message.channel() == Transport.Channel.DELTA;
    earth.change("earth.", List.of(), "rover.earth. 60 IN A 10.0.0.7");
    Requester host = new Requester(InetAddress.getLoopbackAddress(), null);
    mars.replica.await(desk.issue(host, name, Type.A, true));
    sea.run(2000);
    assertThat(tickets.open()).isOne();

    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));

    assertThat(sea.scheduler.runUntil(() -> tickets.open() == 0, 60_000)).isTrue();
    assertThat(marsPartials.lookUp(name, Type.A).status()).isEqualTo(Answer.Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchedNamesShowAtAnotherOriginsSerialOnlyIfTheZoneIsTheSame(boolean same) {
    Name apex = Name.of("shop.earth");
    sea.network.open = (_, _) -> false;
    mars.add("shop.earth", same ? 3 : 4);
    mars.replica.entry(() -> mars.remove(apex));
    earth.add("shop.earth", 3);
    sea.network.open = (_, _) -> true;

    assertThat(ask("host1.shop.earth").status())
        .isEqualTo(same ? Answer.Status.OK : Answer.Status.MISS);
  }

  @Test
  void aHeldNameStaysAsACopyLandsThatIsBehindIt() {
    earth.edit("earth", 100, 10, 250);
    sea.run(70_000);
    sea.network.damage =
        message -> {
          sea.network.notBeforeNanos =
              message.channel() != Transport.Channel.REPLY
                  ? mars.replica.state.loop().nanos() + 5_000_000_000L
                  : 0;
          return message;
        };
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    assertThat(
            sea.scheduler.runUntil(
                () ->
                    sea.network.sent.stream()
                        .anyMatch(sent -> sent.channel() == Transport.Channel.COPY),
                60_000))
        .isTrue();
    sea.run(2000);
    earth.edit("earth");

    assertThat(sea.scheduler.runUntil(() -> serial() == -1, 30_000)).isFalse();
  }
}
