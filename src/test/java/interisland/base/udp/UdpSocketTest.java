package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class UdpSocketTest {
  private static final InetSocketAddress ANY =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** More than a queue holds, and one of them larger than its slots. */
  private static final int COUNT = 150;

  private static byte[] datagram(int number) {
    byte[] bytes = new byte[number == 100 ? 3000 : 1 + number];
    Arrays.fill(bytes, (byte) number);
    return bytes;
  }

  @Test
  void queuedDatagramsReachTheirOwnAddressesWholeAndInOrder() throws Exception {
    UdpSocket sender = UdpSocket.bind(ANY, false);
    try (DatagramSocket even = new DatagramSocket(ANY);
        DatagramSocket odd = new DatagramSocket(ANY)) {
      List<DatagramSocket> receivers = List.of(even, odd);
      for (int i = 0; i < COUNT; i++) {
        var address = (InetSocketAddress) receivers.get(i % 2).getLocalSocketAddress();
        boolean first = sender.queue(ReturnAddress.to(address), datagram(i));
        assertThat(first).isEqualTo(i == 0 || i == 64 || i == 100);
      }
      sender.flush();

      for (int i = 0; i < COUNT; i++) {
        DatagramPacket packet = new DatagramPacket(new byte[4096], 4096);
        receivers.get(i % 2).setSoTimeout(10_000);
        receivers.get(i % 2).receive(packet);
        assertThat(Arrays.copyOf(packet.getData(), packet.getLength())).isEqualTo(datagram(i));
      }
    } finally {
      sender.closeAfter(List.of());
    }
  }

  @Test
  void aLinkLocalSenderKeepsItsLink() {
    var sender = new InetSocketAddress(InetAddress.ofLiteral("fe80::53%7"), 53);
    assertThat(ReturnAddress.to(sender).remote().getAddress().getHostAddress()).endsWith(":53%7");
  }
}
