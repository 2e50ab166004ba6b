package interisland.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.dns.ZonePattern;
import interisland.dns.access.TsigKey;
import interisland.federation.Federation;
import interisland.node.config.Addresses;
import interisland.node.config.ConfigWatch;
import interisland.node.config.FederationFile;
import interisland.node.config.GatewayConfig;
import interisland.node.config.NodeConfig;
import interisland.replication.feed.model.FeedCommand;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that need no running node. */
class CommandsTest {
  @TempDir Path folder;

  private Shell.Result run(String line) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int status =
        Commands.commandLine("")
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(
                Stream.of(line.split(" "))
                    .map(word -> word.replace("DIR", folder.toString()))
                    .toArray(String[]::new));
    return new Shell.Result(status, out.toString(), err.toString());
  }

  private void initEarth() {
    run("init earth --dir DIR --number 1 --host 127.0.0.1,127.0.0.2,127.0.0.3 --replicate *.tharsis")
        .ok();
  }

  private void edit(String file, String from, String to) throws IOException {
    Files.writeString(
        folder.resolve(file), Files.readString(folder.resolve(file)).replace(from, to));
  }

  @Test
  void anArgumentThatTheLocaleGarbledIsRefused() {
    Shell.Result result = run("update --dir DIR --zone earth. --add caf\uFFFD\uFFFD");
    assertThat(result.status()).isEqualTo(Main.USAGE);
    assertThat(result.err()).contains("this locale cannot read");
  }

  @Test
  void whatInitWritesPassesCheck() {
    initEarth();
    assertThat(run("check DIR/earth-2.toml DIR/secrets.toml DIR/federation.toml DIR/zones").ok())
        .contains("gateway earth-2 of earth, with 1 zone", "zone earth. at serial 1");
    GatewayConfig gateway = NodeConfig.read(folder.resolve("earth-2.toml")).gateway().orElseThrow();
    assertThat(gateway.peer()).isEqualTo(Addresses.parse("127.0.0.2:7053"));
    assertThat(gateway.replicate()).containsExactly(ZonePattern.of("*.tharsis."));
  }

  @Test
  void aRenewedCertificateIsNotIgnoredInSilence() throws IOException {
    initEarth();
    Path certificate = Files.writeString(folder.resolve("http.pem"), "old");
    Files.writeString(folder.resolve("http.key"), "key");
    edit(
        "earth-1.toml",
        "[members]",
        "[http_tls]\ncertificate='http.pem'\nkey='http.key'\n[members]");
    Alarms alarms = new Alarms();
    List<NodeConfig> taken = new ArrayList<>();
    var watch =
        new ConfigWatch(NodeConfig.read(folder.resolve("earth-1.toml")), alarms, taken::add);
    watch.poll();
    watch.poll();
    assertThat(taken).hasSize(1);
    Files.writeString(certificate, "renewed");
    watch.poll();
    assertThat(taken).hasSize(2);
    assertThat(alarms.active()).isEmpty();
  }

  @Test
  void anUnknownKeyIsNotListedAmongTheKnownOnes() throws IOException {
    initEarth();
    edit("earth-1.toml", "replicate =", "hid = []\nreplicate =");
    assertThatThrownBy(() -> NodeConfig.read(folder.resolve("earth-1.toml")))
        .hasMessageContaining("hid: unknown key")
        .hasMessageNotContaining(" hid,");
  }

  @Test
  void aConfigHidesZonesFromTheFoundingOn() throws IOException {
    initEarth();
    edit("earth-1.toml", "replicate =", "hide = ['*.earth.']\nreplicate =");
    assertThat(NodeConfig.read(folder.resolve("earth-1.toml")).gateway().orElseThrow().orders())
        .containsExactly(new FeedCommand.Hide(List.of(ZonePattern.of("*.earth."))));
  }

  @Test
  void aFileWithNoOriginIsReadWithOneAndInitReadsItsZones() throws IOException {
    Files.writeString(folder.resolve("db.farm"), "$TTL 1h\n@ SOA ns root 7 1 1 1 1\n@ NS ns\n");
    assertThat(run("check DIR/db.farm").out()).contains("--origin");
    assertThat(run("check DIR/db.farm --origin farm.earth").ok())
        .contains("zone farm.earth. at serial 7");
    assertThat(run("check DIR").status()).as("a folder with no zones").isOne();
    edit("db.farm", "$TTL", "$ORIGIN farm.earth.\n$TTL");
    assertThat(run("check DIR/db.farm --origin earth").out()).contains("farm.earth., not earth.");
    assertThat(run("init luna --dir DIR --number 2 --host 127.0.0.1 --zone DIR/db.farm").err())
        .contains("none of the suffixes");
    assertThat(folder.resolve("secrets.toml")).doesNotExist();
  }

  @Test
  void valuesAreTakenAsDnsOperatorsWriteThem() throws IOException {
    assertThat(new Converters.Seconds().convert("1d12h")).isEqualTo(129_600);
    assertThat(run("zone set earth. --stale-after soon").err()).contains("is not a time");
    assertThat(Addresses.parseServer("2001:db8::1")).isEqualTo(Addresses.parse("[2001:db8::1]:53"));
    assertThat(Addresses.parseServer("192.0.2.1:54").getPort()).isEqualTo(54);
    initEarth();
    TsigKey key =
        TsigKey.parse(Files.readString(folder.resolve("operator.key")), Set.of(), List.of());
    assertThat(Files.readString(folder.resolve("secrets.toml")))
        .contains(
            "hmac-sha256:" + key.name() + ":" + Base64.getEncoder().encodeToString(key.secret()));
    assertThat(run("help lookup").ok()).contains("--ticket");
  }

  @Test
  void aDataFolderIsPrivateAndRootDoesNotWriteInAnothersFolder() throws IOException {
    initEarth();
    run("form DIR/earth-1.toml").ok();
    assertThat(Files.getPosixFilePermissions(folder.resolve("data/earth-1")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    Assumptions.assumeTrue(System.getProperty("user.name").equals("root"));
    Files.setAttribute(folder.resolve("data/earth-1/lock"), "unix:uid", 65534);
    assertThat(run("salvage DIR/earth-1.toml").err()).contains("runuser -u");
  }

  @Test
  void initNeverReplacesKeys() throws IOException {
    initEarth();
    String secrets = Files.readString(folder.resolve("secrets.toml"));
    assertThat(run("init luna --dir DIR --number 2 --host 127.0.0.1").err())
        .contains("nothing was written");
    assertThat(folder.resolve("secrets.toml")).hasContent(secrets);
    assertThat(folder.resolve("luna-1.toml")).doesNotExist();
  }

  @Test
  void entriesJoinIntoAFederationThatReadsBackTheSame() throws IOException {
    initEarth();
    run("init orbiter --relay --dir DIR/orbiter --number 2 --host ::1").ok();
    Path file = folder.resolve("federation.toml");
    Files.writeString(
        file,
        Files.readString(file)
            + Files.readString(folder.resolve("orbiter/party.toml"))
            + """
            [[contacts]]
            from = "earth"
            to = "orbiter"
            both_ways = true
            start = 2031-01-01T02:00:00+02:00
            end = 2031-01-01T08:00:00Z
            every_s = 86400
            bits_per_s = 2_000_000
            delay_s = 1320
            end_delay_s = 1320.5
            [[blackouts]]
            from = "earth"
            to = "orbiter"
            start = 2031-03-01T04:00:00Z
            end = 2031-03-15T00:00:00Z
            """);
    assertThat(run("check DIR/earth-1.toml").ok()).contains("[neighbours] has no address");
    Federation federation = FederationFile.read(file);
    assertThat(federation.contacts().getFirst().startMs())
        .isEqualTo(Instant.parse("2031-01-01T00:00:00Z").toEpochMilli());
    assertThat(FederationFile.read(Files.writeString(file, FederationFile.format(federation))))
        .isEqualTo(federation);
  }

  @Test
  void checkNamesTheLineOfAFaultInAConfig() throws IOException {
    initEarth();
    edit("earth-1.toml", "127.0.0.1:53", "localhost:53");
    int line =
        Files.readAllLines(folder.resolve("earth-1.toml")).indexOf("dns = \"localhost:53\"") + 1;
    Shell.Result result = run("check DIR/earth-1.toml DIR/earth-2.toml");
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.out())
        .contains("earth-1.toml:" + line + ": dns: \"localhost:53\" is not", "earth-2.toml: ok");
  }

  @Test
  void checkRefusesAZoneOutsideTheIslandsSuffixes() throws IOException {
    initEarth();
    edit("zones/earth.zone", "$ORIGIN earth.", "$ORIGIN venus.");
    Shell.Result result = run("check DIR/earth-1.toml");
    assertThat(result.status()).isEqualTo(1);
    assertThat(result.out()).contains("earth-1.toml: ", "venus.");
  }

  @Test
  void secretsThatAContainerMountsAreTaken() throws IOException {
    initEarth();
    Path secrets = folder.resolve("secrets.toml");
    Files.setPosixFilePermissions(secrets, PosixFilePermissions.fromString("r--r-----"));
    assertThat(run("check DIR/earth-1.toml").ok()).contains("gateway earth-1");
    Files.setPosixFilePermissions(secrets, PosixFilePermissions.fromString("r--r--r--"));
    assertThat(run("check DIR/earth-1.toml").out()).contains("chmod 600");
  }

  @Test
  void dnsOverTlsNeedsACertificate() throws IOException {
    initEarth();
    edit("earth-1.toml", "party =", "dns_tls = '127.0.0.1:853'\nparty =");
    assertThat(run("check DIR/earth-1.toml").out()).contains("dns_tls", "[http_tls]");
  }

  @Test
  void aWaitForRepliesIsSuggestedOnlyOnAShortLink() throws IOException {
    initEarth();
    assertThat(run("init ship --dir DIR/ship --number 9 --host 127.0.0.9").ok())
        .contains("wait_for_reply_s");
    Files.writeString(
        folder.resolve("federation.toml"),
        Files.readString(folder.resolve("party.toml"))
            + Files.readString(folder.resolve("ship/party.toml"))
            + """
        [[contacts]]
        from = "earth"
        to = "ship"
        both_ways = true
        start = 2020-01-01T00:00:00Z
        end = 2020-01-02T00:00:00Z
        every_s = 86400
        bits_per_s = 100000
        delay_s = 300
        """);
    assertThat(run("check DIR/earth-1.toml").ok()).doesNotContain("wait_for_reply_s");
    edit("federation.toml", "delay_s = 300", "delay_s = 0.3");
    assertThat(run("check DIR/earth-1.toml").ok()).contains("wait_for_reply_s = 2");
    edit("earth-1.toml", "party =", "wait_for_reply_s = 2\nparty =");
    assertThat(run("check DIR/earth-1.toml").ok()).doesNotContain("wait_for_reply_s");
  }

  @Test
  void secretsThatOthersCanReadAreRefused() throws IOException {
    initEarth();
    Files.setPosixFilePermissions(
        folder.resolve("secrets.toml"), PosixFilePermissions.fromString("rw-r-----"));
    assertThat(run("check DIR/earth-1.toml").out()).contains("chmod 600");
  }

  @Test
  void renewedSecretsKeepTheirLinkAndMode() throws IOException {
    initEarth();
    Path file = folder.resolve("secrets.toml");
    String before = Files.readString(file);
    var mode = PosixFilePermissions.fromString("r--r-----");
    Files.setPosixFilePermissions(file, mode);
    Files.createSymbolicLink(folder.resolve("link.toml"), file);
    run("keys renew-peers DIR/link.toml").ok();
    assertThat(Files.readString(file)).isNotEqualTo(before);
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(mode);
  }

  @Test
  void onlyAFoundingNeedsAListedKey() throws IOException {
    initEarth();
    run("init earth --dir DIR/again --number 1 --host 127.0.0.1").ok();
    edit("earth-1.toml", "\"federation.toml\"", "\"again/federation.toml\"");
    Files.delete(folder.resolve("earth-1.new"));
    assertThat(run("check DIR/earth-1.toml").ok()).contains("warning: secrets: none of its");
    assertThat(run("form DIR/earth-1.toml --new").err()).contains("none of its party_keys");
  }

  @Test
  void keysOfAnotherSiteAreRefused() throws IOException {
    initEarth();
    run("init earth --dir DIR/again --number 1 --host 127.0.0.1").ok();
    edit("earth-1.toml", "\"secrets.toml\"", "\"again/secrets.toml\"");
    assertThat(run("check DIR/earth-1.toml").out()).contains("none of its party_keys");
  }

  @Test
  void theExamplesPassCheckWithoutWarnings() {
    assertThat(run("check examples/small.toml examples/demo/scenario.toml").ok())
        .doesNotContain("warning");
  }

  @Test
  void mistakesGetOneClearLineAndAnExitStatus() {
    assertThat(run("lab skip --dir DIR").status()).isEqualTo(Main.USAGE);
    assertThat(run("lab down --dir DIR").err()).contains("holds no lab");
    assertThat(run("node DIR/none.toml").err()).endsWith("none.toml: no such file\n");
    assertThat(run("init a/b --dir DIR --number 1 --host 127.0.0.1").status())
        .isEqualTo(Main.FAILED);
  }
}
