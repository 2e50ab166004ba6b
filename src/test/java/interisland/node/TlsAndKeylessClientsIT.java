package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.node.SealedSite.PUBLIC;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Programs that have no TSIG, or that speak only TLS, use a gateway as {@code init} makes it. */
class TlsAndKeylessClientsIT {
  private static final int HOSTS = 30_000;

  private static SealedSite site;

  @BeforeAll
  static void up() throws Exception {
    List.of("kdig", "/usr/sbin/unbound").forEach(Shell::require);
    site = new SealedSite("tls-and-keyless");
    Files.writeString(
        site.config(), "dns_tls = '" + NODE + ":853'\n" + Files.readString(site.config()));
    site.start(true);
    String hosts =
        IntStream.range(0, HOSTS)
            .mapToObj("h%d A 192.0.2.1\n"::formatted)
            .collect(Collectors.joining());
    order("zone", "add", zone("shop.earth.", 1, hosts)).ok();
    order("zone", "add", zone("block.earth.", 1, "h1.shop.earth CNAME .\n")).ok();
    order("secondary", "add", PRIVATE, "block.earth.", "shop.earth.", "--no-key").ok();
  }

  @AfterAll
  static void down() throws InterruptedException {
    if (site != null) {
      site.stop();
    }
  }

  private static Path zone(String apex, int serial, String records) throws Exception {
    return Files.writeString(
        site.folder.resolve(apex + "zone"),
        "$ORIGIN "
            + apex
            + "\n"
            + "$TTL 5\n@ SOA ns.earth. admin.earth. %d 3600 1 86400 5\n@ NS ns.earth.\n"
                .formatted(serial)
            + records);
  }

  private static Shell.Result order(Object... words) {
    return site.run(Shell.LAUNCHER, List.of(words), "--config", site.config());
  }

  private static String overTls(String from, Object... words) {
    Shell.Result result =
        site.run(
            "kdig",
            "@" + NODE,
            "-b",
            from,
            "+tls-ca=" + site.folder.resolve("cert.pem"),
            List.of(words));
    return result.out() + result.err();
  }

  @Test
  void anyServerNameIsTakenAndSoIsAnOfferOfHttp10() {
    for (String name : List.of("gw.earth.", "fd00::53", "g_w")) {
      assertThat(site.run("kdig", "@" + NODE, "+tls", "+tls-sni=" + name, "h1.shop.earth").ok())
          .contains("192.0.2.1");
    }
    assertThat(site.run("curl", "-ski", "--http1.0", "https://" + NODE + ":8053/healthz").ok())
        .contains(" 200");
  }

  @Test
  void onlyTheNamedAddressCopiesOnlyItsZonesWithoutAKey() {
    assertThat(site.dig(PRIVATE, "block.earth.", "AXFR")).contains("XFR size");
    assertThat(site.dig(PRIVATE, "earth.", "AXFR")).contains("Transfer failed");
    assertThat(site.dig(PUBLIC, "block.earth.", "AXFR")).contains("Transfer failed");

    assertThat(order("secondary", "add", PUBLIC, "--no-key").err()).contains("name the zones");
    order("secondary", "add", PUBLIC, "earth.", "--no-key").ok();
    assertThat(site.dig(PUBLIC, "earth.", "AXFR")).contains("XFR size");
    assertThat(site.nsupdate("", "earth.", "x.earth. 5 A 192.0.2.9").err()).contains("REFUSED");
    order("secondary", "add", PUBLIC, "earth.").ok();
    assertThat(site.dig(PUBLIC, "earth.", "AXFR")).contains("Transfer failed");
  }

  @Test
  void unboundEnforcesABlockListThatItCopiesAndForwardsOverTls() throws Exception {
    Path config =
        Files.writeString(
            site.folder.resolve("unbound.conf"),
            """
        server:
          interface: %s
          outgoing-interface: %1$s
          access-control: 10.0.0.0/8 allow
          module-config: "respip iterator"
          do-ip6: no
          username: ""
          chroot: ""
          pidfile: ""
          use-syslog: no
          directory: "%s"
        rpz:
          name: "block.earth."
          primary: %s
        forward-zone:
          name: "."
          forward-tls-upstream: yes
          forward-addr: %3$s@853
        remote-control:
          control-enable: no
        """
                .formatted(PRIVATE, site.folder, NODE));
    // Unbound ignores outgoing-interface for a transfer, which here comes from the gateway's
    // address.
    order("secondary", "add", NODE + ":5353", "block.earth.", "--no-key").ok();
    List<String> command = new ArrayList<>(site.inside());
    command.addAll(List.of("/usr/sbin/unbound", "-d", "-c", config.toString()));
    Process unbound =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(site.folder.resolve("unbound.log").toFile())
            .start();
    try {
      eventually(() -> assertThat(atUnbound("h1.shop.earth.")).contains("NXDOMAIN"));
      eventually(() -> assertThat(atUnbound("h2.shop.earth.")).contains("192.0.2.1"));
      order("zone", "load", zone("block.earth.", 2, "h2.shop.earth CNAME .\n")).ok();
      eventually(() -> assertThat(atUnbound("h2.shop.earth.")).contains("NXDOMAIN"));
      eventually(() -> assertThat(atUnbound("h1.shop.earth.")).contains("192.0.2.1"));
      assertThat(site.dig(PRIVATE, "block.earth.", "IXFR=1")).contains("h1.shop", "h2.shop");
      // A datagram's address may be forged, so it gets only the SOA.
      assertThat(site.dig(PRIVATE, "+notcp", "block.earth.", "IXFR=1"))
          .contains("SOA", "(UDP)")
          .doesNotContain(".shop");
    } finally {
      unbound.destroyForcibly().waitFor();
    }
  }

  private static String atUnbound(String name) {
    return site.run("dig", "-r", "@" + PRIVATE, "+tries=1", name).out();
  }

  @Test
  void tlsCarriesManyLookupsAndALongTransferUnderTheSameRules() {
    assertThat(overTls(PRIVATE, "+keepopen", Collections.nCopies(200, "h7.shop.earth.")).lines())
        .filteredOn(line -> line.endsWith("192.0.2.1"))
        .hasSize(200);
    assertThat(overTls(PRIVATE, "+padding=40000", "+bufsize=65000", "h7.shop.earth."))
        .contains("192.0.2.1");
    assertThat(overTls(PRIVATE, "shop.earth.", "AXFR")).contains((HOSTS + 3) + " records");
    assertThat(overTls(PUBLIC, "h7.shop.earth.")).contains("REFUSED");
    assertThat(site.dig(PRIVATE, "+tcp", "+time=1", "-p", "853", "h7.shop.earth."))
        .doesNotContain("192.0.2.1");
    assertThat(site.dig(PRIVATE, "+tls", "h7.shop.earth.")).contains("192.0.2.1");
  }

  @Test
  void aRenewedCertificateIsTakenByBothPortsAndABrokenOneIsNot() throws Exception {
    Files.writeString(site.folder.resolve("key.pem"), "cut short");
    eventually(
        () -> assertThat(site.call(NODE, "", "GET", "/v1/status").out()).contains("bad-config"));
    assertThat(overTls(PRIVATE, "h7.shop.earth.")).contains("192.0.2.1");

    // Both clients trust only the certificate that is in the file.
    site.makeCertificate();
    eventually(() -> assertThat(overTls(PRIVATE, "h7.shop.earth.")).contains("192.0.2.1"));
    eventually(
        () ->
            assertThat(site.call(NODE, "", "GET", "/v1/status").out())
                .contains("alarms")
                .doesNotContain("bad-config", "config-ignored"));
  }
}
