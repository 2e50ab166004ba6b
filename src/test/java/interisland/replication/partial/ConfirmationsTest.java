package interisland.replication.partial;

import static interisland.ticket.Island.host;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownLimit;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.partial.wire.ReplySection;
import interisland.ticket.Island;
import interisland.zone.Claim;
import interisland.zone.Verdict;
import interisland.zone.lookup.Answer;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Neither a refusal nor a reply from another zone confirms the denial that an old copy gives. */
class ConfirmationsTest {
  private static final String NAME = "www.child.earth.";
  private static final String ADDRESS = NAME + " 30 IN A 192.0.2.80";
  private static final Name CHILD = Name.of("child.earth.");
  private static final String[] CUT = {
    "+child.earth. 60 IN NS ns.test.", "+child.earth. 60 IN DS 1 13 2 " + "ab".repeat(32)
  };

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatWasMergedIntoItsParentConfirmsNothing(boolean parentIsWhole) {
    merge(parentIsWhole);
    String ticket = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.replica.entry(() -> mars.ledger.remove(Name.of("child.earth.")));
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.records(NAME)).containsExactly(ADDRESS);
  }

  @Test
  void norDoesItByLateReplies() {
    merge(false);
    world.link(false);
    List<String> tickets =
        IntStream.range(0, 400)
            .mapToObj(i -> mars.ask(host(1), "n" + i + ".child.earth.", true))
            .toList();
    world.link(true);
    world.scheduler.runFor(5000);
    assertThat(tickets).noneMatch(mars::isAnswered);

    mars.replica.entry(() -> mars.ledger.remove(Name.of("child.earth.")));
    world.scheduler.runFor(5000);
    assertThat(mars.tickets.open()).isZero();
  }

  @Test
  void theZoneAboveAnApexStillConfirmsForOneRequest() {
    earth.create("earth.");
    earth.create("child.earth.");
    mars.copy(earth, "earth.");
    String ticket = mars.ask(host(1), "child.earth.", true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent()).isOne();
  }

  private String confirmDs(Island island) {
    String id = island.replica.await(island.desk.issue(host(1), CHILD, Type.DS, true)).id();
    island.replica.await(island.tickets.catchUp());
    return id;
  }

  @ParameterizedTest
  @ValueSource(strings = {"unknown", "partial", "whole"})
  void aDsSetIsConfirmedOnlyOnceTheParentHasCaughtUp(String child) {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    earth.edit("earth.", CUT);
    earth.create("child.earth.");
    if (child.equals("whole")) {
      mars.copy(earth, "child.earth.");
    } else if (child.equals("partial")) {
      mars.ask(host(2), NAME, true);
      world.settle();
    }
    long before = mars.partials.requestsSent();
    String ticket = confirmDs(mars);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.copy(earth, "earth.");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.lookUp(CHILD, Type.DS).records()).hasSize(1);
    assertThat(mars.partials.requestsSent()).isEqualTo(before + 1);
  }

  /** Adds records until the child's verdict in this zone has just under this size. */
  private void swell(String apex, int type, int verdictBytes) {
    for (int number = 0; ; number++) {
      Verdict verdict = earth.zone(apex).verdict(CHILD);
      int room = verdictBytes - ReplySection.encode(Name.of(apex), CHILD, verdict).length - 8;
      if (room < 8) {
        return;
      }
      byte[] data = ByteBuffer.allocate(Math.min(60_000, room)).putInt(number << 16).array();
      earth.edit(apex, List.of(), List.of(new Rr(CHILD, type, 60, data)));
    }
  }

  /** Both zones are held whole, and the parent's copy has yet to get the delegation. */
  private String confirmAHugeApex(int parentBytes, int childBytes) {
    earth.create("earth.");
    earth.create("child.earth.");
    swell("child.earth.", Type.NULL, childBytes);
    mars.copy(earth, "earth.");
    mars.copy(earth, "child.earth.");
    earth.edit("earth.", CUT[0]);
    swell("earth.", Type.DS, parentBytes);
    String ticket = confirmDs(mars);
    world.settle();
    return ticket;
  }

  @Test
  void oneHalfOfAReplyThatIsTooLongForOneMessageConfirmsNothing() {
    String ticket = confirmAHugeApex(512 << 10, 512 << 10);
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.copy(earth, "earth.");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.lookUp(CHILD, Type.DS).records()).isNotEmpty();
    assertThat(mars.partials.requestsSent()).isOne();
  }

  @Test
  void norDoesOneZonesAnswerIfTheOthersIsTooLargeToSend() {
    String ticket = confirmAHugeApex(600 << 10, 0);
    assertThat(mars.replica.await(mars.counter.ticket(ticket)).slips().getFirst().homeless())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"luna", "mars"})
  void theParentsOriginConfirmsItWhoeverHasTheChild(String holder) {
    Island luna = new Island(world, "luna");
    List<Claim> claims =
        List.of(new Claim(Name.of("earth."), "earth", true), new Claim(CHILD, holder, true));
    earth.create("earth.");
    mars.replica.entry(() -> mars.zones.setClaims(claims));
    mars.copy(earth, "earth.");
    earth.edit("earth.", CUT);
    if (holder.equals("luna")) {
      luna.replica.entry(() -> luna.zones.setClaims(claims));
      luna.create("child.earth.");
      mars.replica.entry(
          () ->
              mars.zones.installPartial(
                  CHILD, luna.zone("child.earth.").info(), luna.zone("child.earth.").head()));
    } else {
      mars.create("child.earth.");
    }
    String ticket = confirmDs(mars);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isFalse();

    mars.copy(earth, "earth.");
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.lookUp(CHILD, Type.DS).records()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aZoneThatIsNotDelegatedDeniesItsDsSetAfterOneRequest(int bulk) {
    earth.create("earth.");
    earth.create(
        "child.earth.",
        IntStream.range(0, bulk)
            .mapToObj("child.earth. 60 IN TXT %0200d"::formatted)
            .toArray(String[]::new));
    mars.copy(earth, "earth.");
    String ticket = confirmDs(mars);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.lookUp(CHILD, Type.DS).status()).isEqualTo(Answer.Status.NODATA);
    assertThat(mars.partials.requestsSent()).isOne();
  }

  @Test
  void aRefusalIsPassedOn() {
    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    String data = "61".repeat(50_000);
    for (int type = 65280; type < 65292; type++) {
      earth.edit("child.earth.", "+%s 30 IN TYPE%d \\# 50000 %s".formatted(NAME, type, data));
    }
    String ticket = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.slip(ticket).homeless()).isTrue();
    assertThat(mars.partials.requestsSent()).isOne();

    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    String next = mars.ask(host(1), NAME, true);
    world.settle();
    assertThat(next).isNotEqualTo(ticket);
    assertThat(mars.isAnswered(next)).isTrue();
    assertThat(mars.slip(next).homeless()).isFalse();
  }

  private void merge(boolean parentIsWhole) {
    earth.create("earth.", ADDRESS);
    earth.create("child.earth.");
    mars.copy(earth, "child.earth.");
    if (parentIsWhole) {
      mars.copy(earth, "earth.");
    }
    earth.replica.entry(() -> earth.ledger.remove(Name.of("child.earth.")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDenialConfirmsOnlyTheTicketsFromBeforeItsRequest(boolean whole) {
    earth.create("earth.");
    if (whole) {
      mars.copy(earth, "earth.");
    }
    world.network.delayMs = 10_000;
    String first = mars.ask(host(1), NAME, true);
    world.scheduler.runFor(16_000);
    String second = mars.ask(host(2), NAME, true);
    String plain = whole ? first : mars.ask(host(3), NAME, false);
    world.scheduler.runFor(6000);

    assertThat(List.of(first, plain)).allMatch(mars::isAnswered);
    assertThat(mars.isAnswered(second)).isFalse();
    String third = mars.ask(host(4), NAME, true);
    world.scheduler.runFor(21_000);
    assertThat(mars.isAnswered(second)).isTrue();
    assertThat(mars.isAnswered(third)).isFalse();
    world.scheduler.runFor(21_000);
    assertThat(mars.isAnswered(third)).isTrue();
    assertThat(mars.partials.requestsSent()).isEqualTo(3);
  }

  @Test
  void aGatewayThatRebuildsItsTicketsGivesNoOldOneToConfirm(@TempDir Path folder) {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    world.link(false);
    String old = mars.ask(host(1), NAME, true);
    Runnable goBack = mars.replica.copyMemory(folder);
    long checkpoint = mars.replica.state.position();
    world.link(true);
    world.settle();
    assertThat(mars.isAnswered(old)).isTrue();

    mars.replica.stalled = true;
    mars.replica.keptView = mars.replica.latest();
    goBack.run();
    mars.replica.state.restore(folder, checkpoint, mars.replica.latest().voters());
    world.settle();
    var next = mars.desk.issue(host(1), Name.of(NAME), Type.A, true);
    world.settle();

    assertThat(next).isNotDone();
  }

  @Test
  void aRepeatedConfirmationWaitsForOneMoreRequestHoweverOftenItIsMade() {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    world.network.delayMs = 10_000;
    String ticket = mars.ask(host(1), NAME, true);
    for (int i = 0; i < 4; i++) {
      world.scheduler.runFor(8000);
      assertThat(mars.isAnswered(ticket)).isFalse();
      assertThat(mars.ask(host(1), NAME, true)).isEqualTo(ticket);
    }
    world.scheduler.runFor(12_000);

    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
  }

  @Test
  void aLateTicketThatAFeedAnsweredCostsTheNextNoSecondRequest() {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    world.network.delayMs = 10_000;
    mars.ask(host(1), NAME, true);
    world.scheduler.runFor(2000);
    mars.ask(host(2), NAME, true);
    earth.edit("earth.", "+" + ADDRESS);
    mars.copy(earth, "earth.");
    world.scheduler.runFor(40_000);
    earth.edit("earth.", "-" + ADDRESS);
    mars.copy(earth, "earth.");

    String ticket = mars.ask(host(3), NAME, true);
    world.scheduler.runFor(60_000);

    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
  }

  @Test
  @KnownLimit("repeated_confirm_gets_earlier_denial")
  void aRepeatDuringTheSecondRequestGetsNoEarlierDenial() {
    earth.create("earth.");
    mars.copy(earth, "earth.");
    world.network.delayMs = 10_000;
    mars.ask(host(1), NAME, true);
    world.scheduler.runFor(8000);
    mars.ask(host(1), NAME, true);
    world.scheduler.runFor(28_000);
    String ticket = mars.ask(host(1), NAME, true);
    world.scheduler.runFor(8000);

    assertThat(mars.isAnswered(ticket)).as("repeated_confirm_gets_earlier_denial").isFalse();
  }
}
