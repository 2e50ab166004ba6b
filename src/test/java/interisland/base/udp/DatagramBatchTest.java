package interisland.base.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DatagramBatchTest {
  private static final int CAPACITY = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 9, 64, 65, CAPACITY})
  void whatHasArrivedIsKeptAndAnsweredAsTheBatchGrows(int count) throws IOException {
    UdpSocket server =
        UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), false);
    DatagramBatch batch = new DatagramBatch(CAPACITY, 64);
    try (DatagramSocket client = new DatagramSocket()) {
      for (int round = 0; round < 2; round++) {
        for (byte i = 0; i < count; i++) {
          client.send(new DatagramPacket(new byte[] {i, 1}, 2, server.address()));
        }
        while (batch.size() < count) {
          server.awaitAndReceive(batch);
        }
        assertThat(batch.isFull()).isEqualTo(count == CAPACITY);
        for (byte slot = 0; slot < count; slot++) {
          assertThat(batch.copy(slot)).containsExactly(slot, 1);
          batch.reply(slot, new byte[] {slot}, 1);
        }
        server.sendReplies(batch);
        for (byte i = 0; i < count; i++) {
          DatagramPacket reply = new DatagramPacket(new byte[1], 1);
          client.receive(reply);
          assertThat(reply.getData()).containsExactly(i);
        }
      }
    } finally {
      server.closeAfter(List.of());
    }
  }
}
