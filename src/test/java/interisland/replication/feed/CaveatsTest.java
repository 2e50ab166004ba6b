package interisland.replication.feed;

import static interisland.zone.lookup.Answer.Status.MISS;
import static interisland.zone.lookup.Answer.Status.NXDOMAIN;
import static interisland.zone.lookup.Answer.Status.OK;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.wire.Envelope;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Turn;
import interisland.zone.TypeMark;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Lookup;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth lacks names of shop.earth. Mars holds it whole, behind a hub, and Luna name by name. */
class CaveatsTest {
  private static final String SHOP = "shop.earth.";
  private static final String NEW = "new.shop.earth.";
  private static final long SETTLE_MS = 5000;

  private final Archipelago sea = new Archipelago("earth-hub", "hub-mars", "earth-luna");
  private final Asker earth = new Asker(sea, "earth");
  private final Asker hub = new Asker(sea, "hub", SHOP);
  private final Asker mars = new Asker(sea, "mars", SHOP);
  private final Asker luna = new Asker(sea, "luna");
  private final List<Asker> all = List.of(earth, hub, mars, luna);

  @BeforeEach
  void addZone() {
    earth.add(SHOP, List.of("www." + SHOP, "*.apps." + SHOP));
    sea.run(SETTLE_MS);
    assertThat(settled("www." + SHOP)).containsOnly(OK);
  }

  private void lack(String... names) {
    earth.island.replica.entry(() -> setLacking(SHOP, names));
    sea.run(SETTLE_MS);
  }

  private void setLacking(String apex, String... names) {
    earth
        .island
        .feeds
        .followedPlaces()
        .setLacking(Name.of(apex), Stream.of(names).map(Name::of).toList());
  }

  /** What each island says of a name, once it has had the time to fetch it. */
  private List<Answer.Status> settled(String name) {
    all.forEach(asker -> asker.ask(name));
    sea.run(SETTLE_MS);
    return all.stream().map(asker -> asker.status(name)).toList();
  }

  private List<Long> openTickets() {
    return all.stream().map(asker -> asker.tickets.open()).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLackingNameMissesEverywhereAndItsTicketsEndWithTheCaveat(boolean deniedBefore) {
    if (deniedBefore) {
      assertThat(settled(NEW)).containsOnly(NXDOMAIN);
    }
    lack(NEW);
    assertThat(settled(NEW)).containsOnly(MISS);
    assertThat(settled("a." + NEW)).containsOnly(MISS);
    assertThat(settled("other." + SHOP)).containsOnly(NXDOMAIN);
    all.forEach(asker -> asker.island.restart());
    long requests = luna.partials.requestsSent();
    sea.run(120_000);
    assertThat(openTickets()).containsOnly(2L);
    assertThat(luna.partials.requestsSent()).isEqualTo(requests);

    lack();
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(NEW)).containsOnly(NXDOMAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatHasNoZoneAboveIt(boolean comes) {
    String name = "www.depot.earth.";
    earth.island.replica.entry(() -> earth.island.remove(Name.of("earth.")));
    earth.island.replica.entry(() -> setLacking("depot.earth.", "depot.earth."));
    sea.run(SETTLE_MS);
    assertThat(settled(name)).containsOnly(MISS);
    assertThat(openTickets()).containsOnly(1L);
    assertThat(settled("other.earth.")).containsOnly(Answer.Status.REFUSED);

    if (comes) {
      earth.add("depot.earth.", List.of(name));
    }
    earth.island.replica.entry(() -> setLacking("depot.earth."));
    sea.run(SETTLE_MS);
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(name)).containsOnly(comes ? OK : Answer.Status.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatAWildcardAboveTheCaveatStandsFor(boolean answeredBefore) {
    String name = "www.db.apps." + SHOP;
    if (answeredBefore) {
      assertThat(settled(name)).containsOnly(OK);
    }
    lack("db.apps." + SHOP);
    assertThat(settled(name)).containsOnly(MISS);
    assertThat(settled("other.apps." + SHOP)).containsOnly(OK);

    lack();
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(name)).containsOnly(OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {Type.A, Type.CNAME})
  void aLackingTypeMissesAloneAndNobodyIsAskedForIt(int added) {
    String name = "apps." + SHOP;
    lack(TypeMark.of(Name.of(name), added, false).toString());
    assertThat(settled(name)).containsOnly(MISS);
    assertThat(settled("a." + name)).containsOnly(OK);
    assertThat(settled(SHOP)).containsOnly(Answer.Status.NODATA);
    assertThat(all)
        .map(asker -> Lookup.answer(asker.island.zones(), Name.of(name), Type.MX, 0).status())
        .containsOnly(added == Type.A ? Answer.Status.NODATA : MISS);
    all.forEach(asker -> asker.island.restart());
    List<Long> requests = all.stream().map(asker -> asker.partials.requestsSent()).toList();
    sea.run(120_000);
    assertThat(openTickets()).containsOnly(1L);
    assertThat(all).map(asker -> asker.partials.requestsSent()).isEqualTo(requests);

    earth.update(SHOP, List.of(), List.of(name));
    lack();
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(name)).containsOnly(OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {Type.MX, Type.CNAME})
  void aWildcardsLackingTypeMissesOnlyWhereThatWildcardAnswers(int added) {
    String own = "own.apps." + SHOP;
    String made = "a.b.apps." + SHOP;
    earth.update(SHOP, List.of(), List.of(own));
    lack(TypeMark.of(Name.of("*.apps." + SHOP), added, false).toString());
    assertThat(List.of(own, made)).flatMap(this::settled).containsOnly(OK);
    assertThat(mailOf(own)).containsOnly(Answer.Status.NODATA);
    assertThat(mailOf(made)).containsOnly(MISS);
    all.forEach(asker -> asker.ask(made, Type.MX));
    sea.run(SETTLE_MS);
    assertThat(openTickets()).containsOnly(1L);

    lack();
    assertThat(openTickets()).containsOnly(0L);
    assertThat(mailOf(made)).containsOnly(Answer.Status.NODATA);
  }

  private List<Answer.Status> mailOf(String name) {
    return all.stream().map(asker -> asker.status(name, Type.MX)).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWildcardsNameIsParkedOnlyForAnIslandThatSaysItHeedsTheCaveat(boolean old) {
    Name name = Name.of("www.db.apps." + SHOP);
    lack("db.apps." + SHOP);
    ByteWriter message = new ByteWriter().u8(NameRequest.Message.TAG).varint(sea.now()).varint(1);
    message.raw(NameRequest.of(NameRequest.Kind.ASK, name, Turn.LAST).toBytes()).u8(0).varint(0);
    byte[] bytes = (old ? message : message.u8(1)).toBytes();

    luna.island.replica.entry(
        () -> luna.island.transport.send("earth", Transport.Channel.REQUEST, bytes));
    sea.run(SETTLE_MS);

    assertThat(luna.island.zone(SHOP).verdict(name) != null).isEqualTo(old);
    assertThat(luna.status(name.toString())).isEqualTo(MISS);
  }

  @Test
  void underACaveatAtItsApexAZoneAnswersWhatItHasAndAZoneBelowStillDenies() {
    earth.add("lab." + SHOP, List.of());
    lack(SHOP);
    assertThat(settled("www." + SHOP)).containsOnly(OK);
    assertThat(settled("a.apps." + SHOP)).containsOnly(OK);
    assertThat(settled(NEW)).containsOnly(MISS);
    assertThat(settled("a.lab." + SHOP)).containsOnly(NXDOMAIN);
  }

  @Test
  void aReplicaDeniesNothingUntilItHasTheVersionThatEndedTheCaveat() {
    assertThat(settled(NEW)).containsOnly(NXDOMAIN);
    lack(NEW);
    assertThat(settled(NEW)).containsOnly(MISS);
    for (Asker asker : all) {
      asker.island.watch(_ -> assertThat(asker.status(NEW)).isNotEqualTo(NXDOMAIN));
    }
    sea.network.bulkDelayMs = 2000;
    sea.network.open = (from, _) -> !from.equals("earth");
    earth.island.edit(SHOP, 300, 20, 100);
    earth.update(SHOP, List.of(), List.of(NEW));
    lack();
    sea.network.open = (_, _) -> true;
    sea.run(60_000);
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(NEW)).containsOnly(OK);
    assertThat(settled("a." + NEW)).containsOnly(NXDOMAIN);
  }

  @Test
  void anIslandThatWasNeverToldOfItIsNotSentADenial() {
    sea.network.lost = message -> message.channel() == Transport.Channel.DELTA;
    lack(NEW);
    luna.ask(NEW);
    sea.run(SETTLE_MS);
    assertThat(luna.island.zone(SHOP).verdict(Name.of(NEW))).isNull();
    lack();
    assertThat(luna.status(NEW)).isEqualTo(NXDOMAIN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatWasLostComesWithTheNextSession(boolean ends) {
    if (ends) {
      lack(NEW);
    }
    sea.network.lost = _ -> true;
    lack(ends ? new String[0] : new String[] {NEW});
    sea.network.lost = _ -> false;
    hub.island.order(new FeedCommand.Subscribe(Archipelago.patterns("wider.earth.")));
    sea.run(130_000);
    assertThat(List.of(hub.status(NEW), mars.status(NEW))).containsOnly(ends ? NXDOMAIN : MISS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherIslandsKnowNothingOfAHiddenZonesCaveats(boolean hiddenFirst) {
    if (!hiddenFirst) {
      lack(NEW);
    }
    earth.island.order(new FeedCommand.Hide(Archipelago.patterns(SHOP)));
    lack(NEW);
    sea.run(130_000);
    assertThat(settled(NEW)).containsExactly(MISS, NXDOMAIN, NXDOMAIN, NXDOMAIN);
    Name name = Name.of(NEW);
    assertThat(mars.island.zones().caveatsAt(name.wire(), 0, name.length())).isEmpty();

    earth.island.order(new FeedCommand.Publish(Archipelago.patterns(SHOP), List.of()));
    sea.run(130_000);
    assertThat(settled(NEW)).containsOnly(MISS);
  }

  @Test
  void aCaveatThatIsFoldedStillStopsAWildcard() {
    String name = "z10000.apps." + SHOP;
    earth.island.replica.entry(
        () ->
            IntStream.rangeClosed(0, 10_000)
                .mapToObj(i -> "z" + i + ".apps." + SHOP)
                .forEach(apex -> setLacking(apex, apex)));
    sea.run(SETTLE_MS);
    assertThat(settled(name)).containsOnly(MISS);
    assertThat(settled("www." + SHOP)).containsOnly(OK);

    earth.island.replica.entry(() -> setLacking(name));
    sea.run(SETTLE_MS);
    assertThat(openTickets()).containsOnly(0L);
    assertThat(settled(name)).containsOnly(OK);
  }

  @Test
  void pastTenThousandTheZoneAboveDeniesNothingUntilTheRestHaveCome() {
    earth.island.replica.entry(
        () ->
            IntStream.rangeClosed(0, 10_001)
                .mapToObj(i -> "z" + i + "." + SHOP)
                .forEach(apex -> setLacking(apex, apex)));
    sea.run(SETTLE_MS);
    assertThat(settled("z10001." + SHOP)).containsOnly(MISS);
    assertThat(settled("www." + SHOP)).containsOnly(OK);

    earth.island.replica.entry(() -> setLacking("z10000." + SHOP));
    assertThat(settled("z10001." + SHOP)).containsOnly(MISS);
    long bytes = sea.bytes("earth", "hub");
    earth.island.replica.entry(() -> setLacking("z10001." + SHOP));
    assertThat(settled("z10001." + SHOP)).containsOnly(NXDOMAIN);
    assertThat(sea.bytes("earth", "hub") - bytes).isLessThan(1000);
    assertThat(settled("z9999." + SHOP)).containsOnly(MISS);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void norDoesAHubParkItForSuchAnIsland(boolean old, boolean askedBefore) {
    Name name = Name.of("www.db.apps." + SHOP);
    for (Asker asker : List.of(hub, mars)) {
      asker.island.order(new FeedCommand.Unsubscribe(Archipelago.patterns(SHOP)));
    }
    mars.partials.sources().trust(Set.of("hub"));
    sea.run(70_000);
    assertThat(settled("a." + SHOP)).containsOnly(NXDOMAIN);
    lack("db.apps." + SHOP);
    if (askedBefore) {
      hub.ask(name.toString());
      sea.run(SETTLE_MS);
    }
    sea.network.damage = sent -> old && sent.from().equals("mars") ? withoutLastByte(sent) : sent;

    mars.ask(name.toString());
    sea.run(SETTLE_MS);

    assertThat(mars.partials.sources().report("earth").source()).isEqualTo("hub");
    assertThat(mars.island.zone(SHOP).verdict(name) != null).isEqualTo(old);
    assertThat(List.of(hub, mars)).allMatch(asker -> asker.status(name.toString()) == MISS);
  }

  /** Makes a message of requests that of version 0.7. */
  private static StreamMessage withoutLastByte(StreamMessage sent) {
    byte[] bytes = sent.bytes();
    Envelope envelope = sent.channel() == Transport.Channel.REQUEST ? Envelope.read(bytes) : null;
    return envelope == null
            || envelope.kind() != Envelope.Kind.ASKING
            || envelope.body()[0] != NameRequest.Message.TAG
        ? sent
        : new StreamMessage(
            sent.from(), sent.to(), sent.channel(), Arrays.copyOf(bytes, bytes.length - 1));
  }
}
