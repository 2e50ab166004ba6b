package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.node.SealedSite.PUBLIC;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.node.Specification.Operation;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;

/**
 * Who gets in, on every call that docs/openapi.yaml lists, and what a permitted caller cannot
 * break.
 */
class GuardsIT {
  private static final String ALL = "every-right-on-every-zone";
  private static final String NO_ADMIN = "all-rights-but-the-admin";
  private static final String ADMIN = "the-admin-right-and-no-other";
  private static final String FARM = "every-right-on-the-farm";
  private static final String SECRET = "c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0";
  private static final String FARM_ZONE =
      "$ORIGIN farm.earth.\n@ 60 SOA ns admin 1 1 1 1 1\n@ NS ns\n";

  private SealedSite site;

  @BeforeEach
  void make() throws IOException {
    site = new SealedSite("guards");
    site.append(
        "secrets.toml",
        """

        [tokens.all]
        secret = '%s'
        rights = ['update', 'transfer', 'admin']
        [tokens.no-admin]
        secret = '%s'
        rights = ['update', 'transfer']
        [tokens.admin]
        secret = '%s'
        rights = ['admin']
        [tokens.farm]
        secret = '%s'
        rights = ['update', 'transfer', 'admin']
        zones = ['farm.earth.']
        [[tsig]]
        key = '%s'
        rights = ['update', 'transfer']
        zones = ['farm.earth.']
        [[tsig]]
        key = '%s'
        rights = ['admin']
        """
            .formatted(ALL, NO_ADMIN, ADMIN, FARM, key("farm"), key("admin")));
  }

  @AfterEach
  void stop() throws InterruptedException {
    if (site != null) {
      site.stop();
    }
  }

  @Test
  void everyCallChecksItsCaller() throws Exception {
    site.start(false);
    for (Operation call : Specification.operations()) {
      switch (call.access()) {
        case "anyone" -> expect(call, PUBLIC, "", 200);
        case "networks", "networks-or-token" -> {
          // DNS over HTTPS refuses in the DNS reply, as the DNS port does.
          if (!call.path().equals("/dns-query")) {
            expect(call, PUBLIC, "", 403);
            expect(call, PUBLIC, ALL, 403);
          }
        }
        case "token" -> {
          expect(call, NODE, "", 401);
          expect(call, NODE, ALL + "x", 401);
          expect(call, NODE, FARM, 200);
          assertThat(expect(call, PRIVATE, ALL, 403)).contains("only over TLS");
        }
        case "update", "zone-admin", "island-admin" -> {
          expect(call, NODE, "", 401);
          expect(call, NODE, ALL + "x", 401);
          expect(call, NODE, call.access().equals("update") ? ADMIN : NO_ADMIN, 403);
          expect(call, NODE, FARM, 403);
          assertThat(expect(call, PRIVATE, ALL, 403)).contains("only over TLS");
        }
        default -> throw new AssertionError(call);
      }
    }
    assertThat(
            site.call(PRIVATE, "", "GET", "/v1/lookup?name=earth&type=SOA")
                .json()
                .path("serial")
                .asInt())
        .isEqualTo(1);
    assertThat(
            site.call(NODE, FARM, "POST", "/v1/admin/resolvers/remove?zone=farm.earth.").status())
        .isEqualTo(403);
    assertThat(site.call(NODE, FARM, "POST", "/v1/admin/subscribe?patterns=*.farm.earth.").status())
        .isEqualTo(403);
    for (String transport : List.of("+notcp", "+tcp")) {
      assertThat(site.dig(PUBLIC, transport, "earth.", "SOA")).doesNotContain("NOERROR");
    }
    assertThat(site.dig(PRIVATE, "earth.", "SOA")).contains("NOERROR");

    site.start(true);
    for (String from : List.of(PRIVATE, PUBLIC)) {
      assertThat(site.call(from, ALL, "GET", "/v1/admin/directory").status()).isEqualTo(200);
    }
    assertThat(site.call(PUBLIC, FARM, "GET", "/v1/status").status()).isEqualTo(200);
    assertThat(site.call(PUBLIC, ALL, "GET", "/v1/lookup?name=earth").status()).isEqualTo(403);
    assertThat(dnsOverHttps(PRIVATE)).isEqualTo(Rcode.NOERROR);
    assertThat(dnsOverHttps(PUBLIC)).isEqualTo(Rcode.REFUSED);
  }

  @Test
  void keysOpenOnlyTheirZonesAndStrangersGetNothing() throws Exception {
    site.start(false);
    assertThat(post(FARM, "/v1/admin/zones/add?zone=farm.earth.", FARM_ZONE).status())
        .isEqualTo(200);
    site.nsupdate(key("farm"), "farm.earth.", "barn.farm.earth. 60 A 10.0.0.1").ok();
    assertThat(site.dig(PUBLIC, "-y", key("farm"), "farm.earth.", "AXFR")).contains("barn");
    assertThat(site.nsupdate(key("farm"), "farm.earth.", "x.earth. 60 A 10.0.0.1").err())
        .contains("NOTZONE");
    for (String key : List.of("", key("farm"), key("admin"), key("unknown"))) {
      assertThat(site.nsupdate(key, "earth.", "x.earth. 60 A 10.0.0.1").err())
          .containsAnyOf("REFUSED", "NOTAUTH");
      for (String type : List.of("AXFR", "IXFR=0")) {
        String[] words =
            key.isEmpty()
                ? new String[] {"earth.", type}
                : new String[] {"-y", key, "earth.", type};
        assertThat(site.dig(PRIVATE, words)).contains("Transfer failed").doesNotContain("SOA");
      }
    }
    assertThat(site.dig(PUBLIC, "-y", key("farm"), "barn.farm.earth.")).contains("REFUSED");

    // The fence and link ports stay silent, and the peer port wants the island's certificate.
    for (String port : List.of("7053", "4556")) {
      assertThat(site.dig(PRIVATE, "-p", port, "+time=1", "+padding=128", "earth.", "SOA"))
          .contains("timed out");
    }
    Shell.Result peer =
        site.run(
            "curl",
            "-q",
            "-sk",
            "--noproxy",
            "*",
            "-m",
            "20",
            "--http0.9",
            "https://" + NODE + ":7053/");
    assertThat(peer.status()).isNotZero();
    assertThat(peer.out()).isEmpty();

    site.append("secrets.toml", "[tokens.slip]\nsecret = " + SECRET + "\n");
    eventually(
        () -> assertThat(site.call(PRIVATE, "", "GET", "/v1/status").out()).contains("bad-config"));
    assertThat(
            Files.readString(site.folder.resolve("log"))
                + site.call(PRIVATE, "", "GET", "/v1/status").out()
                + site.call(PRIVATE, "", "GET", "/metrics").out()
                + site.call(NODE, ALL, "GET", "/v1/admin/federation").out())
        .doesNotContain(SECRET, ALL, FARM, "private", "PRIVATE");
    assertThat(site.dig(PRIVATE, "x.earth.")).contains("NXDOMAIN");
  }

  @Test
  void aBadOrderChangesNothingAndStopsNothing() throws Exception {
    site.start(false);
    post(ALL, "/v1/admin/zones/add?zone=farm.earth.", FARM_ZONE + "barn A 10.0.0.1\n");
    refused(
        "/v1/admin/zones/load?zone=farm.earth.&dryrun=true",
        FARM_ZONE,
        "unknown parameter 'dryrun'");
    refused("/v1/admin/zones/load?zone=farm.earth.&dry_run", FARM_ZONE, "must be true or false");

    String relay =
        "{\"parties\": [{\"name\": \"r\", \"number\": %d, \"kind\": \"AGENT\", \"suffixes\": [], \"keys\": [], \"authority\": false}]}";
    refused("/v1/admin/parties/add", relay.formatted(Long.MAX_VALUE), "not valid");
    assertThat(post(ALL, "/v1/admin/parties/add", relay.formatted(2)).status()).isEqualTo(200);
    refused(
        "/v1/admin/plan",
        """
        {"contacts": [{"from": "earth", "to": "r", "start_ms": 0, "end_ms": 2000000000000, "every_ms": 0,
         "bits_per_second": 1000, "delay_ms": %1$d, "end_delay_ms": %1$d, "until_ms": %1$d}]}"""
            .formatted(Long.MAX_VALUE),
        "light time");

    // The zone x.earth.: its SOA, and an SRV with one byte of data.
    String apex = "09017805656172746800";
    String soa = apex + "063c16" + "00".repeat(22);
    Path records =
        Files.write(
            site.folder.resolve("records"),
            HexFormat.of().parseHex("00000031" + soa + apex + "213c0101" + "00000000"));
    assertThat(
            site.call(
                    NODE,
                    ALL,
                    "POST",
                    "/v1/admin/zones/add?zone=x.earth.&format=records",
                    "--data-binary",
                    "@" + records)
                .out())
        .contains("x.earth.", "bad", "SRV");

    String big = "\"%s.farm.earth. 60 IN TYPE999 \\\\# %d %s\"";
    String update = "{\"zone\": \"farm.earth.\", \"add\": [%s]}";
    refused(
        "/v1/updates",
        update.formatted(big.formatted("a", 64_001, "ab".repeat(64_001))),
        "over 64000 bytes");
    String largest =
        big.formatted(("a".repeat(59) + ".").repeat(4) + "b", 64_000, "ab".repeat(64_000));
    refused(
        "/v1/updates",
        update.formatted(String.join(",", Collections.nCopies(600, largest))),
        "too large for this node's heap");

    assertThat(post(ALL, "/v1/updates", update.formatted(largest)).out())
        .contains("\"farm.earth.\":2");
    assertThat(site.dig(PRIVATE, "-y", key("farm"), "farm.earth.", "AXFR"))
        .contains("barn", "TYPE999", "XFR size: 5 records");
  }

  private static String key(String name) {
    return "hmac-sha256:" + name + ".:" + SECRET;
  }

  private int dnsOverHttps(String from) throws IOException {
    Path reply = site.folder.resolve("reply");
    site.call(
        from, "", "GET", "/dns-query?dns=AAABAAABAAAAAAAABWVhcnRoAAAGAAE", "-o", reply.toString());
    return new Message(Files.readAllBytes(reply)).getRcode();
  }

  private Shell.Result post(String token, String path, String body) throws IOException {
    Path file = Files.writeString(site.folder.resolve("body"), body);
    return site.call(NODE, token, "POST", path, "--data-binary", "@" + file);
  }

  private void refused(String path, String body, String cause) throws IOException {
    Shell.Result reply = post(ALL, path, body);
    assertThat(reply.status()).as(reply.out()).isIn(400, 413);
    assertThat(reply.out()).contains(cause);
  }

  /** Makes a call about the zone {@code earth.}, and returns the reply's body. */
  private String expect(Operation call, String from, String token, int status) {
    String query =
        call.query()
            .filter(field -> field.path("required").asBoolean())
            .map(field -> field.path("name").asString() + "=earth.")
            .collect(Collectors.joining("&"));
    Shell.Result reply =
        site.call(
            from,
            token,
            call.method(),
            call.path().replace("{id}", "0") + "?" + query,
            "-d",
            "{\"zone\": \"earth.\", \"add\": [\"x.earth. 60 IN A 10.0.0.1\"]}");
    assertThat(reply.status())
        .as("%s %s from %s with '%s': %s", call.method(), call.path(), from, token, reply.out())
        .isEqualTo(status);
    return reply.out();
  }
}
