package interisland.node.gateway;

import static interisland.node.gateway.FormatFixture.inbox;
import static interisland.node.gateway.FormatFixture.lookUp;
import static interisland.node.gateway.FormatFixture.status;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.client.ApiClient;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An earlier build's backup is restored over that build's folder, beside switched neighbours. */
class StoredBackupIT {
  /** The serial of tharsis. when the sample's lab was killed, after its backup. */
  private static final long LAST_SHOWN = 3;

  @ParameterizedTest
  @MethodSource("interisland.node.gateway.Samples#labs")
  void theIslandComesBackSwitched(Path sample, @TempDir Path folder) throws Exception {
    try (StoredLab stored = StoredLab.of(sample, "stored-backup", folder)) {
      RunningLab lab = stored.lab();
      lab.command("lab", "start", "orbiter").ok();
      lab.restart("earth-1");
      StoredLab.awaitUnaskedSwitch(sample, lab, "earth");
      lab.command("upgrade", "--island=earth").ok();
      lab.command("upgrade", "--island=orbiter").ok();

      Path config = lab.lab().folder().resolve("tharsis-1/node.toml");
      Shell.interisland("restore", folder.resolve("backup"), config, "--replace").ok();
      lab.restart("tharsis-1");
      lab.resume("tharsis");
      ApiClient tharsis = stored.client("tharsis");
      String alarms = tharsis.get("/v1/status").body().path("alarms").toString();
      assertThat(alarms).doesNotContain("suffix-closed");
      assertThat(status(tharsis, "checkpoint.tharsis.")).isEqualTo("ok");
      assertThat(lookUp(tharsis, "tharsis.").path("serial").asLong()).isGreaterThan(LAST_SHOWN);

      // The origin's next heartbeat confirms the replicas.
      lab.command("lab", "speed", 10).ok();
      eventually(() -> lab.command("adopt", "tharsis", "--accept-loss", "--island=earth").ok());
      eventually(
          () ->
              assertThat(inbox(tharsis))
                  .contains(stored.promised().answered().getFirst())
                  .contains(stored.promised().pending().getFirst()));
      for (String name : new String[] {"pushed.earth.", "films.library.earth."}) {
        eventually(() -> assertThat(status(tharsis, name)).as(name).isEqualTo("ok"));
      }
    }
  }
}
