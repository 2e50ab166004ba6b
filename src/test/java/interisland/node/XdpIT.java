package interisland.node;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A gateway with AF_XDP, and only the capabilities that {@code check} names, behind a veth pair.
 * Its firewall counts the datagrams that pass through the kernel's stack instead.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class XdpIT {
  private static final String IPV4 = "@10.9.0.1";
  private static final String SECOND_IPV4 = "@10.9.0.11";
  private static final String IPV6 = "@fd09::1";
  private static final String NEEDED = "+net_bind_service,+bpf,+net_admin,+net_raw,+ipc_lock";

  /** What dig printed, and how many datagrams the gateway's IP stack took and sent meanwhile. */
  private record Seen(String text, long in, long out) {}

  private final List<Process> namespaces = new ArrayList<>();
  private final List<Process> nodes = new ArrayList<>();
  private Path folder;
  private Path config;
  private List<String> server;
  private List<String> client;

  @BeforeAll
  void wire() throws IOException {
    List.of("ip", "nsenter", "setpriv", "nft", "dig").forEach(Shell::require);
    assumeTrue(Shell.run("unshare", "-n", "true").status() == 0, "only root may load a filter");
    server = namespace();
    client = namespace();
    String queues = "numtxqueues 3 numrxqueues 3";
    script(
        server,
        """
        ip link add near %1$s type veth peer far %1$s netns %2$d
        ip address add 10.9.0.1/24 dev near
        ip address add 10.9.0.11/24 dev near
        ip address add fd09::1/64 dev near nodad
        ip address add 10.9.0.21/32 dev lo
        ip link set near up
        ip route add default via 10.9.0.2
        nft 'table inet seen {
          chain in { type filter hook prerouting priority 0; udp dport 53 counter; }
          chain out { type filter hook output priority 0; udp sport 53 counter; }
        }'
        """
            .formatted(queues, namespaces.getLast().pid()));
    script(
        client,
        """
        ip address add 10.9.0.2/24 dev far
        ip address add 198.51.100.7/32 dev far
        for address in fd09::2 fe80::2 2001:db8::7; do ip address add $address/64 dev far nodad; done
        echo 1 > /proc/sys/net/ipv4/conf/far/route_localnet
        echo 2 > /proc/sys/net/ipv4/conf/far/arp_announce
        ip link set far up
        ip route add 10.8.0.0/24 via 10.9.0.1
        """);
    found();
    start();
  }

  private void found() throws IOException {
    folder = RunningLab.folder("xdp");
    config = folder.resolve("earth-1.toml");
    Shell.interisland("init", "earth", "--dir", folder, "--number=1", "--host=10.9.0.1").ok();
    Shell.interisland(
            "init", "luna", "--dir", folder.resolve("luna"), "--number=2", "--host=10.9.0.3")
        .ok();
    append("federation.toml", Files.readString(folder.resolve("luna/party.toml")));
    append("zones/earth.zone", "large TXT" + (" " + "x".repeat(250)).repeat(4) + "\n* TXT any\n");
    Files.writeString(
        config,
        Files.readString(config)
            .replaceFirst("(?m)^dns = .*", "dns = '[::]:53'\nworkers = 2\nxdp_interface = 'near'"));
    Shell.interisland("form", config).ok();
  }

  @AfterAll
  void stop() throws InterruptedException {
    kill();
    namespaces.forEach(Process::destroy);
  }

  @ParameterizedTest
  @ValueSource(strings = {IPV4, SECOND_IPV4, IPV6})
  void plainQueriesAndRepliesOfEveryLengthGoRoundTheStack(String gateway) {
    List<String> names =
        IntStream.rangeClosed(1, 40).mapToObj(length -> "x".repeat(length) + ".earth").toList();
    Seen seen = dig(gateway, "+short", "-t", "TXT", names);
    assertThat(seen).isEqualTo(new Seen("\"any\"\n".repeat(names.size()), 0, 0));
  }

  @Test
  void everyFrameIsUsedAgain() throws IOException {
    int count = 20_000;
    Path file = Files.writeString(folder.resolve("questions"), "a.earth TXT\n".repeat(count));
    Seen seen = dig(IPV4, "+short", "-f", file);
    assertThat(seen.text().lines().filter("\"any\""::equals).count()).isEqualTo(count);
    assertThat(seen.in() + seen.out()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {SECOND_IPV4, IPV6})
  void aLargeReplyGoesRoundTheStackToo(String gateway) {
    assertPath(dig(gateway, "+ignore", "large.earth", "TXT"), "x".repeat(250), 0, 0);
  }

  @Test
  void aReplyThatTheInterfaceCannotCarryWholeLeavesByTheSocket() throws Exception {
    killAndAwaitNoFilter();
    script(server, "ip link set near mtu 1000");
    startAndAwaitAt(SECOND_IPV4);
    Seen seen = dig(SECOND_IPV4, "+ignore", "large.earth", "TXT");
    killAndAwaitNoFilter();
    // The interface lost its IPv6 addresses while it was too narrow for them.
    script(server, "ip link set near mtu 1500; ip address add fd09::1/64 dev near nodad");
    start();
    assertPath(seen, "x".repeat(250), 0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {SECOND_IPV4, IPV6})
  void aMissGetsTheTicketThatItsAddressGetsOverTcp(String gateway) {
    Seen seen = dig(gateway, "a.luna");
    assertThat(seen.in()).isZero();
    String ticket =
        Pattern.compile("ticket=\\S+")
            .matcher(seen.text())
            .results()
            .findAny()
            .orElseThrow()
            .group();
    assertThat(dig(gateway, "+tcp", "a.luna").text()).contains(ticket);
  }

  @Test
  void strangersAreRefused() {
    assertPath(dig(IPV4, "-b", "198.51.100.7", "a.earth", "TXT"), "status: REFUSED", 0, 0);
    assertPath(dig(IPV6, "-b", "2001:db8::7", "a.earth", "TXT"), "status: REFUSED", 0, 0);
  }

  @Test
  void allElseIsLeftToTheStack() {
    for (String gateway : List.of(IPV4, IPV6)) {
      String option = "+ednsopt=65001:" + "00".repeat(400);
      assertPath(dig(gateway, option, "a.earth", "TXT"), "\"any\"", 1, 1);
      assertPath(dig(gateway, "+opcode=notify", "earth", "SOA"), "opcode: NOTIFY", 1, 1);
    }
    assertPath(dig("@10.9.0.21", "a.earth", "TXT"), "\"any\"", 1, 1);
  }

  @Test
  void aQueryInFragmentsIsAnswered() {
    script(client, "ip route add 10.9.0.11 dev far mtu lock 68");
    // dig would ignore the route's limit.
    String ask =
        """
        exec 3<>/dev/udp/10.9.0.11/53
        printf '\\0\\1\\1\\0\\0\\1\\0\\0\\0\\0\\0\\0\\74%060d\\5earth\\0\\0\\20\\0\\1' 0 >&3
        timeout 5 dd bs=512 count=1 <&3 | grep -ao any
        """;
    Seen seen = watch("bash", "-c", ask);
    script(client, "ip route delete 10.9.0.11");
    assertPath(seen, "any", 1, 1);
  }

  @Test
  void whatTheStackWouldNotDeliverIsNotAnswered() {
    assertPath(dig("@10.8.0.1", "+timeout=1", "a.earth"), "timed out", 1, 0);
    assertPath(dig(IPV4, "-b", "127.0.0.1", "+timeout=1", "a.earth"), "timed out", 1, 0);
  }

  @Test
  void aGatewayWithoutThePrivilegesSaysWhatItNeedsAndAKilledOneLeavesNoFilter() throws Exception {
    killAndAwaitNoFilter();
    Shell.Result refused = Shell.run(command("+net_bind_service"));
    assertThat(refused.status()).isNotZero();
    assertThat(refused.err()).contains("cannot use AF_XDP on near", "CAP_BPF");
    start();
    assertPath(dig(IPV4, "a.earth", "TXT"), "\"any\"", 0, 0);
  }

  @Test
  void checkNamesTheNeedsTheFirewallAndAMissingInterface() {
    assertThat(Shell.run(server, Shell.LAUNCHER, "check", config).ok())
        .contains("CAP_BPF", "round the host's firewall")
        .doesNotContain("no interface");
    assertThat(Shell.run(client, Shell.LAUNCHER, "check", config).ok())
        .contains("no interface near");
  }

  /** A card may have taken the tag out of a frame from a VLAN, which then looks like this one. */
  @Test
  void aSourceThatTheHostReachesByAnotherInterfaceIsLeftToTheStack() {
    script(
        server,
        """
     ip link add other type veth peer beyond
     ip link set other up
     ip link set beyond up
     ip route add 198.51.100.0/29 dev other
     ip route add 2001:db8::/125 dev other
     """);
    try {
      eventually(
          () -> assertThat(dig(IPV4, "+timeout=1", "-b", "198.51.100.7", "a.earth").in()).isOne());
      eventually(
          () -> assertThat(dig(IPV6, "+timeout=1", "-b", "2001:db8::7", "a.earth").in()).isOne());
      assertPath(dig(IPV4, "a.earth", "TXT"), "\"any\"", 0, 0);
    } finally {
      script(server, "ip link delete other");
    }
    eventually(this::strangersAreRefused);
  }

  private void killAndAwaitNoFilter() throws InterruptedException {
    kill();
    eventually(() -> assertThat(script(server, "ip link show near")).doesNotContain("xdp"));
  }

  private static void assertPath(Seen seen, String text, long in, long out) {
    assertThat(seen.text()).contains(text);
    assertThat(seen).isEqualTo(new Seen(seen.text(), in, out));
  }

  private Seen dig(Object... words) {
    return watch("dig", "-r", "+tries=1", List.of(words));
  }

  private Seen watch(Object... command) {
    List<Long> before = counts();
    String text = Shell.run(client, List.of(command)).out();
    List<Long> after = counts();
    return new Seen(text, after.get(0) - before.get(0), after.get(1) - before.get(1));
  }

  private List<Long> counts() {
    return Pattern.compile("packets (\\d+)")
        .matcher(script(server, "nft list table inet seen"))
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }

  private void start() throws IOException {
    startAndAwaitAt(IPV6);
  }

  private void startAndAwaitAt(String gateway) throws IOException {
    nodes.add(
        new ProcessBuilder(command(NEEDED))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
            .start());
    eventually(() -> assertThat(dig(gateway, "+tcp", "a.earth", "TXT").text()).contains("\"any\""));
  }

  private List<String> command(String capabilities) {
    return Stream.concat(
            server.stream(),
            Stream.of(
                "setpriv",
                "--bounding-set=-all," + capabilities,
                Shell.LAUNCHER.toString(),
                "node",
                config.toString()))
        .toList();
  }

  private void kill() throws InterruptedException {
    while (!nodes.isEmpty()) {
      nodes.removeLast().destroyForcibly().waitFor();
    }
  }

  /** Gives the words that run a command in a new namespace, which lasts as long as its cat. */
  private List<String> namespace() throws IOException {
    Process holder =
        new ProcessBuilder("unshare", "-n", "sh", "-c", "ip link set lo up && echo up && exec cat")
            .start();
    namespaces.add(holder);
    assertThat(holder.inputReader().readLine()).isEqualTo("up");
    return List.of("nsenter", "-n", "-t", Long.toString(holder.pid()));
  }

  private static String script(List<String> namespace, String text) {
    return Shell.run(namespace, "sh", "-ec", text).ok();
  }

  private void append(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), "\n" + text, StandardOpenOption.APPEND);
  }
}
