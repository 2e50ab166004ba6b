package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.zone.Head;
import interisland.zone.journal.Ledger;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No serial is skipped without an operator's order (P4). */
class StoppedZoneTest {
  private static final String BAD = "bad.earth.";
  private static final Name APEX = Name.of(BAD);

  /** The number of that zone in Earth's list. */
  private static final long ID = 2;

  private final Archipelago sea = new Archipelago("earth-hub", "hub-mars");
  private Island earth;
  private Island hub;
  private Island mars;
  private Head before;

  private void fill() {
    earth = sea.found("earth");
    hub = sea.found("hub");
    mars = sea.found("mars", "earth.", "*.earth.");
    earth.add(BAD, 3);
    earth.edit(BAD);
    sea.awaitEqual(BAD, earth, hub, mars);
    sea.run(10_000);
    before = mars.zone(BAD).head();
  }

  /** Every segment for this island that has a transaction of the bad zone fails there. */
  private void spoilFor(String island) {
    sea.network.damage =
        message -> {
          FeedEnvelope old =
              message.channel() == Transport.Channel.DELTA
                  ? FeedEnvelope.decode(message.bytes())
                  : null;
          if (old == null
              || !message.to().equals(island)
              || !(FeedMessage.decode(old.body()) instanceof FeedMessage.Segment segment)
              || FeedMessage.items(segment.groups()).noneMatch(run -> run.id() == ID)) {
            return message;
          }
          byte[] body =
              new FeedMessage.Segment(segment.groups(), new byte[1], new byte[0]).encode();
          byte[] bytes =
              new FeedEnvelope("earth", old.session(), old.after(), false, body).encode();
          return new StreamMessage(message.from(), message.to(), message.channel(), bytes);
        };
  }

  /** More than is kept once every subscriber has it. */
  private void writeLongHistory() {
    for (int i = 0; i < 9; i++) {
      earth.edit(BAD, 10, 400, 250);
    }
  }

  private void stopAt(Island island) {
    spoilFor(island.name);
    sea.network.open = (_, _) -> false;
    earth.edit("earth.");
    earth.edit(BAD);
    sea.network.open = (_, _) -> true;
    sea.run(200_000);
    island.restart();
    earth.restart();
    earth.edit("earth.");
    earth.edit(BAD);
    sea.awaitEqual("earth.", earth, hub, mars);
    sea.run(100_000);

    assertThat(island.shows(BAD, before)).isTrue();
    assertThat(island.ageMs(BAD)).isGreaterThan(290_000);
    assertThat(island.alarms())
        .singleElement()
        .asString()
        .startsWith("zone-stopped earth: 1 zone(s), among them " + BAD)
        .contains("interisland refill " + BAD);
    assertThat(earth.alarms()).isEmpty();
  }

  /** Counts the full copies that replace a zone from now on. */
  private static List<Name> copiesAt(Island island) {
    List<Name> replaced = new ArrayList<>();
    island.ledger.listen(
        new Ledger.Listener() {
          @Override
          public void committed(Name apex, Head head, Ledger.Owners owners) {}

          @Override
          public void replaced(Name apex) {
            replaced.add(apex);
          }
        });
    return replaced;
  }

  @Test
  void aTransactionThatNeverAppliesStopsItsZoneAloneUntilARefillIsOrdered() {
    fill();
    // Mars will go round the hub, which then keeps only what it wants for itself.
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    stopAt(mars);

    mars.order(new FeedCommand.Refill(APEX));

    sea.awaitEqual(BAD, earth, mars);
    sea.run(2000);
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aRetryGoesOnFromTheSameSerialHoweverLongTheZoneStood() {
    fill();
    List<Name> copies = copiesAt(mars);
    assertThatThrownBy(() -> hub.order(new FeedCommand.Retry(APEX)))
        .hasMessageContaining("has not stopped");
    stopAt(hub);
    hub.order(new FeedCommand.Retry(APEX));
    sea.run(100_000);
    assertThat(hub.alarms()).singleElement().asString().startsWith("zone-stopped");
    writeLongHistory();
    sea.run(60_000);

    sea.network.damage = message -> message;
    hub.order(new FeedCommand.Retry(APEX));

    sea.awaitEqual(BAD, earth, hub, mars);
    assertThat(copies).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"hub", "mars"})
  void aStoppedZoneRetriesUnaskedAndItsFailuresEndNoSession(String name) {
    fill();
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.", BAD)));
    Island island = sea.islands.get(name);
    List<Name> copies = copiesAt(mars);
    stopAt(island);
    // The island is to fail as if the fault were its own, with no sign of damage on the way.
    sea.network.damage = sea.network.damage.andThen(StoppedZoneTest::withoutTrail)::apply;
    letPass(2); // it returns to its hub, if it has one
    sea.network.sent.clear();

    for (int hour = 0; hour < 4; hour++) {
      earth.edit(BAD);
      earth.edit("earth.");
      letPass(1);
      island.restart();
    }
    assertThat(saidBy(island)).noneMatch(Control.Open.class::isInstance);
    assertThat(saidBy(island))
        .filteredOn(
            body ->
                body instanceof Control.Steer steer
                    && steer.positions().getFirst().mode() == Control.Mode.APART)
        .as("retries, whose pauses have grown from 10 minutes to over an hour")
        .hasSizeBetween(1, 2);
    assertThat(island.alarms()).anyMatch(alarm -> alarm.startsWith("zone-stopped"));
    assertThat(island.shows(BAD, before)).isTrue();
    sea.awaitEqual("earth.", earth, hub, mars);

    sea.network.damage = StoppedZoneTest::withoutTrail;
    letPass(6);
    sea.awaitEqual(BAD, earth, hub, mars);
    assertThat(copies).isEmpty();
    assertThat(island.alarms()).isEmpty();
  }

  private void letPass(int hours) {
    for (int minutes = 0; minutes < 60 * hours; minutes += 5) {
      sea.skippedMs += 298_000;
      sea.run(2000);
    }
  }

  private static StreamMessage withoutTrail(StreamMessage message) {
    if (message.channel() != Transport.Channel.DELTA) {
      return message;
    }
    FeedEnvelope old = FeedEnvelope.decode(message.bytes());
    byte[] bytes =
        new FeedEnvelope(
                old.origin(),
                old.session(),
                old.after(),
                old.more(),
                null,
                null,
                old.pulse(),
                old.body())
            .encode();
    return new StreamMessage(message.from(), message.to(), message.channel(), bytes);
  }

  private List<Control.Body> saidBy(Island island) {
    return sea.network.sent.stream()
        .filter(
            sent -> sent.from().equals(island.name) && sent.channel() == Transport.Channel.CONTROL)
        .map(sent -> Control.decode(sent.bytes()).body())
        .toList();
  }

  @Test
  void anIslandThatALostHubNeverHeardConfirmItsCopySkipsNothing() {
    earth = sea.found("earth");
    hub = sea.found("hub", "*.earth.");
    earth.add(BAD, 3);
    earth.edit(BAD);
    sea.awaitEqual(BAD, earth, hub);
    mars = sea.found("mars", "*.earth.");
    sea.awaitEqual(BAD, earth, mars);
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    List<Name> copies = copiesAt(mars);
    sea.run(30_000);
    assertThat(earth.feeds.trace(APEX, 2).confirmed()).containsExactly("earth", "hub");
    assertThat(earth.feeds.trace(APEX, 2).waiting()).containsExactly("mars");
    writeLongHistory();
    sea.awaitEqual(BAD, earth, hub);
    sea.run(60_000);

    sea.found("hub", "*.earth.");

    assertMarsCatchesUpWithNo(copies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneBehindARemovedHubThatWasItselfBehindAHub(boolean firstHoldsIt) {
    sea.federation = Archipelago.federation("earth-hub", "hub-outer", "outer-mars");
    earth = sea.found("earth");
    hub = sea.found("hub", firstHoldsIt ? BAD : "earth.");
    Island outer = sea.found("outer");
    mars = sea.found("mars", BAD);
    earth.add(BAD, 3);
    sea.awaitEqual(BAD, earth, mars);
    sea.run(60_000);
    List<Name> copies = copiesAt(mars);
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    writeLongHistory();
    sea.awaitEqual(BAD, earth, outer);

    remove("outer", "earth-hub", "hub-mars");

    assertMarsCatchesUpWithNo(copies);
  }

  private void remove(String island, String... linksLeft) {
    sea.islands.remove(island);
    sea.replan(
        new Federation(
            sea.federation.parties().stream()
                .filter(party -> !party.name().equals(island))
                .toList(),
            Archipelago.federation(linksLeft).contacts()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHistoryThatALostHubKeptIsKeptByTheOrigin(boolean removed) {
    fill();
    List<Name> copies = copiesAt(mars);
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    writeLongHistory();
    sea.awaitEqual(BAD, earth, hub);
    hub.order(new FeedCommand.Refill(Name.of("earth.")));
    sea.run(60_000);

    if (removed) {
      remove("hub", "earth-mars");
    } else {
      sea.found("hub", "*.earth.");
    }

    assertMarsCatchesUpWithNo(copies);
  }

  private void assertMarsCatchesUpWithNo(List<Name> copies) {
    Head held = mars.zone(BAD).head();
    sea.run(60_000);
    earth.restart();
    earth.edit(BAD);
    sea.run(60_000);
    sea.network.open = (_, _) -> true;

    sea.awaitEqual(BAD, earth, mars);
    assertThat(copies).isEmpty();
    sea.run(60_000);
    assertThat(earth.feeds.status().subscribers()).allMatch(each -> each.backlogBytes() == 0);
    assertThat(earth.ledger.oldestSequence(APEX)).isGreaterThan(held.sequence());
  }
}
