package interisland.node;

import static interisland.node.SealedSite.NODE;
import static interisland.node.SealedSite.PRIVATE;
import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * A ship has a wide link and a capped backup, each at its own address. Shore is given no address
 * for it, as behind a NAT. The kernel cuts and counts.
 */
class TwoLinksIT {
  private static final String WIDE = "10.1.0.1";
  private static final String THIN = "10.2.0.1";
  private static final long CAP = 100_000;

  private final SealedSite network = new SealedSite("two-links-network");
  private final Path folder = RunningLab.folder("two-links");
  private final List<Process> nodes = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);

  TwoLinksIT() throws IOException {}

  @AfterEach
  void down() throws InterruptedException {
    nodes.forEach(Process::destroyForcibly);
    network.stop();
  }

  @Test
  void aShipFallsBackWithinItsCapAndReturns() throws IOException {
    open();
    change("first", 3000);
    awaitAtShip("first");
    assertThat(sentByThin()).isLessThan(3000);

    nft("add rule ip t cut ip daddr " + WIDE + " drop");
    change("small", 1);
    awaitAtShip("small");
    change("large", 8000);
    eventually(() -> assertThat(status()).contains("link-down", "ship/vsat", "link-capped"));
    assertThat(sentByThin()).isBetween(CAP / 2, CAP);

    nft("flush chain ip t cut");
    awaitAtShip("large");
    long before = sentByThin();
    change("last", 3000);
    awaitAtShip("last");
    assertThat(sentByThin() - before).isLessThan(3000);
    eventually(() -> assertThat(status()).doesNotContain("link-down", "link-capped"));
    assertThat(order("plan").ok()).contains("ship/iridium (backup)");
  }

  private void open() throws IOException {
    Shell.require("nft");
    List.of(WIDE, THIN)
        .forEach(each -> network.run("ip", "address", "add", each, "dev", "lo").ok());
    nft("add table ip t");
    nft("add chain ip t cut { type filter hook input priority 0; }");
    nft("add chain ip t sent { type filter hook output priority 0; }");
    nft("add rule ip t sent ip daddr " + THIN + " udp dport 4557 counter");
    String plan =
        init("shore", 1, NODE, "--replicate=ship.")
            + init("ship", 2, PRIVATE, "--replicate=shore.")
            + contact("via = 'vsat'\nbits_per_s = 2000000")
            + contact(
                "via = 'iridium'\nbackup = true\nbits_per_s = 128000\nmax_bytes_per_day = " + CAP);
    start("shore", 4556, "", plan);
    start(
        "ship",
        4557,
        "shore = {vsat = ['%s:4556'], iridium = ['%s:4556']}".formatted(WIDE, THIN),
        plan);
    eventually(() -> assertThat(digAtShip("shore.", "SOA")).contains("NOERROR"));
  }

  private String init(String name, int number, String host, String more) throws IOException {
    Path own = folder.resolve(name);
    Shell.interisland("init", name, "--dir", own, "--number=" + number, "--host=" + host, more)
        .ok();
    return Files.readString(own.resolve("party.toml"));
  }

  private static String contact(String more) {
    return """

        [[contacts]]
        from = 'shore'
        to = 'ship'
        both_ways = true
        start = 2020-01-01T00:00:00Z
        end = 2120-01-01T00:00:00Z
        delay_s = 0
        """
        + more;
  }

  private void start(String name, int port, String neighbours, String plan) throws IOException {
    Files.writeString(folder.resolve(name).resolve("federation.toml"), plan);
    String text =
        Files.readString(config(name))
            .replaceFirst("(?m)^link = .*", "link = '0.0.0.0:" + port + "'")
            .replace("\n[neighbours]", "")
            .replace(":8053", ":" + (port + 4000));
    Files.writeString(config(name), text + "\n[neighbours]\n" + neighbours);
    Shell.interisland("form", config(name)).ok();
    List<String> command = new ArrayList<>(network.inside());
    command.addAll(List.of(Shell.LAUNCHER.toString(), "node", config(name).toString()));
    nodes.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(name + ".log").toFile())
            .start());
  }

  private Path config(String name) {
    return folder.resolve(name).resolve(name + "-1.toml");
  }

  /** Adds so many names, of some 40 bytes each on the link, in one transaction. */
  private void change(String label, int names) throws IOException {
    List<String> records = new ArrayList<>();
    for (int host = 0; host < names; host++) {
      byte[] text = new byte[32];
      random.nextBytes(text);
      records.add(
          "\"h%d.%s.shore. 60 TXT %s\"".formatted(host, label, HexFormat.of().formatHex(text)));
    }
    order(
            "update",
            Files.writeString(
                folder.resolve("edits"), "{\"zone\": \"shore.\", \"add\": " + records + "}\n"))
        .ok();
  }

  private void awaitAtShip(String label) {
    eventually(() -> assertThat(digAtShip("h0." + label + ".shore.", "TXT")).contains("ANSWER: 1"));
  }

  private String digAtShip(String name, String type) {
    return network.run("dig", "-r", "@" + PRIVATE, "+tries=1", name, type).out();
  }

  private String status() {
    return order("status").out();
  }

  private Shell.Result order(Object... words) {
    return network.run(Shell.LAUNCHER, List.of(words), "--config", config("shore"));
  }

  private long sentByThin() {
    return Long.parseLong(
        Pattern.compile("bytes (\\d+)")
            .matcher(nft("list chain ip t sent"))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1));
  }

  private String nft(String command) {
    return network.run("nft", command).ok();
  }
}
