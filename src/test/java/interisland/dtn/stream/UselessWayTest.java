package interisland.dtn.stream;

import static interisland.dtn.stream.Space.DAY;
import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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
      fill = full -> near.diskNearlyFull = full;
    } else {
      Island near = new Island(space, "near");
      fill = full -> near.diskNearlyFull = full;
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
