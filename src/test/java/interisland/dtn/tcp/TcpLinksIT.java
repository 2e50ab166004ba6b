package interisland.dtn.tcp;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.FreePorts;
import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real gateways whose bundles go by TCP. */
class TcpLinksIT {
  private static final String PARTIES =
      """
      speed = 1
      relays = ["orbiter"]
      [islands.earth]
      nodes = 1
      suffixes = ["earth."]
      zones = ["ZONES/earth.zone", "ZONES/library.earth.zone"]
      [islands.tharsis]
      nodes = %d
      suffixes = ["tharsis."]
      zones = ["ZONES/tharsis.zone"]
      replicate = ["earth."]
      """;
  private static final String CONTACTS =
      RunningLab.contact("earth", "orbiter", 0, 86_400, 0)
          + RunningLab.contact("orbiter", "tharsis", 0, 86_400, 0);
  private static final List<String> THARSIS = List.of("tharsis-1", "tharsis-2", "tharsis-3");

  /** Earth's changes go to a party that it dials, and on to one that dials that party. */
  @Test
  void changesAndMissesCrossWhicheverEndDialsAndWhicheverGatewayDies() throws Exception {
    try (RunningLab lab = RunningLab.up("tcpcl", PARTIES.formatted(3) + CONTACTS)) {
      String port = "127.0.0.1:" + FreePorts.next();
      String dial = "orbiter = ['tcpcl://" + port + "']";
      rewire(
          lab,
          "orbiter",
          "link_tcpcl = '" + port + "'",
          "earth = ['dials-in']\ntharsis = ['dials-in']");
      rewire(lab, "earth-1", "", dial);
      for (String node : THARSIS) {
        rewire(lab, node, "", dial);
      }
      long byUdp = udpBundles(lab);
      for (int dead = 0; dead < THARSIS.size(); dead++) {
        lab.lab().kill(THARSIS.get(dead));
        changeArrives(lab, "without" + dead, THARSIS.get((dead + 1) % THARSIS.size()));
        lab.restart(THARSIS.get(dead));
      }
      lab.lab().kill("orbiter");
      eventually(() -> assertThat(lab.curl("earth-1", "/v1/status").out()).contains("cannot-send"));
      lab.lab().start("orbiter", Shell.LAUNCHER);
      eventually(
          () -> assertThat(lab.dig("tharsis-1", "library.earth.", "NS")).contains("NOERROR"));
      assertThat(udpBundles(lab)).isEqualTo(byUdp);
    }
  }

  @Test
  void aBacklogGoesByStcpInLargeBundles() throws Exception {
    try (RunningLab lab = RunningLab.up("stcp", PARTIES.formatted(1) + CONTACTS);
        ServerSocket standIn = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int earth = FreePorts.next();
      int orbiter = FreePorts.next();
      AtomicInteger largest = new AtomicInteger();
      Thread.startVirtualThread(() -> forward(standIn, orbiter, largest));
      rewire(
          lab,
          "orbiter",
          "link_stcp = '127.0.0.1:" + orbiter + "'",
          "earth = ['stcp://127.0.0.1:" + earth + "']\n" + neighbour(lab, "orbiter", "tharsis"));
      rewire(
          lab,
          "earth-1",
          "link_stcp = '127.0.0.1:" + earth + "'",
          "orbiter = ['stcp://127.0.0.1:" + standIn.getLocalPort() + "']");
      changeArrives(lab, "large", "tharsis-1");
      assertThat(largest).hasValueGreaterThan(2500);
    }
  }

  /** Passes STCP's bundles on to a port, as an agent does. */
  private static void forward(ServerSocket from, int port, AtomicInteger largest) {
    while (!from.isClosed()) {
      try (Socket caller = from.accept();
          Socket onward = new Socket(from.getInetAddress(), port)) {
        var in = new DataInputStream(caller.getInputStream());
        var out = new DataOutputStream(onward.getOutputStream());
        while (true) {
          byte[] bundle = in.readNBytes(in.readInt());
          largest.accumulateAndGet(bundle.length, Math::max);
          out.writeInt(bundle.length);
          out.write(bundle);
        }
      } catch (IOException _) {
        // One end is down, and the caller will dial again.
      }
    }
  }

  /** The change is 20 kB that do not compress. */
  private static void changeArrives(RunningLab lab, String label, String at) throws IOException {
    Random random = new Random(label.hashCode());
    String[] lines =
        IntStream.range(0, 200)
            .mapToObj(
                i -> {
                  byte[] text = new byte[100];
                  random.nextBytes(text);
                  return "update add %s-%d.earth. 60 TXT %s"
                      .formatted(label, i, HexFormat.of().formatHex(text));
                })
            .toArray(String[]::new);
    lab.nsupdate("earth-1", "earth.", lines).ok();
    eventually(() -> assertThat(lab.dig(at, label + "-199.earth.", "TXT")).contains("NOERROR"));
  }

  private static void rewire(RunningLab lab, String node, String listener, String neighbours)
      throws IOException, InterruptedException {
    lab.lab().kill(node);
    String table = "(?m)^\\[neighbours]\\n(\\w+ = .*\\n?)*";
    String text = Files.readString(config(lab, node));
    assertThat(text).containsPattern(table);
    Files.writeString(
        config(lab, node),
        listener + "\n" + text.replaceFirst(table, "[neighbours]\n" + neighbours + "\n"));
    lab.lab().start(node, Shell.LAUNCHER);
    if (!node.equals("orbiter")) {
      lab.awaitAnswering(node);
    }
  }

  private static String neighbour(RunningLab lab, String node, String party) throws IOException {
    return Files.readAllLines(config(lab, node)).stream()
        .filter(line -> line.startsWith(party + " = "))
        .collect(Collectors.joining());
  }

  private static Path config(RunningLab lab, String node) {
    return lab.lab().folder().resolve(node).resolve("node.toml");
  }

  private static long udpBundles(RunningLab lab) throws IOException {
    return lab.lab().links().stream().mapToLong(link -> link.bundles()).sum();
  }
}
