package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.cluster.peer.PeerCredentials;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckTest {
  @TempDir private Path folder;
  private Path config;

  @BeforeEach
  void makeASite() {
    assertThat(run("init", "earth", "--dir", folder + "", "--number", "1", "--host", "127.0.0.1"))
        .isZero();
    config = folder.resolve("earth-1.toml");
    assertThat(check(config)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mars.,.", "."})
  void theRootIsLeftFreeForAResolver(String suffixes) throws IOException {
    Path site = folder.resolve("mars");
    assertThat(
            run(
                "init",
                "mars",
                "--dir=" + site,
                "--number=2",
                "--host=127.0.0.1",
                "--suffix=" + suffixes))
        .isZero();
    assertThat(check(site.resolve("mars-1.toml"))).isZero();
    try (Stream<Path> files = Files.walk(site)) {
      assertThat(files.map(file -> site.relativize(file).toString()))
          .filteredOn(file -> file.endsWith(".zone"))
          .isEqualTo(suffixes.equals(".") ? List.of() : List.of("zones/mars.zone"));
    }
  }

  @Test
  void anHttpKeyThatDoesNotMatchItsCertificateIsRefused() throws IOException {
    PeerCredentials own = PeerCredentials.generate("earth");
    Files.writeString(folder.resolve("http.crt"), own.certificate());
    Path key = Files.writeString(folder.resolve("http.key"), own.privateKey());
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-------"));
    Files.writeString(
        config,
        Files.readString(config) + "\n[http_tls]\ncertificate = 'http.crt'\nkey = 'http.key'\n");
    assertThat(check(config)).isZero();

    Files.writeString(key, PeerCredentials.generate("earth").privateKey());
    assertThat(check(config)).isNotZero();
  }

  /** With no interface named, no machine can listen there. */
  @Test
  void aLinkLocalDnsAddressThatCannotWorkIsRefused() throws IOException {
    String text = Files.readString(config).replaceFirst("(?m)^dns = .*", "dns = '[fe80::1]:5353'");
    assertThat(text).contains("fe80");
    Files.writeString(config, text);
    assertThat(check(config)).isNotZero();
  }

  @Test
  void anIonPlanMayDeleteAContactAtTimeZero() throws IOException {
    String text =
        """
        a contact 2031/05/04-09:00:00 2031/05/04-10:00:00 1 2 1000
        a range 2031/05/04-09:00:00 2031/05/04-10:00:00 1 2 1
        a contact 0 0 1 3 0
        """;
    Path plan = Files.writeString(folder.resolve("plan.ionrc"), text);
    assertThat(check(plan)).isZero();

    Files.writeString(plan, text + "d contact 0 1 3\n");
    assertThat(check(plan)).isZero();
  }

  private static int check(Path file) {
    return run("check", file.toString());
  }

  private static int run(String... words) {
    return Commands.commandLine(words[0])
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(words);
  }
}
