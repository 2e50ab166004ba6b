package interisland.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class StationTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  @Test
  void passesOnAGatewaysKeepaliveAndNoOtherJunk() throws Exception {
    try (var thread = Executors.newSingleThreadExecutor();
        var gateway = new DatagramSocket(ANY_PORT);
        var neighbour = new DatagramSocket(ANY_PORT);
        var station = new Station(ANY_PORT, address(neighbour), List.of(address(gateway)))) {
      var _ =
          thread.submit(
              () -> {
                station.run();
                return true;
              });
      gateway.send(new DatagramPacket(new byte[] {1, 2, 3, 4}, 4, station.address()));
      gateway.send(new DatagramPacket(new byte[4], 4, station.address()));
      DatagramPacket packet = new DatagramPacket(new byte[8], 8);
      neighbour.setSoTimeout(10_000);
      neighbour.receive(packet);

      assertThat(packet.getLength()).isEqualTo(4);
      assertThat(packet.getData()).containsOnly(0);
    }
  }

  private static InetSocketAddress address(DatagramSocket socket) {
    return new InetSocketAddress(socket.getLocalAddress(), socket.getLocalPort());
  }
}
