package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dtn.stream.Echo;
import interisland.dtn.stream.MemoryTransport;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.wire.NameRequest;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.ReplySection;
import interisland.ticket.Island;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class PartialsTest {
  private static final String WWW = "www.earth. 60 IN A 192.0.2.1";
  private static final String MOVED = "www.earth. 60 IN A 192.0.2.2";

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void holdOneName() {
    earth.create("earth.", WWW, "mail.earth. 60 IN A 192.0.2.25");
    mars.ask("www.earth");
    world.settle();
  }

  private long ageMs() {
    return mars.lookUp("www.earth").zones().getFirst().ageMs();
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth.", "kids.earth."})
  void anApexIsAskedForOnceThoughOneOfItsZonesIsSealedLater(String busy) {
    earth.edit("earth.", "+kids.earth. 60 IN NS ns.nowhere.");
    earth.create("kids.earth.", "kids.earth. 60 IN A 192.0.2.3");
    mars.ask("x.kids.earth");
    world.settle();
    mars.replica.entry(
        () ->
            IntStream.range(0, 3000)
                .forEach(i -> mars.partials.want(Name.of(i + ".cdn." + busy), Type.A, false)));
    world.settle();
    long before = mars.partials.requestsSent();
    world.network.bytesPerSecond = 5000;
    earth.edit(busy, "+*.cdn." + busy + " 60 IN A 192.0.2.4");

    List<String> tickets = List.of(mars.ask("kids.earth"), mars.ask("kids.earth DS"));
    world.scheduler.runFor(60_000);

    assertThat(tickets).allMatch(mars::isAnswered);
    assertThat(mars.records("kids.earth")).hasSize(1);
    assertThat(mars.partials.requestsSent()).isEqualTo(before + 1);
    assertThat(mars.partials.isComing(Name.of("kids.earth"), Type.A)).isFalse();
  }

  @Test
  void aNameOfASignedZoneBringsTheKeysAboveItInTheSameRoundTrip() {
    String signature = " 60 IN RRSIG SOA 13 1 60 9000 1 1 earth. AQNR";
    String key = " 60 IN DNSKEY 257 3 13 AQNR";
    earth.edit(
        "earth.",
        "+earth." + signature,
        "+earth." + key,
        "+kids.earth. 60 IN NS ns.earth.",
        "+kids.earth. 60 IN DS 1 8 1 " + "ab".repeat(20));
    earth.create("kids.earth.", "kids.earth." + signature, "kids.earth." + key);
    world.settle();
    long before = mars.partials.requestsSent();
    mars.replica.entry(() -> mars.partials.want(Name.of("x.kids.earth"), Type.A, false));
    world.settle();
    assertThat(mars.partials.requestsSent()).isEqualTo(before + 1);
    Name kids = Name.of("kids.earth.");
    assertThat(mars.zone("kids.earth.").verdict(kids).records())
        .anyMatch(each -> each.type() == Type.DNSKEY);
    assertThat(mars.zone("earth.").verdict(kids).records())
        .anyMatch(each -> each.type() == Type.DS);
    assertThat(mars.zone("earth.").verdict(kids.parent()).records())
        .anyMatch(each -> each.type() == Type.DNSKEY);
  }

  @Test
  void aBacklogOfNamesIsAskedForAndTakenInNoFasterThanAMajorityAppliesIt() {
    world.link(false);
    int names = 40_000;
    mars.replica.entry(
        () ->
            IntStream.range(0, names)
                .forEach(i -> mars.partials.want(Name.of("n" + i + ".earth"), Type.A, false)));
    mars.replica.appliedByMajority = mars.replica.state.position();
    world.link(true);
    world.settle();
    long asked = mars.partials.requestsSent();
    assertThat(asked).isBetween(1000L, names - 1L);
    assertThat(mars.zone("earth.").size()).isLessThan(asked);

    mars.replica.appliedByMajority = Long.MAX_VALUE;
    world.settle();
    assertThat(mars.partials.requestsSent()).isEqualTo(names + 1);
    assertThat(mars.zone("earth.").size()).isEqualTo(names + 1);
  }

  @Test
  void smallRepliesThatARelayHeldBehindALargeOneAreTakenInTogether() {
    mars.replica.entry(
        () ->
            IntStream.range(0, 500)
                .forEach(i -> mars.partials.want(Name.of("n" + i + ".earth"), Type.A, false)));
    world.network.delayMs = 500;
    world.scheduler.runFor(400);

    world.network.notBeforeNanos = mars.replica.state.loop().nanos() + 21_000_000_000L;
    for (int i = 0; i < 100; i++) {
      earth.edit("earth.", "-" + (i % 2 == 0 ? WWW : MOVED), "+" + (i % 2 == 0 ? MOVED : WWW));
      world.scheduler.runFor(200);
    }
    assertThat(mars.zone("earth.").size()).isOne();
    world.settle();

    assertThat(mars.zone("earth.").size()).isEqualTo(501);
    assertThat(Serials.of(mars.zone("earth.").soa())).isEqualTo(101);
  }

  @Test
  void aBlackoutsChangesShowAllAtOnceThoughTheyTakeManyMessages() {
    earth.edit("earth.", "+*.earth. 60 IN A 192.0.2.3");
    List<String> names = IntStream.range(0, 3000).mapToObj(i -> "n" + i + ".earth").toList();
    names.forEach(mars::ask);
    world.settle();
    world.link(false);
    earth.edit("earth.", "-*.earth. 60 IN A 192.0.2.3");
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    long before = world.messages(Transport.Channel.REPLY);
    world.link(true);

    world.scheduler.runUntil(
        () -> {
          boolean moved = Serials.of(mars.zone("earth.").soa()) != 2;
          assertThat(mars.lookUp("n0.earth").status())
              .isEqualTo(moved ? Status.NXDOMAIN : Status.OK);
          return moved;
        },
        10_000);

    assertThat(world.messages(Transport.Channel.REPLY) - before).isGreaterThan(5);
    assertThat(names).allMatch(name -> mars.lookUp(name).status() == Status.NXDOMAIN);
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
  }

  @Test
  void heartbeatsKeepIdleZonesFreshAtNoCostEach() {
    for (int i = 0; i < 200; i++) {
      earth.create("z" + i + ".earth.");
      mars.ask("z" + i + ".earth");
    }
    world.settle();
    world.network.sent.clear();
    world.scheduler.runFor(200_000);
    int echoBytes = Echo.NONE.write(new ByteWriter()).size();
    assertThat(world.network.sent)
        .isNotEmpty()
        .allMatch(message -> message.bytes().length - echoBytes < 20);
    assertThat(ageMs()).isLessThan(61_000);

    world.link(false);
    world.skippedMs = 2 * Island.STALE_AFTER_MS;
    assertThat(mars.lookUp("www.earth").stale()).isTrue();
    world.link(true);
    world.settle();
    assertThat(mars.lookUp("www.earth").stale()).isFalse();
  }

  @Test
  void namesFollowZonesThatAreAddedReplacedAndRemoved() {
    earth.create("www.earth.", MOVED);
    world.settle();
    mars.ask("x.www.earth");
    world.settle();
    assertThat(mars.records("www.earth")).containsExactly(MOVED);

    earth.create("www.earth.", "x.www.earth. 60 IN A 192.0.2.7");
    world.settle();
    assertThat(mars.lookUp("www.earth").status()).isEqualTo(Status.NODATA);
    assertThat(mars.records("x.www.earth")).hasSize(1);

    earth.replica.entry(() -> earth.ledger.remove(Name.of("www.earth")));
    world.settle();
    assertThat(mars.zone("www.earth.")).isNull();
    assertThat(mars.records("www.earth")).containsExactly(WWW);
    assertThat(mars.lookUp("x.www.earth").status()).isEqualTo(Status.NXDOMAIN);
  }

  @Test
  void anUnusedNameIsDroppedAndAUsedOneStays() {
    mars.ask("mail.earth");
    for (int day = 0; day < 50; day++) {
      mars.partials.usage().accept(Name.of("www.earth").hash());
      world.settle();
      if (day < 38 || day > 45) {
        assertThat(mars.lookUp("mail.earth").status())
            .as("on day %d", day)
            .isEqualTo(day < 38 ? Status.OK : Status.MISS);
      }
      assertThat(mars.records("www.earth")).containsExactly(WWW);
      world.skippedMs += Holdings.DAY_MS;
    }
    world.settle();
    assertThat(mars.lookUp("mail.earth").status()).isEqualTo(Status.MISS);
    assertThat(mars.records("www.earth")).containsExactly(WWW);
  }

  @Test
  void aZoneThatWasWholeShowsNoOlderSequence() {
    world.network.delayMs = 1000;
    String id = mars.ask("mail.earth");
    world.scheduler.runFor(1500);
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    Zone shown = earth.zone("earth.");
    mars.replica.entry(() -> mars.zones.installPartial(shown.apex(), shown.info(), shown.head()));

    assertThat(world.scheduler.runUntil(() -> mars.zone("earth.").size() > 0, 5000)).isTrue();
    assertThat(mars.lookUp("mail.earth").status()).isEqualTo(Status.MISS);
    world.settle();
    assertThat(mars.lookUp("mail.earth").zones().getFirst().serial()).isEqualTo(2);
    assertThat(mars.isAnswered(id)).isTrue();
  }

  @Test
  void aZoneHeldWholeEndsItsSubscriptions() {
    mars.copy(earth, "earth.");
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    world.settle();
    world.network.sent.clear();
    earth.edit("earth.", "+" + WWW);
    world.scheduler.runFor(200_000);
    assertThat(world.network.sent).isEmpty();
    assertThat(mars.zone("earth.").whole()).isTrue();
  }

  @Test
  void aRestoredOriginShowsNothingUntilItIsAdopted() {
    world.link(false);
    String id = mars.ask("mail.earth");
    // The old island's process would otherwise go on sending heartbeats.
    earth.replica.entry(earth.partials::restored);
    Island restored = new Island(world, "earth");
    restored.replica.state.found(2, world.clock.now());
    restored.create("earth.", MOVED);
    world.link(true);
    world.scheduler.runFor(200_000);
    assertThat(mars.records("www.earth")).containsExactly(WWW);
    assertThat(ageMs()).isGreaterThan(200_000);
    assertThat(mars.isAnswered(id)).isFalse();

    mars.adoptedEpoch = 2;
    world.settle();
    assertThat(mars.records("www.earth")).containsExactly(MOVED);
    assertThat(ageMs()).isLessThan(63_000);
    assertThat(mars.isAnswered(id)).isTrue();
  }

  @Test
  void aRestoredIslandWithholdsItsNamesAndAsksAgain() {
    mars.replica.entry(mars.partials::restored);
    assertThat(mars.lookUp("www.earth").status()).isEqualTo(Status.MISS);
    world.settle();
    assertThat(mars.records("www.earth")).containsExactly(WWW);
  }

  @Test
  void aVerdictThatTheOriginLacksComesWhenItIsKnown() {
    Name apex = Name.of("out.earth");
    Name name = Name.of("x.out.earth");
    Zone model = Island.build("out.earth.", 5, "x.out.earth. 60 IN A 192.0.2.8");
    Zone like = earth.zone("earth.");
    List<Name> wanted = new ArrayList<>();
    earth.partials.resolveWith((zone, missing, turn) -> wanted.add(missing));
    earth.replica.entry(() -> earth.zones.installPartial(apex, like.info(), like.head()));
    String id = mars.ask("x.out.earth");
    world.settle();
    assertThat(wanted).containsExactly(name);
    assertThat(mars.isAnswered(id)).isFalse();

    earth.replica.entry(
        () -> {
          earth.zones.hold(apex, name, model.verdict(name));
          earth.zones.advance(apex, model.soa(), like.head());
          earth.partials.changed(apex, List.of(name));
        });
    world.settle();
    assertThat(mars.isAnswered(id)).isTrue();
    assertThat(mars.records("x.out.earth")).hasSize(1);
  }

  @Test
  void anIslandCannotReplyForAnothersZone() {
    earth.edit("earth.", "-" + WWW, "+" + MOVED);
    world.network.sent.clear();
    world.scheduler.runUntil(() -> !world.network.sent.isEmpty(), 5000);
    byte[] message = world.network.sent.getFirst().bytes();
    mars.transport.receive(
        new MemoryTransport.StreamMessage("luna", "mars", Transport.Channel.REPLY, message));
    assertThat(mars.records("www.earth")).containsExactly(WWW);
    assertThat(mars.replica.state.alarms().active()).hasSize(1);
  }

  /** An old origin sends one to an island that asked it only for what it has yet to answer. */
  @Test
  void aSectionWithNoRecordsOfAZoneThatHasMovedRaisesNoAlarm() {
    var dropped = new ReplySection.Item(Name.of("www.earth"), null, false);
    var section = new ReplySection(Name.of("earth."), true, List.of(dropped), null);
    byte[] message = new Reply(1, 0, false, List.of(section), List.of()).toBytes();
    mars.transport.receive(
        new MemoryTransport.StreamMessage("luna", "mars", Transport.Channel.REPLY, message));
    assertThat(mars.records("www.earth")).containsExactly(WWW);
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  @Test
  void aDamagedMessageIsReadOrCalledMalformed() {
    Random random = new Random(1);
    int malformed = 0;
    for (int i = 0; i < 20_000; i++) {
      MemoryTransport.StreamMessage message = world.network.sent.get(i % 2);
      byte[] bytes = Arrays.copyOf(message.bytes(), message.bytes().length - random.nextInt(2));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        assertThat(i % 2 == 0 ? NameRequest.Message.read(bytes) : Reply.read(bytes)).isNotNull();
      } catch (MalformedException expected) {
        malformed++;
      }
    }
    assertThat(malformed).isBetween(1000, 19_000);
  }

  @Test
  void aUseIsSavedAtOnceSoThatARestartCannotForgetIt() {
    mars.ask("mail.earth");
    world.settle();
    world.skippedMs += 42 * Holdings.DAY_MS;
    world.settle();
    mars.partials.usage().accept(Name.of("mail.earth").hash());
    world.scheduler.runFor(1000);
    var _ = mars.partials.usage().rotate(0); // all that a restart does to the marks
    for (int day = 42; day < 50; day++) {
      world.skippedMs += Holdings.DAY_MS;
      world.settle();
    }
    assertThat(mars.lookUp("mail.earth").status()).isEqualTo(Status.OK);
  }
}
