package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.contact;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.time.LabClock;
import interisland.tools.lab.RunningLab;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A fast clock at an origin does not hide the time that its word waited behind an unplanned cut.
 */
class FastClockIT {
  private static final long WAIT_MS = 6 * 3_600_000;
  private static final List<String> NAMES = List.of("late.earth.", "late.library.earth.");

  private static final String SCENARIO =
      """
      speed = 20
      relays = ["orbiter"]
      [islands.earth]
      nodes = 1
      suffixes = ["earth."]
      zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
      stale_after_s = 3600
      [islands.tharsis]
      nodes = 1
      suffixes = ["tharsis."]
      replicate = ["earth."]
      """
          + contact("earth", "orbiter", 0, 1_000_000, 1)
          + contact("orbiter", "tharsis", 0, 1_000_000, 1);

  @Test
  void wholeAndPartialReplicasAreStaleUntilFreshWordComes() throws Exception {
    try (Drill drill = new Drill(RunningLab.up("fast-clock", SCENARIO))) {
      drill.await("tharsis-1", "late.library.earth.", "nxdomain");
      link(drill, "down", "orbiter", "tharsis");
      LabClock shared = LabClock.open(drill.file("lab.shared/clock"));
      LabClock fast = giveEarthAClockThatIsAhead(drill);
      for (String name : NAMES) {
        drill.add("earth-1", name);
      }
      long added = shared.now();
      // Two heartbeats later, both changes lie at the orbiter.
      eventually(() -> assertThat(shared.now()).isGreaterThan(added + 150_000));
      link(drill, "down", "earth", "orbiter");
      fast.skipTo(fast.now() + WAIT_MS);
      shared.skipTo(shared.now() + WAIT_MS);

      link(drill, "up", "orbiter", "tharsis");
      for (String name : NAMES) {
        drill.await("tharsis-1", name, "ok");
      }
      long arrived = shared.now();
      eventually(() -> assertThat(shared.now()).isGreaterThan(arrived + 60_000));
      for (String name : NAMES) {
        JsonNode answer = drill.lookUp("tharsis-1", name);
        assertThat(answer.path("age_s").asLong())
            .as("%s", answer)
            .isGreaterThan(WAIT_MS / 1000 - 600);
        assertThat(answer.path("stale").asBoolean()).isTrue();
      }

      link(drill, "up", "earth", "orbiter");
      for (String name : NAMES) {
        eventually(
            () ->
                assertThat(drill.lookUp("tharsis-1", name).required("stale").asBoolean())
                    .isFalse());
      }
    }
  }

  private static LabClock giveEarthAClockThatIsAhead(Drill drill) throws Exception {
    drill.kill("earth-1");
    Path file = Files.copy(drill.file("lab.shared/clock"), drill.file("ahead"));
    LabClock fast = LabClock.open(file);
    fast.skipTo(fast.now() + WAIT_MS);
    Path config = drill.config("earth-1");
    Files.writeString(config, Files.readString(config).replace("../lab.shared/clock", "../ahead"));
    drill.lab().restart("earth-1");
    return fast;
  }

  private static void link(Drill drill, String state, String one, String other) {
    drill.lab().command("lab", "link", state, one, other).ok();
  }
}
