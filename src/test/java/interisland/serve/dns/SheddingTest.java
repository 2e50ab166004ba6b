package interisland.serve.dns;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.udp.Clocks;
import interisland.base.udp.DatagramBatch;
import interisland.base.udp.UdpSocket;
import interisland.base.udp.XdpPort;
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
  private final Shedding shedding = new Shedding(socket, XdpPort.none());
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

  @Test
  void onlyALongPathAllowsASmallerBurstAfterAStormAndOnlyForAWhile() {
    long second = 1_000_000_000;
    assertThat(burstAnsweredAt(second)).isEqualTo(Shedding.BURST_QUERIES);
    assertThat(burstAnsweredAt(2 * second)).isEqualTo(Shedding.BURST_QUERIES);

    for (int i = 0; i < PeerPath.WAITS_A_SAMPLE; i++) {
      shedding.answered(Shedding.MAX_AGE_NANOS, Shedding.MAX_AGE_NANOS);
    }
    assertThat(burstAnsweredAt(3 * second)).isEqualTo(Shedding.WARY_BURST_QUERIES);
    assertThat(burstAnsweredAt(3 * second + Shedding.WARY_NANOS)).isEqualTo(Shedding.BURST_QUERIES);
    assertThat(shedding.mostWaitingBatches()).isGreaterThan(UdpWorker.MAX_WAITING_BATCHES);

    shedding.answered(0, 0);
    assertThat(burstAnsweredAt(4 * second + Shedding.WARY_NANOS)).isEqualTo(Shedding.BURST_QUERIES);
    assertThat(shedding.mostWaitingBatches()).isEqualTo(UdpWorker.MAX_WAITING_BATCHES);
  }

  /** How many old queries a worker that had caught up takes before it drops any. */
  private int burstAnsweredAt(long now) {
    shedding.drops(0, false, 0, now);
    int taken = 0;
    while (!shedding.drops(SLOTS, true, Shedding.MAX_AGE_NANOS + 1, now)) {
      taken += SLOTS;
    }
    return taken;
  }
}
