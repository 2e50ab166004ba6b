package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.Stamp;
import interisland.replication.feed.wire.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimelineTest {
  private record Copy(Runnable rollBack, List<Stamp> changes) {}

  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private final Island ceres = sea.found("ceres", "none.earth.");
  @TempDir Path folder;

  /** Ceres is often cut off, and Earth's clock may be set a year forward or back. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anIslandBehindAHubKnowsExactlyWhichChangesItsOriginStillHas(int seed) throws IOException {
    Random random = new Random(seed);
    List<Stamp> ever = new ArrayList<>();
    List<Stamp> kept = new ArrayList<>();
    List<Copy> copies = new ArrayList<>();
    for (int step = 0; step < 80; step++) {
      switch (random.nextInt(8)) {
        case 0 -> {
          Path copy = Files.createDirectory(folder.resolve("copy" + step));
          copies.add(new Copy(earth.copyDisk(copy), List.copyOf(kept)));
        }
        case 1 -> {
          if (!copies.isEmpty()) {
            Copy copy = copies.get(random.nextInt(copies.size()));
            copy.rollBack.run();
            earth.transport.startOver();
            kept = new ArrayList<>(copy.changes);
          }
        }
        case 2 -> {
          boolean cut = random.nextBoolean();
          sea.network.open = (_, to) -> !(cut && to.equals("ceres"));
          earth.clockErrorMs = (random.nextInt(3) - 1) * 365L * 86_400_000 * (seed % 2);
          earth.replica.state.interrupted();
        }
        default -> {
          String apex = random.nextInt(4) == 0 ? "z" + step + ".earth" : "earth";
          if (earth.zone(apex) == null) {
            earth.add(apex, 0);
          }
          earth.edit(apex);
          kept.add(earth.feeds.ancestry().ofOwn(Name.of(apex)).changed());
          ever.add(kept.getLast());
        }
      }
      sea.run(1 + random.nextInt(random.nextBoolean() ? 10 : 70_000));
    }
    sea.network.open = (_, _) -> true;
    sea.run(900_000);

    for (Island island : List.of(earth, hub, ceres)) {
      assertThat(ever.stream().filter(timelineAt(island)::covers)).containsExactlyElementsOf(kept);
    }
    assertThat(ever).hasSizeGreaterThan(kept.size());
  }

  @Test
  void newLeadersOfAnIdleOriginAddNoRunAndEditsAddNone() {
    for (int i = 0; i < 5; i++) {
      earth.replica.state.interrupted();
      sea.run(70_000);
    }
    assertThat(timelineAt(ceres).size()).isZero();

    for (int i = 0; i < 5; i++) {
      earth.edit("earth");
      sea.run(70_000);
    }
    assertThat(timelineAt(ceres).size()).isOne();
  }

  private static Timeline timelineAt(Island island) {
    island.restart();
    return new Timeline(island.replica.state.store(), "earth");
  }
}
