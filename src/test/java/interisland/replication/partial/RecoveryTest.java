package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Reply;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.ticket.TicketCommand;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.ProvedVerdicts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An origin that goes back in time, and an island that is restored or restarted in mid-reply. */
class RecoveryTest {
  private static final Name APEX = Name.of("earth.");
  private static final int MANY = 12_000;

  private final Island.World world = new Island.World();
  private final Island mars = new Island(world, "mars");
  private Island earth = new Island(world, "earth");

  private static String wildcard(int value) {
    return "*.earth. 60 IN A 10.0.0." + value;
  }

  /** Starts the zone's history anew, and takes the wildcard through these values. */
  private void writeHistory(int... values) {
    earth.create("earth.", wildcard(1));
    int last = 1;
    for (int value : values) {
      earth.edit("earth.", "-" + wildcard(last), "+" + wildcard(value));
      last = value;
    }
  }

  /** The streams notice, and start again. */
  private void rollBackTo(int... values) {
    earth.replica.kill();
    earth = new Island(world, "earth");
    writeHistory(values);
    world.scheduler.runFor(200_000);
  }

  @BeforeEach
  void holdOneName() {
    writeHistory(2, 3);
    mars.ask("www.earth");
    world.settle();
  }

  private void holdMany() {
    mars.replica.entry(
        () ->
            IntStream.range(1, MANY)
                .forEach(i -> mars.partials.want(Name.of(i + ".earth"), Type.A, false)));
    world.scheduler.runFor(5000);
    assertThat(mars.zone("earth.").size()).isEqualTo(MANY);
  }

  private void assertShows(int value) {
    assertThat(mars.records("www.earth")).containsExactly("www.earth. 60 IN A 10.0.0." + value);
  }

  private void assertStoppedAtFork() {
    assertThat(mars.forked).containsExactly(APEX);
    assertShows(3);
    assertThat(mars.lookUp("www.earth").zones().getFirst().ageMs()).isGreaterThan(190_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5})
  void anotherHistoryOfAnyLengthIsNotShown(int length) {
    rollBackTo(IntStream.range(100, 100 + length).toArray());
    assertStoppedAtFork();
  }

  @Test
  void anOriginThatLostNothingThatWasShownIsFollowed() {
    rollBackTo(2, 3, 4);
    assertThat(mars.forked).isEmpty();
    assertShows(4);
  }

  /** As at a conversion. That the origin cannot compare the serial is then no sign of a fork. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesThatAreAskedForAgainAgeUntilTheyAreConfirmed(boolean historyIsGone) {
    world.network.lost = _ -> true;
    earth.edit("earth.", "-" + wildcard(3), "+" + wildcard(4));
    String ticket = mars.ask("other.earth");
    world.settle();
    if (historyIsGone) {
      outliveHistory();
    }
    earth.replica.entry(earth.partials::restored);
    world.network.lost = _ -> false;
    world.link(false);
    mars.replica.entry(mars.partials::askAgain);
    world.scheduler.runFor(200_000);
    assertShows(3);
    assertThat(mars.lookUp("www.earth").zones().getFirst().ageMs()).isGreaterThan(190_000);

    world.link(true);
    world.scheduler.runFor(10_000);
    assertShows(4);
    assertThat(mars.lookUp("www.earth").zones().getFirst().ageMs()).isLessThan(20_000);
    assertThat(mars.isAnswered(ticket)).isTrue();
    assertThat(mars.forked).isEmpty();
    assertThat(mars.replica.state.alarms().active()).isEmpty();
  }

  /** The streams take the origin's new replies for repeats of those that it has forgotten. */
  @Test
  void aHeartbeatShowsAForkThatTheStreamsMissed() {
    world.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    writeHistory(102, 103);
    world.settle();
    world.network.lost = _ -> false;
    world.scheduler.runFor(200_000);
    assertStoppedAtFork();

    earth.edit("earth.", "+other.earth. 60 IN A 10.0.0.9");
    world.scheduler.runFor(10_000);
    assertStoppedAtFork();
  }

  @Test
  void aReplicaThatNoListHasGoesWithItsLastName() {
    PartialCommand.HeldName held = new PartialCommand.HeldName(APEX, Name.of("www.earth"));
    mars.replica.await(mars.replica.state.propose(new TicketCommand.Unpin()));
    mars.replica.await(mars.replica.state.propose(new PartialCommand.Drop(List.of(held))));
    world.settle();
    assertThat(mars.zone("earth.")).isNull();
  }

  private void forgetAZoneThatNoListHas() {
    earth.create("farm.earth.", "www.farm.earth. 60 IN A 10.0.0.7");
    mars.ask("www.farm.earth");
    world.settle();
    earth.replica.kill();
    earth = new Island(world, "earth");
    writeHistory(2, 3);
    world.scheduler.runFor(200_000);
  }

  @Test
  void aReplicaThatNoListHasIsForkedIfItsOriginComesBackWithoutIt() {
    forgetAZoneThatNoListHas();
    assertThat(mars.forked).containsExactly(Name.of("farm.earth."));
    assertThat(mars.records("www.farm.earth")).containsExactly("www.farm.earth. 60 IN A 10.0.0.7");
    assertThat(mars.lookUp("www.farm.earth").zones().getFirst().ageMs()).isGreaterThan(190_000);
  }

  @Test
  void aRestoredIslandKeepsEveryNameUntilAllHaveComeAgain() {
    holdMany();
    world.link(false);
    earth.edit("earth.", "-" + wildcard(3), "+" + wildcard(4));
    earth.replica.entry(earth.partials::restored);
    mars.replica.entry(mars.partials::restored);
    world.network.bytesPerSecond = 50_000;
    world.link(true);
    for (int step = 0; mars.lookUp("www.earth").status() == Status.MISS && step < 600; step++) {
      world.scheduler.runFor(100);
      assertThat(mars.zone("earth.").size()).isEqualTo(MANY);
    }
    assertShows(4);
    assertThat(mars.forked).isEmpty();
  }

  @Test
  void anOverdueReceiptHoldsChangesBackOnlyAfterAFewReplies() {
    holdMany();
    world.network.lost = message -> message.channel() == Transport.Channel.REQUEST;
    world.network.bytesPerSecond = 100;
    world.network.sent.clear();
    earth.edit("earth.", "-" + wildcard(3), "+" + wildcard(4));
    world.scheduler.runFor(40_000);
    assertThat(world.network.sent)
        .filteredOn(message -> message.channel() == Transport.Channel.REPLY)
        .hasSizeBetween(8, 12);
  }

  @Test
  void aRestartInALongRunIsMadeGoodInSlices(@TempDir Path folder) throws IOException {
    holdMany();
    world.network.lost = message -> message.channel() == Transport.Channel.REQUEST;
    world.network.damage =
        message -> {
          if (message.channel() == Transport.Channel.REPLY
              && Reply.read(message.bytes()).sections().stream()
                  .anyMatch(section -> section.end() != null)) {
            world.network.notBeforeNanos = earth.replica.state.loop().nanos() + 10_000_000_000L;
          }
          return message;
        };
    earth.edit("earth.", "-" + wildcard(3), "+" + wildcard(4));
    world.scheduler.runFor(5000);
    mars.replica.restart(folder);
    assertShows(3);

    long before = mars.replica.state.position();
    Zone current = earth.zone("earth.");
    world.scheduler.runUntil(() -> mars.zone("earth.").soa().equals(current.soa()), 20_000);
    assertThat(mars.replica.state.position() - before).as("log entries").isGreaterThan(4);
    Zone held = mars.zone("earth.");
    assertThat(held.names())
        .hasSize(MANY)
        .allMatch(name -> held.verdict(name).equals(ProvedVerdicts.of(current, name)));
  }

  private void outliveHistory() {
    for (int i = 0; i < 200; i++) {
      Rr blob = new Rr(Name.of(i + ".blobs.earth"), 999, 60, new byte[60_000]);
      earth.edit("earth.", List.of(), List.of(blob));
    }
    earth.replica.entry(() -> earth.ledger.release(APEX, earth.zone("earth.").head().sequence()));
    assertThat(earth.ledger.oldestSequence(APEX)).isGreaterThan(2);
  }

  @Test
  void ourOwnRestoreDoesNotPutTheOriginUnderSuspicion() {
    world.link(false);
    earth.edit("earth.", "-" + wildcard(3), "+" + wildcard(4));
    outliveHistory();
    mars.replica.entry(mars.partials::restored);
    mars.transport.startOver();
    earth.transport.startOver();
    world.link(true);
    world.scheduler.runFor(10_000);

    assertThat(mars.forked).isEmpty();
    assertShows(4);
  }

  @Test
  void anOriginThatGoesBackAfterOurRestoreAndCannotTellIsForked() {
    mars.replica.entry(mars.partials::restored);
    mars.transport.startOver();
    world.scheduler.runFor(10_000);
    world.link(false);
    rollBackTo(102, 103);
    outliveHistory();
    world.link(true);
    world.scheduler.runFor(10_000);

    assertStoppedAtFork();
  }

  /** The streams drop the seal before it, whose number they have had from the lost branch. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLateReplyOfAnotherBranchIsNotShown(int lostReplies, @TempDir Path folder) {
    Runnable goBack = earth.replica.copyMemory(folder);
    for (int i = 0; i < lostReplies; i++) {
      earth.edit("earth.", "+rover.earth. 60 IN A 10.0.1." + i);
      world.settle();
    }
    goBack.run();
    world.network.lost = message -> message.channel() == Transport.Channel.REPLY;
    earth.edit("earth.", "+lander.earth. 60 IN A 10.0.2.1");
    mars.replica.entry(
        () -> mars.partials.want(Name.of("rover.earth"), Type.A, false, Turn.ORDERED));
    world.settle();

    assertThat(mars.lookUp("rover.earth").status()).isEqualTo(Status.MISS);
  }
}
