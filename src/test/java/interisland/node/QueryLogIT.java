package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The query log, NSID and rotation, as Knot's and Farsight's tools see them. */
class QueryLogIT {
  private static SealedSite site;

  @BeforeAll
  static void up() throws Exception {
    List.of("kdig", "fstrm_capture").forEach(Shell::require);
    site = new SealedSite("query-log");
    site.start(false);
    String zone =
        "$ORIGIN shop.earth.\n$TTL 5\n@ SOA ns.earth. a.earth. 1 3600 1 86400 5\n@ NS ns.earth.\n"
            + "$GENERATE 1-3 www A 192.0.2.$\n$GENERATE 1-200 big TXT $"
            + "x".repeat(200)
            + "\n";
    Path file = Files.writeString(site.folder.resolve("shop.zone"), zone);
    site.run(Shell.LAUNCHER, "zone", "add", file, "--config", site.config()).ok();
  }

  @AfterAll
  static void down() throws InterruptedException {
    if (site != null) {
      site.stop();
    }
  }

  @Test
  void aFileIsBoundedAndKeepsItsEntriesThroughAKill() throws Exception {
    Path log = site.folder.resolve("lookups");
    configure("dnstap = 'lookups'\ndnstap_max_bytes = 4194304");
    awaitLogged(log, "before.shop.earth.");
    Files.write(log, new byte[] {0, 0, 1, 0, 7}, StandardOpenOption.APPEND);
    site.start(false);

    awaitLogged(log, "after.shop.earth.");
    site.dig(PRIVATE, "+tcp", "www.shop.earth.");
    eventually(
        () ->
            assertThat(read(log))
                .contains("before.shop.earth.", "192.0.2.3", PRIVATE, "(TCP)", "(UDP)"));

    Path older = Path.of(log + ".1");
    eventually(
        () -> {
          askForMegabytes();
          assertThat(List.of(older, log)).allMatch(Files::exists);
        });
    assertThat(List.of(Files.size(log), Files.size(older))).allMatch(size -> size <= 4 << 20);
    assertThat(read(older)).contains("before.shop.earth.");
  }

  @Test
  void aReaderThatTakesNothingCostsOnlyEntriesAndTheNextOneIsServed(@TempDir Path folder)
      throws IOException {
    Path socket = folder.resolve("tap");
    try (var deaf = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      deaf.bind(UnixDomainSocketAddress.of(socket));
      long before = dropped();
      configure("dnstap = 'unix:" + socket + "'");
      eventually(
          () -> {
            askForMegabytes();
            assertThat(dropped()).isGreaterThan(before);
          });
    }
    Files.delete(socket);
    Path log = folder.resolve("captured");
    Process collector =
        new ProcessBuilder(
                "fstrm_capture",
                "-t",
                "protobuf:dnstap.Dnstap",
                "-u",
                socket.toString(),
                "-w",
                log.toString())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      eventually(
          () -> {
            site.dig(PRIVATE, "socket.shop.earth.");
            askForMegabytes(); // the collector writes only full buffers
            assertThat(read(log).contains("socket.shop.earth.")).isTrue();
          });
    } finally {
      collector.destroyForcibly();
    }
  }

  @Test
  void onlyMissesLeavesAnswersOut() throws IOException {
    Path log = site.folder.resolve("misses");
    site.run(
            Shell.LAUNCHER, "resolver", "add", "out.earth.", "127.0.0.9", "--config", site.config())
        .ok();
    configure("dnstap = 'misses'\ndnstap_only = ['misses']");
    eventually(() -> assertThat(log).exists());
    site.dig(PRIVATE, "www.shop.earth.");
    awaitLogged(log, "far.out.earth.");
    assertThat(read(log)).contains("pending ticket=").doesNotContain("www.shop.earth.");
  }

  @Test
  void nsidNamesTheGatewayAndAnswersRotateOnlyIfAskedTo() throws IOException {
    assertThat(site.dig(PRIVATE, "+nsid", "www.shop.earth.")).contains("(\"earth-1\")");
    assertThat(site.dig(PRIVATE, "www.shop.earth.")).doesNotContain("NSID");
    assertThat(firstAddresses()).containsOnly("192.0.2.1");

    configure("rotate_answers = true");
    eventually(
        () -> assertThat(firstAddresses()).containsOnly("192.0.2.1", "192.0.2.2", "192.0.2.3"));
  }

  private static List<String> firstAddresses() {
    List<String> lines = ask(Collections.nCopies(30, "www.shop.earth."), "+short").lines().toList();
    return IntStream.range(0, 30)
        .mapToObj(reply -> lines.subList(3 * reply, 3 * reply + 3))
        .peek(set -> assertThat(set).doesNotHaveDuplicates())
        .map(List::getFirst)
        .toList();
  }

  private static void askForMegabytes() {
    assertThat(
            ask(Collections.nCopies(25, "big.shop.earth."), "+tcp", "-t", "TXT", "+noanswer")
                .split("ANSWER: 200", -1))
        .hasSize(26);
  }

  private static String ask(List<String> names, String... options) {
    return site.run("kdig", "@" + NODE, List.of(options), names).ok();
  }

  private static void awaitLogged(Path log, String name) {
    eventually(
        () -> {
          site.dig(PRIVATE, name);
          assertThat(read(log)).contains(name);
        });
  }

  private static String read(Path log) {
    return Shell.run("kdig", "-G", log).out();
  }

  private static long dropped() {
    return site.call(NODE, "", "GET", "/metrics")
        .out()
        .lines()
        .filter(line -> line.startsWith("interisland_dnstap_dropped"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
        .findFirst()
        .orElseThrow();
  }

  private static void configure(String keys) throws IOException {
    String text = Files.readString(site.config()).replaceAll("(?m)^(dnstap|rotate).*\n", "");
    Files.writeString(site.config(), keys + "\n" + text);
  }
}
