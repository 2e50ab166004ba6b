package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedPortTest {
  private static final int CLIENTS = 32;

  @Test
  void everyRequestReachesTheOneSocketAndEachOutletRepliesFromItsPort() throws IOException {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    SharedPort port = SharedPort.bind(anyPort, 2, 1);
    DatagramBatch batch = new DatagramBatch(1, 1);
    for (int i = 0; i < CLIENTS; i++) {
      UdpSocket client = UdpSocket.bind(anyPort, false);
      client.send(port.socket().address(), new byte[1]);
      port.socket().awaitAndReceive(batch);
      batch.reply(0, new byte[1], 1);
      port.sendReplies(i % 2, batch);
      client.awaitAndReceive(batch);
      assertThat(batch.envelope(0).remote()).isEqualTo(port.socket().address());
      batch.clear();
      client.closeAfter(List.of());
    }
    port.closeAfter(List.of());
  }
}
