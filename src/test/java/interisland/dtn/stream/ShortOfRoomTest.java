package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.Hours.ALWAYS;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.DiskRoom;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a party takes in while its disk is nearly full, and what its neighbours do meanwhile. */
class ShortOfRoomTest {
  private final Space space = new Space(1, 1).islands("a", "b");

  @ParameterizedTest
  @CsvSource({"SHORT, 10", "SHORT, 240000", "TIGHT, 10", "TIGHT, 240000"})
  void anIslandRefusesNewWorkFirstAndTakesTheRestOnceItHasRoom(DiskRoom room, long lightMs) {
    link("a", "b", lightMs).space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    long trips = 8 * lightMs + MINUTE;
    b.room = room;
    var channels = List.of(Channel.CONTROL, Channel.REQUEST, Channel.REPLY, Channel.DELTA);
    channels.forEach(channel -> a.write("b", channel, 5, 10_000));
    space.run(trips);
    int finishing = room == DiskRoom.SHORT ? 5 : 0;
    assertThat(channels).map(each -> b.read("a", each)).containsExactly(5, 0, finishing, finishing);

    long before = space.direction("a", "b").packets;
    space.run(trips);
    if (room == DiskRoom.SHORT) {
      assertThat(space.direction("a", "b").packets).as("what is refused waits").isEqualTo(before);
    }

    b.room = DiskRoom.AMPLE;
    space.run(trips);
    assertThat(channels).map(each -> b.read("a", each)).containsOnly(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 240_000})
  void aBacklogThatARelayRefusesTakesAnotherWay(long lightMs) {
    space.relays("near", "far");
    link("a", "near", lightMs).link("a", "far", lightMs);
    for (String relay : List.of("near", "far")) {
      long opens = relay.equals("near") ? HOUR : 2 * HOUR;
      var briefly = new Space.Hours(opens, opens + 10 * MINUTE, 24 * HOUR);
      space.link(relay, "b", briefly, 2_000_000, 10, Noise.NONE);
    }
    space.publish();
    Island a = new Island(space, "a");
    Island b = new Island(space, "b");
    Orbiter near = new Orbiter(space, "near");
    Orbiter far = new Orbiter(space, "far");
    near.room = DiskRoom.TIGHT;

    a.write("b", Channel.DELTA, 10, 100_000);
    space.run(HOUR - SECOND);
    assertThat(near.relay.packets()).isBetween(1L, 40L);
    assertThat(far.relay.packets()).isGreaterThan(500);
    space.run(HOUR + 5 * MINUTE);
    assertThat(b.read("a", Channel.DELTA)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 240_000})
  void sharedChangesThatARelayRefusesStayWithTheirSender(long lightMs) {
    space.islands("c").relays("relay");
    link("a", "relay", lightMs);
    var later = new Space.Hours(HOUR, 24 * HOUR, 24 * HOUR);
    List<String> names = List.of("b", "c");
    names.forEach(name -> space.link("relay", name, later, 2_000_000, 10, Noise.NONE));
    space.publish();
    Island a = new Island(space, "a");
    List<Island> others = names.stream().map(name -> new Island(space, name)).toList();
    Orbiter relay = new Orbiter(space, "relay");
    relay.room = DiskRoom.TIGHT;

    IntStream.range(0, 10).forEach(number -> a.writeAlike(names, number, 100_000));
    space.run(30 * MINUTE);
    assertThat(relay.relay.packets()).isBetween(1L, 80L);
    assertThat(a.status().heldPackets()).isGreaterThan(1200);

    relay.room = DiskRoom.AMPLE;
    space.run(31 * MINUTE);
    assertThat(others).map(each -> each.read("a", Channel.DELTA)).containsOnly(10);
  }

  /** The absent island is behind the full relay, or behind a second one that is absent too. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void absentIslandsHoldUpNoneThatShareTheirChanges(int absent, boolean further) {
    space.islands("c", "d", "e").relays("relay", "second");
    link("a", "relay", 10).link("relay", "b", 10).link("relay", "c", 10);
    var later = new Space.Hours(HOUR, 24 * HOUR, 24 * HOUR);
    space.link("relay", "second", later, 2_000_000, 10, Noise.NONE);
    for (String name : List.of("d", "e")) {
      space.link(further ? "second" : "relay", name, later, 2_000_000, 10, Noise.NONE);
    }
    space.publish();
    Island a = new Island(space, "a");
    List<Island> all = Stream.of("b", "c", "d", "e").map(name -> new Island(space, name)).toList();
    List<Island> addressed = all.subList(0, 2 + absent);
    List<String> names = addressed.stream().map(each -> each.name).toList();
    var _ = new Orbiter(space, "second");
    Orbiter relay = new Orbiter(space, "relay");
    relay.room = DiskRoom.TIGHT;

    IntStream.range(0, 10).forEach(number -> a.writeAlike(names, number, 100_000));
    space.run(2 * MINUTE);
    assertThat(all.subList(0, 2)).map(each -> each.read("a", Channel.DELTA)).containsOnly(10);
    assertThat(a.status().heldPackets()).isGreaterThan(600L * absent);

    space.run(HOUR + 5 * MINUTE);
    assertThat(addressed).map(each -> each.read("a", Channel.DELTA)).containsOnly(10);
  }

  private ShortOfRoomTest link(String one, String other, long lightMs) {
    space.link(one, other, ALWAYS, 2_000_000, lightMs, Noise.NONE);
    return this;
  }
}
