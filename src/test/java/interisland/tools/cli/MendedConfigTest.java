package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.dns.access.Access;
import interisland.node.config.ConfigWatch;
import interisland.node.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MendedConfigTest {
  private static final String PASS = "a contact +0 +600 1 2 %d\na range +0 +600 1 2 1\n";

  @Test
  void aFileThatOnlyTheBadConfigNamesIsReadOnceItIsMended(@TempDir Path folder) throws IOException {
    init(folder, "earth", "--number=1");
    Path config = folder.resolve("earth-1.toml");
    Alarms alarms = new Alarms();
    List<NodeConfig> taken = new ArrayList<>();
    ConfigWatch watch = watch(config, alarms, taken);
    Path renewed = Files.copy(folder.resolve("secrets.toml"), folder.resolve("renewed.toml"));
    Files.setPosixFilePermissions(renewed, PosixFilePermissions.fromString("rw-r--r--"));
    Files.writeString(config, Files.readString(config).replace("secrets.toml", "renewed.toml"));
    watch.poll();
    assertThat(alarms.active()).singleElement().asString().contains("chmod 600");

    Files.setPosixFilePermissions(renewed, PosixFilePermissions.fromString("rw-------"));
    for (int i = 0; i < 3; i++) {
      watch.poll();
    }

    assertThat(alarms.active()).isEmpty();
    assertThat(taken.getLast().sources()).contains(renewed);
    watch.poll();
    taken.clear();
    for (int i = 0; i < 10; i++) {
      watch.poll();
    }
    assertThat(taken).as("a sound config is read only when it changes").isEmpty();
  }

  @Test
  void aGatewayReadsAnIonFileThatWasEditedOrMended(@TempDir Path folder) throws IOException {
    Path ion = planByIon(folder);
    Alarms alarms = new Alarms();
    List<NodeConfig> taken = new ArrayList<>();
    ConfigWatch watch = watch(folder.resolve("earth/earth-1.toml"), alarms, taken);
    Files.delete(ion);
    watch.poll();
    assertThat(alarms.active()).singleElement().asString().contains("bad-config");

    Files.writeString(ion, PASS.formatted(20_000));
    watch.poll();
    assertThat(alarms.active()).isEmpty();
    assertThat(taken.getLast().federation()).isNotEqualTo(taken.getFirst().federation());
  }

  @Test
  void aRelayRaisesAnAlarmUntilItsFederationFileIsWrittenToo(@TempDir Path folder)
      throws IOException {
    Path ion = planByIon(folder);
    Alarms alarms = new Alarms();
    List<NodeConfig> taken = new ArrayList<>();
    ConfigWatch watch = watch(folder.resolve("orbiter/orbiter.toml"), alarms, taken);
    Files.writeString(ion, PASS.formatted(20_000));
    watch.poll();
    assertThat(alarms.active()).singleElement().asString().contains("touch its federation file");

    Files.delete(ion);
    watch.poll();
    assertThat(alarms.active()).asString().contains("bad-config");
    Files.writeString(ion, PASS.formatted(1000));
    watch.poll();
    assertThat(alarms.active()).isEmpty();

    Files.writeString(ion, PASS.formatted(20_000));
    watch.poll();
    assertThat(taken).hasSize(1);
    Files.writeString(folder.resolve("orbiter/federation.toml"), "\n", StandardOpenOption.APPEND);
    watch.poll();
    assertThat(alarms.active()).isEmpty();
    assertThat(taken.getLast().federation()).isNotEqualTo(taken.getFirst().federation());
  }

  @Test
  void aFaultThatTheStartHadTooLeavesNoGoodConfigToClaim(@TempDir Path folder) throws IOException {
    init(folder, "earth", "--number=1");
    Path config = folder.resolve("earth-1.toml");
    Alarms alarms = new Alarms();
    AtomicBoolean refusing = new AtomicBoolean(true);
    ConfigWatch watch =
        new ConfigWatch(
            NodeConfig.read(config),
            alarms,
            _ -> {
              if (refusing.get()) {
                throw Refusal.invalid("a trial handshake failed");
              }
            });
    for (int i = 0; i < 4; i++) {
      watch.poll();
      assertThat(alarms.active())
          .singleElement()
          .asString()
          .contains("read at its start", "a trial handshake failed")
          .doesNotContain("last good");
    }

    refusing.set(false);
    Files.writeString(config, Files.readString(config) + "\n");
    watch.poll();
    assertThat(alarms.active()).isEmpty();

    refusing.set(true);
    Files.writeString(config, Files.readString(config) + "\n");
    watch.poll();
    assertThat(alarms.active()).singleElement().asString().contains("the last good config stays");
  }

  private static ConfigWatch watch(Path config, Alarms alarms, List<NodeConfig> taken) {
    ConfigWatch watch = new ConfigWatch(NodeConfig.read(config), alarms, taken::add);
    watch.poll();
    return watch;
  }

  /** Sets up an island and a relay, whose federation files name the ION file that it returns. */
  private static Path planByIon(Path folder) throws IOException {
    init(folder.resolve("earth"), "earth", "--number=1");
    init(folder.resolve("orbiter"), "orbiter", "--number=2", "--relay");
    Path ion = Files.writeString(folder.resolve("passes.ionrc"), PASS.formatted(1000));
    Path island = folder.resolve("earth/federation.toml");
    Path relay = folder.resolve("orbiter/federation.toml");
    String joined =
        Files.readString(island)
            + Files.readString(relay)
            + "\n[[plans]]\nfile = '%s'\nstart = 2090-01-01T00:00:00Z\n".formatted(ion);
    Files.writeString(island, joined);
    Files.writeString(relay, joined);
    return ion;
  }

  private static void init(Path folder, String... arguments) {
    String[] all =
        Stream.concat(
                Stream.of("init", "--dir=" + folder, "--host=127.0.0.1"), Stream.of(arguments))
            .toArray(String[]::new);
    assertThat(
            Commands.commandLine("init").setOut(new PrintWriter(Writer.nullWriter())).execute(all))
        .isZero();
  }

  @Test
  void aSecondTableForOneSecondaryOrOneResolversZoneIsRefused(@TempDir Path folder)
      throws IOException {
    init(folder, "earth", "--number=1");
    Path config = folder.resolve("earth-1.toml");
    String plain = Files.readString(config);
    for (String table :
        List.of(
            "\n[[secondaries]]\naddress = '192.0.2.1:53'\nno_key = true\nzones = ['z%d.earth.']\n",
            "\n[[resolvers]]\nzone = 'com.'\naddress = '192.0.2.%d:53'\n")) {
      Files.writeString(config, plain + table.formatted(1));
      assertThat(NodeConfig.read(config).gateway()).isPresent();
      Files.writeString(config, plain + table.formatted(1) + table.formatted(2));
      assertThatThrownBy(() -> NodeConfig.read(config)).hasMessageContaining("a second time");
    }
  }

  @Test
  void aDeletedKeyIsRevokedThoughTheConfigStillNamesIt(@TempDir Path folder) throws IOException {
    init(folder, "earth", "--number=1");
    Path config = folder.resolve("earth-1.toml");
    Path secrets = folder.resolve("secrets.toml");
    String without = Files.readString(secrets) + tsig("kept.");
    Files.writeString(secrets, without + tsig("gone."));
    Files.writeString(
        config,
        Files.readString(config) + "\n[[secondaries]]\naddress = '192.0.2.1:53'\nkey = 'gone.'\n");
    NodeConfig running = NodeConfig.read(config);
    Access access = running.gateway().orElseThrow().access();
    Alarms alarms = new Alarms();
    ConfigWatch watch = new ConfigWatch(running, alarms, _ -> {});

    Files.writeString(secrets, without + tsig("new."));
    watch.poll();

    assertThat(alarms.active()).singleElement().asString().contains("bad-config");
    assertThat(List.of("kept.", "gone.", "new."))
        .filteredOn(name -> access.key(Name.of(name)).isPresent())
        .containsExactly("kept.");
  }

  private static String tsig(String name) {
    return "\n[[tsig]]\nkey = 'hmac-sha256:%s:%s'\nrights = ['transfer']\n"
        .formatted(name, "A".repeat(40));
  }
}
