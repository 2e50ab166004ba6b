package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.MockSigner;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Misses;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.PartialCommand.HeldName;
import interisland.zone.Zone;
import interisland.zone.ZoneBuilder;
import interisland.zone.file.RecordText;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** After a quiet contact, Mars holds what it has preloaded, and all that a validator asks for. */
class WantedNamesTest {
  private static final String HOST = "host1.earth.";
  private static final String WWW = "www.lab.earth.";
  private static final String ADDRESS = WWW + " 60 IN A 10.0.0.1";

  private final Archipelago sea = new Archipelago("earth-mars", "earth-luna");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();

  @BeforeEach
  void meet() {
    var _ = earth.addPartials();
    var _ = luna.addPartials();
    mars.replica.state.add(
        new Outside(
            mars.replica.state,
            mars.ledger,
            partials,
            () -> sea.federation,
            mars.feeds::infoChanged));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 120})
  void aPreloadTakesBackADrop(int laterMs) {
    preload(HOST);
    contact();
    mars.order(new PartialCommand.Drop(List.of(new HeldName(Name.of("earth."), Name.of(HOST)))));
    sea.run(laterMs);
    preload(HOST);
    contact();

    assertThat(status(HOST, Type.A)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameComesBackWithItsZoneUnlessItWasDropped(boolean dropped) {
    preload(HOST);
    contact();
    earth.replica.entry(() -> earth.remove(Name.of("earth.")));
    contact();
    long requests = partials.requestsSent();
    mars.restart();
    contact();
    assertThat(partials.requestsSent()).as("a refused name is not repeated").isEqualTo(requests);
    if (dropped) {
      mars.order(new PartialCommand.DropWishes(Name.of("earth.")));
    }

    earth.replica.entry(() -> earth.create("earth.", 3, 50));
    contact();

    assertThat(status(HOST, Type.A)).isEqualTo(dropped ? Status.MISS : Status.OK);
  }

  @Test
  void aPreloadThatCrossesAMoveIsAskedOfItsNewHolder() {
    earth.add("lab.earth.", 3);
    preload(HOST);
    contact();
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    preload("host1.lab.earth.");
    sea.offer("lab.earth.", "luna");
    contact();
    luna.add("lab.earth.", 3);
    contact();

    sea.network.open = (_, _) -> true;
    contact();

    assertThat(status("host1.lab.earth.", Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void aNameThatNobodyCanBeAskedForYetIsAskedForLater() {
    earth.add("lab.earth.", 3);
    preload(HOST, "host1.luna.");
    contact();
    sea.network.open = (from, to) -> !from.equals("luna") && !to.equals("luna");
    sea.offer("lab.earth.", "luna");
    contact();
    assertThat(Misses.isAwaited(mars.zones(), Name.of("host1.lab.earth."))).isTrue();
    preload("host1.lab.earth.");

    sea.network.open = (_, _) -> true;
    contact();
    luna.add("lab.earth.", 3);
    contact();

    assertThat(status("host1.lab.earth.", Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void anOverriddenNameComesBackWithItsZone() {
    preload(HOST);
    contact();
    mars.order(
        new PartialCommand.SetOverride(
            Name.of(HOST), List.of(RecordText.parse(HOST + " 60 IN A 10.9.9.9"))));
    earth.replica.entry(() -> earth.remove(Name.of("earth.")));
    contact();
    earth.replica.entry(() -> earth.create("earth.", 3, 50));
    contact();

    sea.network.open = (_, _) -> false;
    mars.order(new PartialCommand.SetOverride(Name.of(HOST), List.of()));

    assertThat(status(HOST, Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void aDnameThatPointsBelowItselfIsNotFollowedOnAndOn() {
    earth.change("earth.", List.of(), "d.earth. 60 IN DNAME x.d.earth.");
    preload("www.d.earth.");
    contact();

    assertThat(partials.requestsSent()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"x.e.luna., y.d.earth.", "e.luna., y.d.earth.", "x.e.luna., d.earth."})
  void dnamesThatLengthenEachOthersNamesAreNotFollowedOnAndOn(String there, String back) {
    earth.change("earth.", List.of(), "d.earth. 60 IN DNAME " + there);
    luna.change("luna.", List.of(), "e.luna. 60 IN DNAME " + back);
    preload("www.d.earth.");
    IntStream.range(0, 4).forEach(_ -> contact());

    assertThat(partials.requestsSent()).isLessThanOrEqualTo(4);
  }

  @Test
  void aChainThatPassesADnameTwiceAndEndsIsFollowed() {
    earth.change("earth.", List.of(), "d.earth. 60 IN DNAME luna.");
    luna.change(
        "luna.",
        List.of(),
        "e.luna. 60 IN DNAME far.away.d.earth.",
        "www.far.away.luna. 60 IN A 10.0.0.1");
    preload("www.e.d.earth.");
    IntStream.range(0, 4).forEach(_ -> contact());

    assertThat(status("www.e.d.earth.", Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void aHeldNameDoesNotGiveWayToTheCopyThatWasKeptForAnotherIsland() {
    luna.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    contact();
    for (int i = 0; i < 100; i++) {
      earth.change("earth.", List.of(), "n%d.earth. 60 IN TXT %0200d".formatted(i, i));
      sea.run(100);
    }
    preload(HOST);
    contact();
    sea.network.bytesPerSecond = 2000;

    mars.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));

    assertThat(sea.scheduler.runUntil(() -> status(HOST, Type.A) != Status.OK, 70_000)).isFalse();
    assertThat(mars.zone("earth.").whole()).isTrue();
  }

  @Test
  void anAliasIsFollowedToAnotherIsland() {
    earth.change("earth.", List.of(), "al.earth. 60 IN CNAME host1.luna.");
    preload("al.earth.");
    contact();

    assertThat(status("al.earth.", Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void aSplitSendsTheNewVerdictWithTheDrop() {
    earth.change("earth.", List.of(), ADDRESS);
    preload(WWW);
    contact();
    sea.network.bytesPerSecond = 2000;
    preload(IntStream.range(0, 5000).mapToObj("n%d.earth."::formatted).toArray(String[]::new));
    sea.run(3000);

    install("lab.earth.", MockSigner.UNSIGNED, ADDRESS);

    assertThat(
            sea.scheduler.runUntil(() -> mars.zone("earth.").verdict(Name.of(WWW)) == null, 60_000))
        .isTrue();
    assertThat(status(WWW, Type.A)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void noNameMissesAtAnyMomentOfASplitOrAMerge(boolean split, boolean busy) {
    String[] names =
        IntStream.range(0, 3000).mapToObj("n%d.lab.earth."::formatted).toArray(String[]::new);
    String[] records =
        Stream.of(names).map(name -> name + " 60 IN A 10.0.0.1").toArray(String[]::new);
    earth.change("earth.", List.of(), records);
    if (!split) {
      install("lab.earth.", MockSigner.UNSIGNED, records);
    }
    preload(names);
    contact();
    sea.network.bytesPerSecond = 500;

    if (split) {
      install("lab.earth.", MockSigner.UNSIGNED, records);
    } else {
      earth.replica.entry(() -> earth.remove(Name.of("lab.earth.")));
    }
    for (int step = 0; step < 400; step++) {
      if (busy) {
        earth.edit("earth.");
      }
      sea.run(300);
      assertThat(names).allMatch(name -> status(name, Type.A) == Status.OK);
    }

    sea.network.bytesPerSecond = 1_000_000;
    contact();
    Zone home = mars.zone(split ? "lab.earth." : "earth.");
    assertThat(names).allMatch(name -> home.verdict(Name.of(name)) != null);
    assertThat(mars.zones().formers()).isEmpty();
  }

  @Test
  void aNameStaysThoughASplitIsUndoneBeforeItsReplyHasCome() {
    earth.change("earth.", List.of(), ADDRESS);
    preload(WWW);
    contact();
    sea.network.damage =
        message -> {
          sea.network.notBeforeNanos =
              message.channel() == Transport.Channel.REPLY
                  ? mars.replica.state.loop().nanos() + 20_000_000_000L
                  : 0;
          return message;
        };

    install("lab.earth.", MockSigner.UNSIGNED, ADDRESS);
    sea.run(3000);
    earth.replica.entry(() -> earth.remove(Name.of("lab.earth.")));

    assertThat(sea.scheduler.runUntil(() -> status(WWW, Type.A) != Status.OK, 60_000)).isFalse();
  }

  @Test
  void aNameOfAWholeZoneFollowsASplit() {
    earth.change("earth.", List.of(), ADDRESS);
    subscribe("earth.");
    preload(WWW);

    install("lab.earth.", MockSigner.UNSIGNED, ADDRESS);
    contact();

    assertThat(status(WWW, Type.A)).isEqualTo(Status.OK);
    assertThat(partials.names()).isOne();
  }

  @Test
  void aNameOfAWholeZoneFollowsAMerge() {
    install("lab.earth.", MockSigner.UNSIGNED, ADDRESS);
    subscribe("lab.earth.");
    preload(WWW);

    earth.change("earth.", List.of(), ADDRESS);
    earth.replica.entry(() -> earth.remove(Name.of("lab.earth.")));
    contact();

    assertThat(status(WWW, Type.A)).isEqualTo(Status.OK);
    assertThat(partials.names()).isOne();
  }

  @Test
  void aPreloadThatAWholeCopyOvertakesIsKept() {
    sea.network.lost = message -> message.channel() == Transport.Channel.BULK;
    preload(HOST);
    subscribe("earth.");

    unsubscribeInABlackout("earth.");

    assertThat(status(HOST, Type.A)).isEqualTo(Status.OK);
  }

  @Test
  void aSignedZoneThatTurnsPartialKeepsItsApex() {
    install("lab.earth.", MockSigner.NSEC, ADDRESS);
    subscribe("lab.earth.");
    preload(WWW);

    unsubscribeInABlackout("lab.earth.");

    assertProved("lab.earth.");
  }

  @ParameterizedTest
  @CsvSource({"UNSIGNED, false", "NSEC, false", "NSEC, true"})
  void eachLabelUpToASignedZoneIsHeld(MockSigner child, boolean whole) {
    install("earth.", MockSigner.NSEC, "lab.north.earth. 60 IN NS ns.test.");
    install("lab.north.earth.", child);
    if (whole) {
      subscribe("lab.north.earth.");
    } else {
      preload("www.lab.north.earth.");
    }
    contact();

    assertProved("lab.north.earth.", "north.earth.", "earth.");
    long requests = partials.requestsSent();
    contact();
    assertThat(partials.requestsSent()).isEqualTo(requests);
  }

  @Test
  void proofsLastAsLongAsTheNameAndNoLonger() {
    partials.start();
    install("earth.", MockSigner.NSEC, ADDRESS);
    for (int day = 0; day < 60; day++) {
      preload(WWW);
      nextDay();
      assertProved("earth.");
    }
    assertThat(partials.requestsSent()).isOne();

    IntStream.range(0, 50).forEach(_ -> nextDay());
    assertThat(partials.names()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aDropBesideAMissLeavesTheNameItsProofs(boolean missFirst, boolean linked) {
    install("earth.", MockSigner.NSEC, ADDRESS);
    preload(HOST);
    contact();
    var open = sea.network.open;
    sea.network.open = linked ? open : (_, _) -> false;
    sea.network.delayMs = 5000;
    Runnable miss = () -> mars.replica.entry(() -> partials.want(Name.of(WWW), Type.A, false));
    Name apex = Name.of("earth.");
    var names = List.of(new HeldName(apex, apex), new HeldName(apex, Name.of(HOST)));
    Runnable drop = () -> mars.order(new PartialCommand.Drop(names));
    (missFirst ? miss : drop).run();
    sea.run(1000);
    (missFirst ? drop : miss).run();
    sea.network.open = open;

    assertThat(sea.scheduler.runUntil(() -> status(WWW, Type.A) == Status.OK, 200_000)).isTrue();
    sea.run(2000);
    assertProved("earth.");
    assertThat(sea.scheduler.runUntil(() -> status("earth.", Type.DNSKEY) == Status.MISS, 70_000))
        .isFalse();
    assertThat(status(HOST, Type.A)).isEqualTo(Status.MISS);

    mars.order(
        new PartialCommand.Drop(List.of(names.getFirst(), new HeldName(apex, Name.of(WWW)))));
    contact();
    assertThat(partials.names()).isZero();
  }

  @Test
  void aMissThatOvertakesAnUnsubscribeComesWithItsKeys() {
    install("earth.", MockSigner.NSEC, ADDRESS);
    subscribe("earth.");
    contact();
    sea.network.lost = message -> message.channel() == Transport.Channel.CONTROL;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(5000);
    sea.network.delayMs = 5000;
    mars.replica.entry(() -> partials.want(Name.of(WWW), Type.A, false));

    assertThat(sea.scheduler.runUntil(() -> status(WWW, Type.A) == Status.OK, 200_000)).isTrue();
    sea.run(2000);
    assertProved("earth.");
  }

  private void nextDay() {
    sea.skippedMs += Duration.ofDays(1).toMillis();
    sea.run(3000);
  }

  private void assertProved(String... names) {
    assertThat(names)
        .noneMatch(name -> status(name, Type.DS) == Status.MISS)
        .noneMatch(name -> status(name, Type.DNSKEY) == Status.MISS);
  }

  private void install(String apex, MockSigner signer, String... texts) {
    Zone plain = interisland.ticket.Island.build(apex, 50, texts);
    ZoneBuilder builder = new ZoneBuilder(plain.apex());
    Archipelago.records(plain).forEach(builder::add);
    signer
        .sign(plain.apex(), Stream.of(texts).map(RecordText::parse).toList(), 50)
        .forEach(builder::add);
    earth.replica.entry(() -> earth.install(builder.finish()));
  }

  private void subscribe(String apex) {
    mars.order(new FeedCommand.Subscribe(Archipelago.patterns(apex)));
    sea.awaitEqual(apex, earth, mars);
  }

  private void unsubscribeInABlackout(String apex) {
    contact();
    sea.network.open = (_, _) -> false;
    mars.order(new FeedCommand.Unsubscribe(Archipelago.patterns(apex)));
    sea.run(5000);
    assertThat(mars.zone(apex).whole()).isFalse();
  }

  private void preload(String... names) {
    mars.order(new OutsideCommand.Preload(Stream.of(names).map(Name::of).toList(), false));
  }

  private void contact() {
    sea.run(70_000);
  }

  private Status status(String name, int type) {
    return Lookup.answer(mars.zones(), Name.of(name), type, sea.now()).status();
  }
}
