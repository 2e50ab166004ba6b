package interisland.recovery;

import static interisland.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.lab.Shell;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The runbook for an entry that no gateway can get past, on an ordinary entry. */
class SkipIT {
  private static final String[] NODES = {"earth-1", "earth-2", "earth-3"};

  @Test
  void everyGatewayGivesUpTheEntryAndGoesOn() throws Exception {
    try (Drill drill = Drill.alone("skip", 3)) {
      for (String node : NODES) {
        drill.add(node, node + ".earth.");
      }
      long position = applied(drill) + 1;
      drill.add(NODES[0], "lost.earth.");
      for (String node : NODES) {
        drill.await(node, "lost.earth.", "ok");
      }
      assertThat(skip(drill, NODES[0], position).err()).contains("in use");
      drill.kill(NODES);
      assertThat(skip(drill, NODES[0], position + 1000).err()).contains("its log ends at");
      for (String node : NODES) {
        skip(drill, node, position).ok();
      }

      drill.lab().restart(NODES);
      for (String node : NODES) {
        drill.awaitAlarm(node, "gave up log entry " + position);
        assertThat(drill.outcome(node, "earth-3.earth.")).isEqualTo("ok");
        assertThat(drill.outcome(node, "lost.earth."))
            .isEqualTo(drill.outcome(NODES[0], "lost.earth."));
      }
      eventually(() -> drill.add(NODES[1], "later.earth."));
    }
  }

  /** The status is up to half a second old. */
  private static long applied(Drill drill) throws IOException, InterruptedException {
    Thread.sleep(700);
    return drill.status(NODES[0]).path("cluster").path("applied").asLong();
  }

  private static Shell.Result skip(Drill drill, String node, long position) {
    return Shell.interisland("skip", drill.config(node), position);
  }
}
