package interisland.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.node.config.Scenario;
import interisland.tools.lab.FederationSketch;
import interisland.zone.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Generated federations, in which many feeds share a link. */
class CrowdTest {
  private static World world(Path folder, int islands, double speed) throws IOException {
    return world(folder, islands, islands, speed);
  }

  private static World world(Path folder, int islands, int followers, double speed)
      throws IOException {
    var sketch = new FederationSketch(islands, 1, 10, 10, 0, 0, speed, 1);
    return new World(Traffic.blueprint(Scenario.read(sketch.write(folder)), followers), 1).start();
  }

  @Test
  void idleHeartbeatsAreThinnedAndStillKeepZonesFresh(@TempDir Path folder) throws IOException {
    World world = world(folder, 26, 60);
    var earth = world.site("earth").machines().getFirst().gateway().island();
    var heard = new HashSet<String>();
    for (int minute = 0; minute < 120; minute++) {
      world.run(1000);
      earth.feeds().status().origins().stream()
          .filter(origin -> origin.origin().startsWith("outpost"))
          .forEach(origin -> heard.add(origin.origin() + " " + origin.lastHeartbeat()));
    }

    // Each outpost makes about 40 in two hours, and a turn comes every six minutes.
    assertThat(heard.size()).isBetween(24 * 4, 24 * 12);
    Zones zones = earth.state().view().zones();
    assertThat(IntStream.rangeClosed(1, 24))
        .allSatisfy(
            number -> {
              var zone = requireNonNull(zones.get(Name.of("outpost" + number + ".")));
              assertThat(zones.ageMs(zone, world.now())).isLessThan(70 * World.MINUTE);
            });
  }

  @Test
  void manySubscribersOfOneFeedGetItsIdleHeartbeatsMinutesApart(@TempDir Path folder)
      throws IOException {
    World world = world(folder, 20, 60);
    var outpost = world.site("outpost1").machines().getFirst().gateway().island();
    Map<String, Long> heard = new HashMap<>();
    List<Long> gaps = new ArrayList<>();
    for (int step = 0; step < 4 * 120; step++) {
      world.run(250);
      for (var origin : outpost.feeds().status().origins()) {
        long beat = origin.lastHeartbeat();
        Long last = heard.put(origin.origin(), beat);
        if (origin.origin().equals("earth") && last != null && last != beat) {
          gaps.add(beat - last);
        }
      }
    }
    assertThat(gaps.stream().sorted().toList().get(gaps.size() / 2))
        .isBetween(3 * World.MINUTE, 6 * World.MINUTE);
  }

  @Test
  void aQuietFeedCostsEachSubscriberFewStreamFramesAndItsMulticastPacketsNoSpares(
      @TempDir Path folder) throws IOException {
    World world = world(folder, 20, 10);
    Breakdown breakdown = new Breakdown(world);
    new Traffic(world, Set.of()).run(2 * World.HOUR);
    assertThat(requireNonNull(breakdown.shares.get("delta stream frame multicast packet")).bytes())
        .isLessThan(82_000);
    assertThat(requireNonNull(breakdown.shares.get("repair")).bytes()).isLessThan(50_000);
  }

  @Test
  void aBulkChangeCrossesTheLinkToAnOrbiterOnce(@TempDir Path folder) throws IOException {
    List<Long> bytes = new ArrayList<>();
    for (int followers : List.of(1, 10)) {
      World world = world(folder.resolve("for" + followers), 12, followers, 10);
      Traffic traffic = new Traffic(world, Set.of());
      traffic.planBulk(150_000);
      traffic.run(World.HOUR);
      assertThat(traffic.settle(3 * World.HOUR)).isTrue();
      bytes.add(Scale.busiestLinkBytes(world).get("hub>orbiter"));
    }
    assertThat(bytes.getLast()).isLessThan(bytes.getFirst() * 13 / 10);
  }

  /** By the plan, an outpost whose pass has just ended is soonest reached through another. */
  @Test
  void packetsDoNotCircleOnDetoursToADeadRelay(@TempDir Path folder) throws IOException {
    World world = world(folder, 20, 60);
    world.space().cutOff("orbiter1a", true);
    Traffic traffic = new Traffic(world, Set.of("orbiter1a"));
    Set<String> alarms = new HashSet<>();
    world.outside.repeat(
        20,
        () -> {
          world
              .machines()
              .forEach(
                  machine ->
                      machine
                          .alarms()
                          .active()
                          .forEach(alarm -> alarms.add(alarm.kind() + " " + alarm.subject())));
          for (Orbiter relay : world.relays()) {
            // The one that is cut off rightly finds that no neighbour answers.
            String right = relay.toString().equals("orbiter1a") ? "directory-unanswered" : "";
            relay.alarms().active().stream()
                .filter(alarm -> !alarm.kind().equals(right))
                .forEach(alarm -> alarms.add(relay + " " + alarm.kind() + " " + alarm.subject()));
          }
        });

    traffic.run(4 * World.HOUR);

    assertThat(alarms).isSubsetOf("directory-unanswered orbiter1a");
    assertThat(traffic.settle(3 * World.HOUR)).isTrue();
  }

  @Test
  void aDeadRelayAndASilentIslandHoldNobodyBack(@TempDir Path folder) throws IOException {
    World world = world(folder, 8, 60);
    Set<String> dead = Set.of("orbiter1a", "outpost1");
    dead.forEach(party -> world.space().cutOff(party, true));
    Traffic traffic = new Traffic(world, dead);

    traffic.run(2 * World.HOUR);

    assertThat(traffic.settle(3 * World.HOUR)).isTrue();
    assertThat(traffic.arrivals(true)).hasSize(12 * 6);

    world.skip(31 * World.DAY);
    Machine hub = world.site("hub1").machines().getFirst();
    world.run(180_000);
    assertThat(hub.alarms().active())
        .extracting(alarm -> alarm.kind() + " " + alarm.subject())
        .containsExactly(
            "directory-unanswered orbiter1a", "history-held outpost1", "unacknowledged outpost1");
  }
}
