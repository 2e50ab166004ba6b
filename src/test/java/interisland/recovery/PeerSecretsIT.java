package interisland.recovery;

import static interisland.lab.RunningLab.eventually;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.lab.Shell;
import interisland.site.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerSecretsIT {
  @Test
  void aRenewalUnderLoadShutsOutTheGatewayThatKeepsTheOldSecrets() throws Exception {
    try (Drill drill = Drill.alone("renew", 3)) {
      Path shared = drill.file("lab.shared/earth.secrets.toml");
      Path kept = Files.copy(shared, drill.file("lab.shared/kept.toml"), COPY_ATTRIBUTES);
      Path config = drill.config("earth-3");
      Files.writeString(
          config, Files.readString(config).replace("earth.secrets.toml", "kept.toml"));
      Files.writeString(shared, "# An operator's note.\n" + Files.readString(shared));

      Load load = new Load(drill, List.of("earth-1", "earth-2"));
      try (load) {
        load.awaitProgress();
        Shell.interisland("keys", "renew-peers", shared).ok();
        assertThat(Files.readString(shared)).contains("# An operator's note.");

        // It has lost the log, and the fence too, or it would pass its queries on.
        drill.awaitAlarm("earth-3", "peer-credentials");
        eventually(
            () -> assertThat(drill.status("earth-3").path("answering").asBoolean()).isFalse());
        load.awaitProgress();
        long committed = committed(drill, "earth-3");
        load.awaitProgress();
        assertThat(committed(drill, "earth-3")).isEqualTo(committed);
        assertThatThrownBy(() -> drill.lookUp("earth-3", "control.earth."))
            .isInstanceOf(IOException.class);

        PrivateFiles.replace(kept, Files.readString(shared));
        drill.await("earth-3", load.saved().getLast(), "ok");
        for (String node : List.of("earth-1", "earth-2", "earth-3")) {
          eventually(() -> assertThat(drill.alarms(node)).isEqualTo("[]"));
        }
        drill.kill("earth-1", "earth-2");
        drill.start("earth-1");
        drill.await("earth-1", "control.earth.", "ok");
      }
      for (String name : load.saved()) {
        assertThat(drill.outcome("earth-3", name)).as(name).isEqualTo("ok");
      }
    }
  }

  private static long committed(Drill drill, String node) throws IOException {
    return drill.status(node).required("cluster").required("committed").asLong();
  }
}
