package interisland.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.member.Poison;
import interisland.tools.lab.Shell;
import org.junit.jupiter.api.Test;

/** The runbook for an entry that a gateway cannot get past. */
class SkipIT {
  private static final String NODE = "earth-1";

  @Test
  void theGatewayNamesTheEntryAndGoesOnOnceItIsSkipped() throws Exception {
    try (Drill drill = Drill.alone("skip", 1)) {
      long serial = drill.add(NODE, "kept.earth.");
      drill.kill(NODE);
      long position = Poison.append(drill.data(NODE));
      drill.start(NODE);
      drill.awaitAlarm(NODE, "cannot get past log entry " + position);
      assertThat(skip(drill, position).err()).contains("in use");

      drill.kill(NODE);
      assertThat(skip(drill, position + 1000).err()).contains("its log ends at");
      skip(drill, position).ok();
      drill.lab().restart(NODE);
      drill.awaitAlarm(NODE, "gave up log entry " + position);
      assertThat(drill.outcome(NODE, "kept.earth.")).isEqualTo("ok");
      assertThat(drill.add(NODE, "later.earth.")).isEqualTo(serial + 1);
    }
  }

  private static Shell.Result skip(Drill drill, long position) {
    return Shell.interisland("skip", drill.config(NODE), position);
  }
}
