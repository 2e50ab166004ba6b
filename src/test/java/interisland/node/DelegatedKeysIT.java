package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Kea, certbot and a script each work with a key that can touch nothing else. */
class DelegatedKeysIT {
  private static final String KEA = "/usr/sbin/kea-dhcp-ddns";
  private static final String SECRET = "c2l4dGVlbi1ieXRlcy1vci1tb3Jl";
  private static final String TOKEN = "a-token-for-the-farm-alone";

  private static SealedSite site;
  private static final List<Process> servers = new ArrayList<>();

  @BeforeAll
  static void up() throws Exception {
    List.of(KEA, "certbot", "pebble").forEach(Shell::require);
    site = new SealedSite("delegated-keys");
    site.append(
        "secrets.toml",
        """

        [[tsig]]
        key = "hmac-sha256:dhcp.:%1$s"
        rights = ["update"]
        names = ["*.dhcp.shop.earth."]
        types = ["A", "AAAA", "DHCID"]

        [[tsig]]
        key = "hmac-sha256:acme.:%1$s"
        rights = ["update"]
        names = ["_acme-challenge.wiki.shop.earth."]
        types = ["TXT"]

        [tokens.farm]
        secret = "%2$s"
        rights = ["update", "admin"]
        names = ["*.farm.shop.earth."]
        """
            .formatted(SECRET, TOKEN));
    site.start(true);
    Path zone =
        write(
            "shop.zone",
            """
            $ORIGIN shop.earth.
            $TTL 5
            @ SOA ns.earth. admin.earth. 1 3600 1 86400 5
            @ NS ns.earth.
            wiki A 192.0.2.1
            printer.dhcp A 192.0.2.2
            printer.dhcp TXT "room 4"
            """);
    order("zone", "add", zone).ok();
  }

  @AfterAll
  static void down() throws InterruptedException {
    servers.forEach(Process::destroyForcibly);
    if (site != null) {
      site.stop();
    }
  }

  @Test
  void keaAddsAndRemovesALease() throws Exception {
    Path config =
        write(
            "kea.json",
            """
            {"DhcpDdns": {"ip-address": "127.0.0.1", "port": 53001, "dns-server-timeout": 30000,
              "tsig-keys": [{"name": "dhcp.", "algorithm": "HMAC-SHA256", "secret": "%s"}],
              "forward-ddns": {"ddns-domains": [{"name": "shop.earth.", "key-name": "dhcp.",
                "dns-servers": [{"ip-address": "%s"}]}]}}}
            """
                .formatted(SECRET, NODE));
    serve("kea", "KEA_PIDFILE_DIR=" + site.folder, "KEA_LOCKFILE_DIR=none", KEA, "-c", config);
    eventually(() -> assertThat(site.folder.resolve("kea.log")).content().contains("_STARTED"));

    lease(0, "laptop.dhcp.shop.earth.");
    eventually(() -> assertThat(site.dig(PRIVATE, "laptop.dhcp.shop.earth")).contains("10.0.0.9"));
    lease(1, "laptop.dhcp.shop.earth.");
    eventually(() -> assertThat(site.dig(PRIVATE, "laptop.dhcp.shop.earth")).contains("NXDOMAIN"));

    lease(0, "airlock.shop.earth.");
    eventually(() -> assertThat(site.folder.resolve("kea.log")).content().contains("RCODE: 5"));
    assertThat(site.dig(PRIVATE, "airlock.shop.earth")).contains("NXDOMAIN");
    assertThat(history()).containsPattern("at 20\\S+Z by dhcp. from " + NODE);
  }

  @Test
  void deletingAllOfANamesSetsNeedsEachTypeThatIsThere() {
    assertThat(nsupdate("dhcp.", "delete printer.dhcp.shop.earth.")).contains("REFUSED");
    assertThat(site.dig(PRIVATE, "printer.dhcp.shop.earth")).contains("192.0.2.2");
  }

  @Test
  void certbotGetsACertificateAndItsKeyMovesNoAddress() throws Exception {
    Path certificate = site.folder.resolve("cert.pem");
    Path config =
        write(
            "pebble.json",
            """
            {"pebble": {"listenAddress": "%s:14000", "certificate": "%s", "privateKey": "%s"}}
            """
                .formatted(NODE, certificate, site.folder.resolve("key.pem")));
    serve(
        "pebble",
        "PEBBLE_VA_NOSLEEP=1",
        "PEBBLE_WFE_NONCEREJECT=0",
        "pebble",
        "-config",
        config,
        "-dnsserver",
        NODE + ":53");
    Path credentials =
        write(
            "rfc2136.ini",
            """
            dns_rfc2136_server = %s
            dns_rfc2136_name = acme.
            dns_rfc2136_secret = %s
            dns_rfc2136_algorithm = HMAC-SHA256
            """
                .formatted(NODE, SECRET));
    String directory = "https://" + NODE + ":14000/dir";
    eventually(
        () -> site.run("curl", "-sf", "--noproxy", "*", "--cacert", certificate, directory).ok());

    Path work = site.folder.resolve("certbot");
    site.run(
            List.of(
                "env",
                "no_proxy=*",
                "REQUESTS_CA_BUNDLE=" + certificate,
                "certbot",
                "certonly",
                "-n"),
            List.of("--agree-tos", "--register-unsafely-without-email", "--server", directory),
            List.of("--config-dir", work, "--work-dir", work, "--logs-dir", work),
            List.of("--dns-rfc2136", "--dns-rfc2136-credentials", credentials),
            List.of("--dns-rfc2136-propagation-seconds", "0", "-d", "wiki.shop.earth"))
        .ok();

    assertThat(work.resolve("live/wiki.shop.earth/cert.pem")).exists();
    assertThat(history()).contains("by acme.");
    String allowed = "add _acme-challenge.wiki.shop.earth. 5 TXT x\n";
    for (String edit :
        List.of(
            "add wiki.shop.earth. 5 TXT x",
            "delete wiki.shop.earth. A",
            "add _acme-challenge.wiki.shop.earth. 5 PTR x.")) {
      assertThat(nsupdate("acme.", allowed + edit)).contains("REFUSED");
    }
    assertThat(site.dig(PRIVATE, "_acme-challenge.wiki.shop.earth", "TXT")).contains("NXDOMAIN");
  }

  @Test
  void aTokensNamesBindItsUpdatesItsLoadsAndItsOtherOrders() throws IOException {
    String line = "{\"zone\": \"shop.earth.\", \"add\": [\"%s.shop.earth. 5 A 10.0.0.1\"]}";
    assertThat(post("/v1/updates", line.formatted("pump.farm")).status()).isEqualTo(200);
    assertThat(post("/v1/updates", line.formatted("farm")).status()).isEqualTo(403);

    String export =
        site.call(PRIVATE, TOKEN, "GET", "/v1/admin/zones/export?zone=shop.earth.").out();
    String load = "/v1/admin/zones/load?zone=shop.earth.";
    assertThat(post(load, export.replace("192.0.2.1", "10.6.6.6")).status()).isEqualTo(403);
    assertThat(post(load, export.replace("86400", "60")).status()).isEqualTo(403);
    String leap = export.replaceFirst("(SOA\\s+\\S+\\s+\\S+\\s+)\\d+", "$12000000000");
    assertThat(post(load, leap).status()).isEqualTo(403);
    assertThat(post(load, export + "barn.farm.shop.earth. 5 TXT hay\n").status()).isEqualTo(200);
    assertThat(history()).contains("by farm from " + PRIVATE + "\n  + barn.farm");

    assertThat(post("/v1/admin/zones/remove?zone=shop.earth.", "").out()).contains("only orders");
    assertThat(site.call(PRIVATE, TOKEN, "GET", "/v1/admin/backup").status()).isEqualTo(403);
  }

  private static Shell.Result post(String path, String body) throws IOException {
    return site.call(PRIVATE, TOKEN, "POST", path, "--data-binary", "@" + write("body", body));
  }

  /** What Kea's DHCP server tells its DDNS server: 0 for a new lease, and 1 for its end. */
  private static void lease(int change, String name) {
    String request =
        """
        {"change-type": %d, "forward-change": true, "reverse-change": false, "fqdn": "%s",
         "ip-address": "10.0.0.9", "dhcid": "000101%s", "lease-expires-on": "20990101000000",
         "lease-length": 600, "use-conflict-resolution": true}
        """
            .formatted(change, name, "AB".repeat(32));
    String send =
        """
        import socket, sys
        text = sys.argv[1].encode()
        out = socket.socket(type=socket.SOCK_DGRAM)
        out.sendto(len(text).to_bytes(2, "big") + text, ("127.0.0.1", 53001))
        """;
    site.run("python3", "-c", send, request).ok();
  }

  private static String nsupdate(String key, String edits) {
    return Shell.feed(
            "server %s\nzone shop.earth.\n%s\nsend\n".formatted(NODE, edits),
            site.inside(),
            "nsupdate",
            "-y",
            "hmac-sha256:" + key + ":" + SECRET)
        .err();
  }

  private static void serve(String name, Object... words) throws IOException {
    List<String> command = new ArrayList<>(site.inside());
    command.add("env");
    List.of(words).forEach(word -> command.add(word.toString()));
    servers.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(site.folder.resolve(name + ".log").toFile())
            .start());
  }

  private static String history() {
    return order("history", "shop.earth.").ok();
  }

  private static Path write(String name, String text) throws IOException {
    return Files.writeString(site.folder.resolve(name), text);
  }

  private static Shell.Result order(Object... words) {
    return site.run(Shell.LAUNCHER, List.of(words), "--config", site.config());
  }
}
