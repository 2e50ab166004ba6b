package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.udp.Clocks;
import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SheddingTest {
  private static final int SLOTS = 64;

  private final UdpSocket socket =
      UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), false);
  private final Shedding shedding = new Shedding(socket);
  private final DatagramBatch batch = new DatagramBatch(SLOTS, 1);

  SheddingTest() throws IOException {}

  @BeforeEach
  void turnOnTheKernelsStamps() throws InterruptedException {
    assertThat(new Clocks().sinceLastArrival(socket)).isZero();
    Thread.sleep(200);
  }

  @AfterEach
  void close() {
    socket.closeAfter(List.of());
  }

  private boolean drops(int queries, boolean old, long now) throws InterruptedException {
    for (int i = 0; i < queries; i++) {
      socket.send(socket.address(), new byte[1]);
    }
    Thread.sleep(old ? Shedding.MAX_AGE_NANOS / 1_000_000 + 2 : 0);
    batch.clear();
    while (batch.size() < queries) {
      socket.awaitAndReceive(batch);
    }
    return shedding.drops(batch.size(), batch.isFull(), new Clocks().sinceLastArrival(socket), now);
  }

  @Test
  void aBurstIsAnsweredHoweverOldButAStandingQueueIsNot() throws InterruptedException {
    for (int taken = 0; taken < Shedding.BURST_QUERIES; taken += SLOTS) {
      assertThat(drops(SLOTS, true, 0)).isFalse();
    }
    assertThat(shedding.isQueueShort()).isFalse();

    assertThat(drops(SLOTS, true, 0)).isTrue();
    assertThat(shedding.isQueueShort()).isTrue();

    assertThat(drops(1, true, Shedding.RECOVERY_NANOS)).isFalse();
    assertThat(shedding.isQueueShort()).isTrue();
    assertThat(drops(1, false, Shedding.RECOVERY_NANOS + 1)).isFalse();
    assertThat(shedding.isQueueShort()).isFalse();
  }
}
