package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** SIGTERM, as a service manager gives it, and what keepalived and hosts then see. */
class PlannedStopIT {
  private static final List<String> NODES = List.of("earth-1", "earth-2", "earth-3");

  @Test
  void aLeaderTurnsItsWatchersAwayAndHandsOverWhileItStillAnswers() throws Exception {
    try (Drill drill = Drill.alone("planned-stop", 3)) {
      for (String node : NODES) {
        drill.kill(node);
        String config = Files.readString(drill.config(node));
        Files.writeString(
            drill.config(node), config.replaceAll("(?m)^(dns = .)[0-9.]+", "$10.0.0.0"));
        drill.lab().restart(node);
      }
      drill.add("earth-1", "before.earth.");
      String leader = drill.status("earth-1").at("/cluster/leader").asText();
      String other = NODES.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
      eventually(() -> assertThat(watch(drill, leader)).isEqualTo('y'));
      ProcessHandle process =
          ProcessHandle.of(drill.lab().endpoints().node(leader).pid()).orElseThrow();

      process.destroy();

      eventually(() -> assertThat(watch(drill, leader)).isEqualTo('n'));
      assertThat(drill.lab().curl(leader, "/healthz").out()).contains("stopping");
      List<String> leaders = new ArrayList<>();
      do {
        leaders.add(drill.status(leader).at("/cluster/leader").asText(leader));
        assertThat(drill.outcome(leader, "before.earth.")).isEqualTo("ok");
      } while (leaders.getLast().equals(leader));
      drill.add(other, "after.earth.");
      process.onExit().get(1, TimeUnit.MINUTES);

      drill.kill(other);
      String last =
          NODES.stream()
              .filter(node -> !List.of(leader, other).contains(node))
              .findFirst()
              .orElseThrow();
      assertThat(watch(drill, last)).as("with no majority").isEqualTo('n');
    }
  }

  /** Asks as keepalived does. */
  private static char watch(Drill drill, String node) throws IOException {
    int port = URI.create(drill.lab().endpoints().node(node).http()).getPort();
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.setSoTimeout(10_000);
      DatagramPacket packet =
          new DatagramPacket(
              new byte[1], 1, new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      socket.send(packet);
      socket.receive(packet);
      return (char) packet.getData()[0];
    }
  }
}
