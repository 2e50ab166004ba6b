package interisland.node;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayPortsIT {
  @TempDir Path folder;

  @Test
  void membersOfTwoFamiliesNeedAPeerPortThatHasBoth() throws Exception {
    Shell.interisland(
            "init", "earth", "--dir", folder, "--number=1", "--host=127.0.1.1,127.0.1.2,127.0.1.3")
        .ok();
    Path config = folder.resolve("earth-1.toml");
    String mixed = Files.readString(config).replace("127.0.1.3:7053", "[fd00::3]:7053");
    Shell.Result refused = Shell.interisland("check", Files.writeString(config, mixed));
    assertThat(refused.status()).isNotZero();
    assertThat(refused.out() + refused.err())
        .contains("earth-3 at [fd00::3]:7053 cannot be reached");

    Shell.interisland("check", Files.writeString(config, "peer = '[::]:7053'\n" + mixed)).ok();
  }

  @Test
  void aGatewayWithSuchAConfigStartsUnderAnAlarm() throws Exception {
    SealedSite site = new SealedSite("mixed-start");
    try {
      String sound = Files.readString(site.config());
      Files.writeString(
          site.config(), sound.replace("[members]\n", "[members]\nearth-2 = '[fd00::2]:7053'\n"));
      site.launch();
      eventually(
          () -> assertThat(site.dig(SealedSite.PRIVATE, "earth.", "SOA")).contains("NOERROR"));
      eventually(() -> assertThat(order(site, "status")).contains("peer-family"));

      Files.writeString(site.config(), sound);
      eventually(() -> assertThat(order(site, "status")).doesNotContain("peer-family"));
    } finally {
      site.stop();
    }
  }

  @Test
  void aMemberOfTheOtherFamilyIsNotAdded() throws Exception {
    SealedSite site = new SealedSite("mixed-add");
    try {
      site.start(false);
      assertThat(order(site, "member", "add", "earth-2", "[fd00::2]:7053"))
          .contains("earth-2 at [fd00::2]:7053 cannot be reached");
    } finally {
      site.stop();
    }
  }

  private static String order(SealedSite site, String... words) {
    Shell.Result result = site.run(Shell.LAUNCHER, List.of(words), "--config", site.config());
    return result.out() + result.err();
  }

  /** The key is a pipe, so the start is held where it reads the certificate. */
  @Test
  void theTlsPortIsOpenByTheFirstAnswerOverUdp() throws Exception {
    SealedSite site = new SealedSite("tls-port-opens");
    Files.writeString(
        site.config(),
        "dns_tls = '" + SealedSite.NODE + ":853'\n" + Files.readString(site.config()));
    try {
      site.append("earth-1.toml", "\n[http_tls]\ncertificate = 'cert.pem'\nkey = 'key.pem'\n");
      Shell.run("mkfifo", site.folder.resolve("key.pem")).ok();
      site.launch();
      eventually(
          () -> assertThat(site.dig(SealedSite.PRIVATE, "earth.", "SOA")).contains("NOERROR"));
      assertThat(site.run("bash", "-c", "exec 3<>/dev/tcp/" + SealedSite.NODE + "/853").err())
          .isEmpty();
    } finally {
      site.stop();
    }
  }
}
