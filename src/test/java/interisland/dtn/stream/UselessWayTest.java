package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.DiskRoom;
import interisland.dtn.stream.Transport.Channel;
import interisland.federation.Party;
import interisland.node.config.Scenario.Noise;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ways that the plan prefers and that never fall silent, but deliver little or nothing. */
class UselessWayTest {
  private static final long RATE = 2_000_000;

  private final Space space = new Space(1, 1).islands("a", "b");

  @Test
  void aContactOfMoreBytesThanALongCanCountCarriesMessages() {
    var centuries = new Space.Hours(0, 300 * 365 * DAY, 0);
    space.link("a", "b", centuries, 10_000_000_000L, 100, Noise.NONE).publish();
    arrives(new Island(space, "a"), new Island(space, "b"), 1, 100, 2 * SECOND);
  }

  @ParameterizedTest
  @CsvSource({"RELAY, 10", "RELAY, 240000", "ISLAND, 10", "ISLAND, 240000"})
  void aCustodianWithAFullDiskIsGoneRoundUntilItHasRoom(Party.Kind kind, long lightMs) {
    space.party("near", kind).relays("far");
    link("a", "near", lightMs).link("near", "b", 10);
    link("a", "far", lightMs + SECOND).link("far", "b", 10);
    space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "far");
    Consumer<Boolean> fill;
    if (kind == Party.Kind.RELAY) {
      Orbiter near = new Orbiter(space, "near");
      fill = full -> near.room = full ? DiskRoom.NONE : DiskRoom.AMPLE;
    } else {
      Island near = new Island(space, "near");
      fill = full -> near.room = full ? DiskRoom.NONE : DiskRoom.AMPLE;
    }
    long oneWay = lightMs + 2 * SECOND;
    arrives(a, b, 1, 10_000, oneWay);
    space.run(3 * oneWay);

    fill.accept(true);
    arrives(a, b, 1, 10_000, 4 * oneWay + 10 * SECOND);
    space.run(5 * oneWay);
    arrives(a, b, 1, 10_000, oneWay);

    fill.accept(false);
    space.run(5 * oneWay);
    long before = space.direction("a", "far").packets;
    arrives(a, b, 1, 10_000, oneWay);
    assertThat(space.direction("a", "far").packets).isEqualTo(before);
  }

  @Test
  void onlyAnAcknowledgementEndsTheWaitForOne() {
    link("a", "b", 10).space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    b.room = DiskRoom.NONE;
    a.write("b", Channel.CONTROL, 1, 100);
    space.run(MINUTE);

    arrives(b, a, 1, 100, MINUTE);
    space.run(HOUR);
    assertThat(a.transport().unansweredSince("b")).isEmpty();
    assertThat(a.transport().unacknowledgedSince("b", Channel.CONTROL).orElseThrow())
        .isLessThan(Space.START + MINUTE);

    b.room = DiskRoom.AMPLE;
    space.run(MINUTE);
    assertThat(a.transport().unacknowledgedSince("b", Channel.CONTROL)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"a, 1500", "a, 600000", "r, 1500", "r, 600000"})
  void aFailedOneWayLinkIsGoneRoundAndTriedAgainLater(String sender, long lightMs) {
    space.relays("r", "s");
    link("a", "r", 10).link("r", "s", lightMs).link("s", "b", 50);
    space.oneWay(sender, "b", ALWAYS, RATE, lightMs, Noise.NONE).publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    var _ = new Orbiter(space, "s");
    long oneWay = lightMs + SECOND;
    arrives(a, b, 1, 10_000, oneWay);
    space.run(2 * oneWay);

    space.direction(sender, "b").down = true;
    arrives(a, b, 3, 10_000, 4 * oneWay + MINUTE);
    arrives(a, b, 3, 10_000, oneWay);

    space.direction(sender, "b").down = false;
    space.run(16 * oneWay + 5 * MINUTE);
    long before = space.direction("r", "s").packets;
    arrives(a, b, 1, 10_000, oneWay);
    assertThat(space.direction("r", "s").packets).isEqualTo(before);
  }

  @Test
  void aWideOneWayLinkThatHasFailedDoesNotSwallowABacklog() {
    space.link("a", "b", ALWAYS, 64_000, SECOND, Noise.NONE).relays("r");
    space.oneWay("a", "r", ALWAYS, RATE, 2 * SECOND, Noise.NONE);
    link("r", "b", 10).space.publish();
    var _ = new Orbiter(space, "r");
    space.direction("a", "r").down = true;
    arrives(new Island(space, "a"), new Island(space, "b"), 10, 100_000, 10 * MINUTE);
  }

  /** The thin link alone would take over half an hour. */
  @ParameterizedTest
  @CsvSource({"a, 50, 100000", "a, 60000, 2000", "r, 50, 100000", "r, 60000, 100000"})
  void aBacklogLeavesAThinWayForAWideOneThatIsLater(String thinFrom, long laterMs, int size) {
    space.relays("r", "wide").link(thinFrom, "b", ALWAYS, 8000, 1500, Noise.NONE);
    link("a", "r", 10).link("a", "wide", 1500).link("wide", "b", laterMs).space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "r");
    var _ = new Orbiter(space, "wide");

    arrives(a, b, 2_000_000 / size, size, 3 * laterMs + MINUTE);
    space.run(10 * MINUTE);
    long pieces = a.status().destinations().getFirst().sentFragments();
    assertThat(space.direction("a", "wide").packets + space.direction(thinFrom, "b").packets)
        .as("nothing is sent twice")
        .isLessThanOrEqualTo(pieces);

    long before = space.direction("a", "wide").packets;
    arrives(a, b, 1, 100, 3 * SECOND);
    assertThat(space.direction("a", "wide").packets).isEqualTo(before);
  }

  @Test
  void aFlowThatTheThinWayCanCarryStaysOnIt() {
    space.relays("wide").link("a", "b", ALWAYS, 8000, 100, Noise.NONE);
    link("a", "wide", 10).link("wide", "b", MINUTE).space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    var _ = new Orbiter(space, "wide");
    for (long end = HOUR / 4; space.elapsed() < end; space.run(3 * SECOND)) {
      arrives(a, b, 1, 3000, 15 * SECOND);
    }
    assertThat(space.direction("a", "wide").packets).isZero();
  }

  private UselessWayTest link(String one, String other, long lightMs) {
    space.link(one, other, ALWAYS, RATE, lightMs, Noise.NONE);
    return this;
  }

  private void arrives(Island from, Island to, int messages, int size, long withinMs) {
    int all = to.read(from.name, Channel.DELTA) + messages;
    from.write(to.name, Channel.DELTA, messages, size);
    space.runUntil(() -> to.read(from.name, Channel.DELTA) == all, withinMs);
    assertThat(to.read(from.name, Channel.DELTA)).isEqualTo(all);
  }
}
