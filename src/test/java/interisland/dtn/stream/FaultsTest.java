package interisland.dtn.stream;

import static interisland.dtn.stream.Space.HOUR;
import static interisland.dtn.stream.Space.MINUTE;
import static interisland.dtn.stream.Space.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Keyspace;
import interisland.dtn.stream.Transport.Channel;
import interisland.node.config.Scenario.Noise;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random plans and faults. Run more seeds with {@code -Dseeds=N}. */
class FaultsTest {
  private static final List<String> ISLANDS = List.of("earth", "luna", "mars");
  private static final List<List<String>> LINKS =
      List.of(
          List.of("earth", "luna"),
          List.of("earth", "one"),
          List.of("one", "mars"),
          List.of("earth", "two"),
          List.of("two", "mars"));

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyMessageArrivesOnceInOrderAndNothingIsLeftOver(long seed) {
    var _ = run(seed);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(run(3)).isEqualTo(run(3));
  }

  static long run(long seed) {
    Space space =
        new Space(seed, seed % 3 == 0 ? 10 : 100)
            .islands("earth", "luna", "mars")
            .relays("one", "two");
    SplittableRandom random = space.random.split();
    for (List<String> link : LINKS) {
      long start = random.nextLong(10 * MINUTE);
      space.link(
          link.getFirst(),
          link.getLast(),
          new Space.Hours(start, start + random.nextLong(2 * MINUTE, 20 * MINUTE), 20 * MINUTE),
          random.nextLong(20_000, 2_000_000),
          random.nextBoolean() ? 10 : random.nextLong(5 * MINUTE),
          new Noise(random.nextDouble(0.3), random.nextBoolean() ? 1 : 50, 0.05, 0.1));
    }
    space.publish();
    List<Island> islands = ISLANDS.stream().map(name -> new Island(space, name, 3, 1)).toList();
    List<Orbiter> relays = List.of(new Orbiter(space, "one"), new Orbiter(space, "two"));
    Map<List<Object>, Integer> written = new LinkedHashMap<>();
    for (int step = 0; step < 80; step++) {
      Island from = any(islands, random);
      Island to = any(islands, random);
      Channel channel = any(StreamState.CHANNELS, random);
      if (!from.equals(to)) {
        from.write(to.name, channel, 2, random.nextInt(random.nextBoolean() ? 300 : 40_000));
        written.merge(List.of(from.name, to, channel), 2, Integer::sum);
      }
      List<String> link = any(LINKS, random);
      switch (random.nextInt(12)) {
        case 0, 1 -> any(relays, random).restart(random.nextBoolean());
        case 2 -> any(relays, random).kill();
        case 3, 4, 5 -> space.setDown(link.getFirst(), link.getLast(), random.nextInt(3) == 0);
        case 6, 7 -> from.depose();
        case 8 -> any(from.gateways, random).reloadFromStore();
        case 9 -> space.skip(random.nextLong(HOUR));
        case 10 -> {
          if (from.gateways.size() == 3) {
            from.killLeader();
          }
        }
        default -> space.publish();
      }
      space.run(random.nextLong(90 * SECOND));
    }
    LINKS.forEach(link -> space.setDown(link.getFirst(), link.getLast(), false));
    relays.forEach(relay -> relay.restart(false));
    for (int hour = 0; hour < 24 && !isQuiet(islands, relays); hour++) {
      space.run(HOUR);
    }
    written.forEach(
        (stream, messages) ->
            assertThat(
                    ((Island) stream.get(1)).read((String) stream.get(0), (Channel) stream.get(2)))
                .as("messages from %s on %s", stream.get(0), stream.get(2))
                .isEqualTo(messages));
    assertThat(isQuiet(islands, relays)).as("every outbox and custody empties").isTrue();
    for (Island island : islands) {
      assertThat(island.alarms.active()).isEmpty();
      assertThat(rows(island.gateways.getFirst()))
          .as("packets, flights and fragments left")
          .isZero();
    }
    return space.direction("earth", "one").bytes;
  }

  private static boolean isQuiet(List<Island> islands, List<Orbiter> relays) {
    return relays.stream().allMatch(relay -> relay.relay.packets() == 0)
        && islands.stream()
            .allMatch(island -> island.hasWrittenAll() && rows(island.gateways.getFirst()) == 0);
  }

  private static int rows(Island.Gateway gateway) {
    AtomicInteger rows = new AtomicInteger();
    for (int table : new int[] {0, 2, 4, 5}) {
      gateway.store.scanPrefix(
          Keyspace.POST.key(table).toBytes(), (_, _) -> rows.incrementAndGet() > 0);
    }
    return rows.get();
  }

  private static <T> T any(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
