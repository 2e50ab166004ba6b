package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import org.junit.jupiter.api.Test;

/** A primary goes back, reaches the same serial with other records, and sends no NOTIFY. */
class SilentRestoreTest {
  @Test
  @KnownBug("primary-back-between-checks")
  void itIsFoundOutAtTheNextCheck() {
    Rig rig = new Rig();
    rig.serve("earth.", 4, "old.earth. 60 IN A 10.0.0.1");
    rig.follow("earth.", false);

    rig.serve("earth.", 4, "new.earth. 60 IN A 10.0.0.2");
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);

    assertThat(rig.alarms()).as("primary-back-between-checks").containsExactly("primary-behind");
  }
}
