package interisland.server;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.udp.Batch;
import interisland.udp.Clocks;
import interisland.udp.UdpSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace(0);

  @Test
  void oneQuestionAtATimeWaitsOnlyOnABusyNode() {
    pace.took(1, false, false, 0);
    assertThat(pace.nanosToGather(0, false)).isZero();
    pace.took(1, false, true, 0);
    assertThat(pace.nanosToGather(0, false)).isEqualTo(505_000);
  }

  @Test
  void aBacklogIsTakenAtOnceEvenWhileARoundIsUnderWay() {
    pace.took(255, false, true, 0);
    assertThat(pace.nanosToGather(0, true)).isEqualTo(1_775_000);
    pace.took(256, true, true, 0);
    assertThat(pace.nanosToGather(0, true)).isZero();
  }

  @Test
  void onlyMoreThanASocketsWorthWithoutABreakIsOverload() {
    for (int taken = 0; taken < Pace.BURST_QUERIES; taken += 256) {
      pace.took(256, true, false, 0);
    }
    assertThat(pace.isOverloaded()).isFalse();
    pace.took(256, true, false, 0);
    assertThat(pace.isOverloaded()).isTrue();
    pace.took(0, false, false, 0);
    assertThat(pace.isOverloaded()).isFalse();
  }

  @Test
  void aQueryIsAsOldAsItsWaitInTheSocket() throws Exception {
    UdpSocket socket =
        UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), false);
    try {
      Clocks clocks = new Clocks();
      assertThat(clocks.sinceLastArrival(socket)).isZero();
      Thread.sleep(200); // the kernel turns its stamps on in the background
      long sent = System.nanoTime();
      socket.send(socket.address(), new byte[1]);
      Thread.sleep(30);
      socket.awaitAndReceive(new Batch(1, 1));

      assertThat(clocks.sinceLastArrival(socket))
          .isBetween(Pace.MAX_AGE_NANOS, System.nanoTime() - sent + 1_000_000);
    } finally {
      socket.closeAfter(null);
    }
  }
}
