package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.Json;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.node.config.NodeConfig;
import interisland.node.site.PrivateFiles;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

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

  @Test
  @SuppressWarnings("InsecureCryptoUsage") // an ID is one block
  void theOldSecretGivesTheIdsOfEarlierTicketsAlone() throws Exception {
    try (Drill drill = Drill.up("renew-tickets", 1, 1)) {
      Path secrets = drill.file("lab.shared/tharsis.secrets.toml");
      byte[] old =
          NodeConfig.read(drill.config("tharsis-1")).gateway().orElseThrow().islandSecret();
      Cipher thief = Cipher.getInstance("AES/ECB/NoPadding");
      String backup =
          drill.lab().command("backup", drill.file("b.zip"), "--island=tharsis", "--json").ok();
      byte[] epoch =
          new ByteWriter().u64(Json.MAPPER.readTree(backup).required("epoch").asLong()).toBytes();
      byte[] founding = Sha256.of("tickets".getBytes(UTF_8), old);
      thief.init(
          Cipher.DECRYPT_MODE, new SecretKeySpec(Sha256.of(Sha256.of(founding), epoch), "AES"));
      AtomicLong count = new AtomicLong();
      Callable<Boolean> opensNextTicket =
          () -> {
            String name = "n" + count.incrementAndGet() + ".library.earth.";
            String id = drill.lookUp("tharsis-1", name).required("ticket").asString();
            ByteWriter asked = new ByteWriter().raw(founding).sized(new byte[] {127, 0, 0, 1});
            asked.sized(Name.of(name).wire()).varint(Type.A).u8(0);
            byte[] block = thief.doFinal(HexFormat.of().parseHex(id));
            return Arrays.equals(block, 0, 14, Sha256.of(asked.toBytes()), 0, 14);
          };
      assertThat(opensNextTicket.call()).isTrue();

      Shell.interisland("keys", "renew-peers", secrets).ok();
      eventually(() -> assertThat(opensNextTicket.call()).isFalse());
    }
  }

  private static long committed(Drill drill, String node) throws IOException {
    return drill.status(node).required("cluster").required("committed").asLong();
  }
}
