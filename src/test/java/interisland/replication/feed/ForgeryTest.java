package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.codec.MalformedException;
import interisland.cluster.state.IslandState;
import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport;
import interisland.dtn.stream.Transport;
import interisland.origin.zones.OwnZoneCommand;
import interisland.origin.zones.OwnZones;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.SessionStream;
import interisland.zone.Head;
import interisland.zone.Zones;
import interisland.zone.delta.CopyCodec;
import interisland.zone.delta.DeltaCodec;
import interisland.zone.lookup.Overrides;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The hub's messages to Ceres are held back, and the test hands over changed or old ones. */
class ForgeryTest {
  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub", "*.");
  private final Island ceres = sea.found("ceres", "*.");

  @BeforeEach
  void fill() {
    earth.add("other.earth", 0); // so that no change below begins a run, and brings a heartbeat
    sea.awaitEqual("other.earth", earth, hub, ceres);
    sea.awaitEqual("earth", earth, hub, ceres);
    sea.awaitEqual("hub", hub, ceres);
    sea.network.delayMs = 0;
  }

  /** What the hub sends Ceres about Earth's zones after a change, which Ceres has not yet had. */
  private List<FeedEnvelope> intercept(Runnable change, long millis) {
    sea.network.sent.clear();
    change.run();
    sea.scheduler.runUntil(() -> !messagesToCeres().isEmpty(), millis);
    return messagesToCeres();
  }

  private List<FeedEnvelope> messagesToCeres() {
    return sea.network.sent.stream()
        .filter(
            message ->
                message.from().equals("hub")
                    && message.to().equals("ceres")
                    && message.channel() == Transport.Channel.DELTA)
        .map(message -> FeedEnvelope.decode(message.bytes()))
        .filter(envelope -> envelope.origin().equals("earth"))
        .toList();
  }

  private void hand(FeedEnvelope like, byte[] body) {
    FeedEnvelope envelope = new FeedEnvelope(like.origin(), like.session(), 0, false, body);
    ceres.transport.receive(
        new MemoryTransport.StreamMessage(
            "hub", "ceres", Transport.Channel.DELTA, envelope.encode()));
  }

  private void handWaiting(FeedEnvelope like, SessionStream lane) {
    FeedEnvelope envelope =
        new FeedEnvelope(like.origin(), like.session(), 1000, false, like.body());
    ceres.transport.receive(
        new MemoryTransport.StreamMessage("hub", "ceres", lane.channel, envelope.encode()));
  }

  private void assertRejectedAndRecovers(Zones before, String reason) {
    assertThat(ceres.zones()).isSameAs(before);
    sea.network.open = (from, to) -> !to.equals("ceres");
    sea.run(1100);
    assertThat(ceres.alarms())
        .singleElement()
        .asString()
        .startsWith("feed-rejected earth: a message from hub")
        .contains(reason);
    sea.network.open = (from, to) -> true;
    earth.edit("earth");
    sea.awaitEqual("earth", earth, ceres);
    sea.run(1100);
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void otherTransactionsUnderTheOriginsSealAreRejected() {
    FeedEnvelope real = intercept(() -> earth.edit("earth"), 1000).getFirst();
    Island accomplice = new Archipelago("earth-hub").found("earth");
    accomplice.edit("earth", 1, 2, 9);
    byte[] other = DeltaCodec.encode(accomplice.ledger.history(Name.of("earth"), 0, 1 << 20));
    Zones before = ceres.zones();
    hand(
        real,
        new FeedMessage.Segment(
                ((FeedMessage.Segment) FeedMessage.decode(real.body())).groups(), other)
            .encode());
    assertRejectedAndRecovers(before, "not what earth signed");
  }

  @Test
  void aHubsCheckDoesNotStandInForTheSignature() {
    FeedEnvelope real = intercept(() -> earth.edit("earth"), 1000).getFirst();
    Island accomplice = new Archipelago("earth-hub").found("earth");
    accomplice.edit("earth", 1, 2, 9);
    byte[] other = DeltaCodec.encode(accomplice.ledger.history(Name.of("earth"), 0, 1 << 20));
    var groups = ((FeedMessage.Segment) FeedMessage.decode(real.body())).groups();
    byte[] leaf =
        Seal.headLeaf(groups.getFirst().items().get(0).id(), accomplice.zone("earth").head());
    byte[] check =
        groups
            .getFirst()
            .seal()
            .withStamp(earth.feeds.ancestry().ofOwn(Name.of("earth")).changed())
            .check("earth", earth.replica.state.epoch(), new TreeMap<>(Map.of(0, leaf)));
    Zones before = ceres.zones();
    hand(real, new FeedMessage.Segment(groups, other, check).encode());
    assertRejectedAndRecovers(before, "not what earth signed");
  }

  @Test
  void aReplayedSegmentIsRejected() {
    FeedEnvelope real = intercept(() -> earth.edit("earth"), 1000).getFirst();
    sea.awaitEqual("earth", earth, ceres);
    Zones before = ceres.zones();
    hand(real, real.body());
    assertRejectedAndRecovers(before, "because");
  }

  @Test
  void aReplayedHeartbeatIsRejected() {
    FeedEnvelope real = intercept(() -> {}, 70_000).getFirst();
    sea.run(70_000);
    Zones before = ceres.zones();
    hand(real, real.body());
    assertRejectedAndRecovers(before, "older than one");
  }

  @Test
  void aHeartbeatWithoutTheChangeThatItListsIsRejected() {
    earth.edit("earth");
    sea.run(1000);
    FeedEnvelope real = intercept(() -> {}, 70_000).getFirst();
    FeedMessage.Bulletin bulletin = (FeedMessage.Bulletin) FeedMessage.decode(real.body());
    assertThat(bulletin.entries()).hasSize(1);
    Zones before = ceres.zones();
    hand(
        real,
        new FeedMessage.Bulletin(bulletin.beat(), false, List.of(), List.of(), bulletin.timeline())
            .encode());
    assertRejectedAndRecovers(before, "not what earth signed");
  }

  @Test
  void aCopyWithOtherRecordsIsRejected() {
    sea.run(6000);
    FeedEnvelope real =
        intercept(() -> ceres.order(new FeedCommand.Refill(Name.of("earth"))), 20_000).getFirst();
    FeedMessage.Sealed<FeedMessage.CopyEnd> group =
        ((FeedMessage.CopyEnds) FeedMessage.decode(real.body())).groups().getFirst();
    FeedMessage.CopyEnd end = group.items().get(0);
    byte[] other = CopyCodec.encode(Archipelago.zone("earth", 6, 1)).next();
    group
        .items()
        .put(
            0,
            new FeedMessage.CopyEnd(
                new FeedMessage.Part(end.last().id(), 0, other),
                end.head(),
                end.changed(),
                end.confirmedAt(),
                true));
    Zones before = ceres.zones();
    hand(real, new FeedMessage.CopyEnds(List.of(group)).encode());
    assertRejectedAndRecovers(before, "not what earth signed");
  }

  @Test
  void aHubsPartsAreNotUnpackedBeforeTheirSealHasBeenChecked() {
    sea.network.damage =
        message -> {
          FeedEnvelope old =
              message.channel() == Transport.Channel.COPY
                  ? FeedEnvelope.decode(message.bytes())
                  : null;
          if (old == null
              || !message.to().equals("ceres")
              || !(FeedMessage.decode(old.body()) instanceof FeedMessage.Part part)) {
            return message;
          }
          byte[] junk = new FeedMessage.Part(part.id(), part.index(), new byte[9]).encode();
          byte[] bytes =
              new FeedEnvelope("earth", old.session(), old.after(), false, junk).encode();
          return new MemoryTransport.StreamMessage(
              message.from(), "ceres", message.channel(), bytes);
        };
    earth.add("big.earth", 40_000);

    assertThat(sea.scheduler.runUntil(() -> !ceres.alarms().isEmpty(), 60_000)).isTrue();

    assertThat(ceres.alarms()).singleElement().asString().contains("not what earth signed");
    assertThat(ceres.zone("big.earth").whole()).isFalse();
    sea.network.damage = message -> message;
    sea.awaitEqual("big.earth", earth, hub, ceres);
  }

  @Test
  void noIslandCanHaveOrOfferAZoneAtTheOverridesApex() {
    Archipelago pair = new Archipelago("invalid-luna");
    Island owner = pair.found("invalid");
    Island luna = pair.found("luna", "*.");
    IslandState state = owner.replica.state;
    state.add(new OwnZones(state, owner.ledger, owner.directory::federation, _ -> {}, _ -> false));
    String apex = Overrides.APEX.toString();
    byte[] part = CopyCodec.encode(Archipelago.zone(apex, 3, 1)).next();

    assertThatThrownBy(
            () ->
                owner.order(
                    new OwnZoneCommand.Add(Overrides.APEX, 1, 0, part, true, 60_000, false)))
        .hasMessageContaining("reserved for overrides");

    // An earlier version took it.
    owner.add(apex, 3);
    owner.edit(apex);
    owner.edit("invalid");
    pair.awaitEqual("invalid", owner, luna);
    pair.run(70_000);
    assertThat(luna.zone(apex)).isNull();
    assertThat(luna.alarms()).isEmpty();
  }

  @Test
  void aMessageThatWaitsForOneNeverSentDoesNotStopTheFeed() {
    FeedEnvelope real = intercept(() -> earth.edit("earth"), 1000).getFirst();
    handWaiting(real, SessionStream.QUICK);
    earth.edit("earth");
    sea.awaitEqual("earth", earth, ceres);
  }

  @Test
  void lanesThatWaitForEachOtherAreRejected() {
    FeedEnvelope real = intercept(() -> earth.edit("earth"), 1000).getFirst();
    Zones before = ceres.zones();
    handWaiting(real, SessionStream.QUICK);
    handWaiting(real, SessionStream.BULK);
    assertRejectedAndRecovers(before, "each lane waits for the other");
  }

  @Test
  void anIslandCannotSpeakForAZoneUnderAnothersSuffix() {
    hub.add("bank.earth", 3);
    hub.add("bank.hub", 3);
    sea.awaitEqual("bank.hub", hub, ceres);
    assertThat(ceres.zone("bank.earth")).isNull();
  }

  @Test
  void aLongerSuffixTakesAZoneFromItsFormerOrigin() {
    earth.add("bank.earth", 3);
    sea.awaitEqual("bank.earth", earth, ceres);
    sea.offer("bank.earth", "hub");
    sea.run(5000);
    assertThat(ceres.zone("bank.earth").info().withheld()).isTrue();
    assertThat(ceres.zones().claim(Name.of("bank.earth")).island()).isEqualTo("hub");
    hub.add("bank.earth", 9);
    sea.run(5000);
    // Both origins gave serial 1 to different records.
    assertThat(ceres.zone("bank.earth").head()).isEqualTo(hub.zone("bank.earth").head());
    assertThat(ceres.zone("bank.earth").info().barred()).isTrue();
    hub.edit("bank.earth");
    sea.awaitEqual("bank.earth", hub, ceres);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void damagedMessagesOfEveryKindChangeNothingButWhatTheOriginSigned(int seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 300; round++) {
      int zone = round;
      Runnable change =
          round % 3 == 0
              ? () -> earth.add("z" + zone % 2 + ".earth", 2)
              : () -> earth.edit("earth");
      sea.network.sent.clear();
      change.run();
      // Ceres goes round a hub that fails it, so take whichever message is for Ceres.
      int wanted = random.nextInt(2) + 1;
      Supplier<List<MemoryTransport.StreamMessage>> messages =
          () ->
              sea.network.sent.stream()
                  .filter(message -> message.to().equals("ceres") || message.from().equals("ceres"))
                  .toList();
      sea.scheduler.runUntil(() -> messages.get().size() >= wanted, 6000);
      for (MemoryTransport.StreamMessage message : messages.get()) {
        byte[] damaged = Arrays.copyOf(message.bytes(), message.bytes().length - random.nextInt(2));
        damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
        if (message.channel() == Transport.Channel.CONTROL) {
          assertThat(catchThrowable(() -> Control.decode(damaged)))
              .satisfiesAnyOf(
                  thrown -> assertThat(thrown).isNull(),
                  thrown -> assertThat(thrown).isInstanceOf(MalformedException.class));
        } else if (catchThrowable(() -> assertThat(FeedEnvelope.decode(damaged).more()).isFalse())
            == null) {
          sea.islands
              .get(message.to())
              .transport
              .receive(
                  new MemoryTransport.StreamMessage(
                      message.from(), message.to(), message.channel(), damaged));
        }
      }
      Head shown = ceres.zone("earth").head();
      assertThat(shown).isEqualTo(earth.ledger.headAt(Name.of("earth"), shown.sequence()));
      sea.skippedMs += 30_000;
      sea.run(500);
    }
    sea.awaitEqual("earth", earth, ceres);
  }
}
