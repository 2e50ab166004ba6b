package interisland.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPortTest {
  private static final int DATAGRAMS = 64;

  @Test
  void requestsGoToAsManyThreadsAsWereLastAskedFor() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    UdpSocket client = UdpSocket.bind(new InetSocketAddress(loopback, 0), false);
    try (ServerSocket reserved = new ServerSocket(0, 1, loopback)) {
      List<SharedPort.Share> shares =
          SharedPort.bind(new InetSocketAddress(loopback, reserved.getLocalPort()), 2);
      try {
        shares.getFirst().dealTo(1);
        assertThat(deal(client, shares)).containsExactly(DATAGRAMS, 0);
        shares.getFirst().dealTo(0); // the kernel refuses to divide by it
        assertThat(deal(client, shares)).containsExactly(DATAGRAMS, 0);
        shares.getFirst().dealTo(2);
        assertThat(deal(client, shares)).doesNotContain(0);
      } finally {
        for (SharedPort.Share share : shares) {
          share.socket().closeAfter(null);
          share.outlet().closeAfter(null);
        }
      }
    } finally {
      client.closeAfter(null);
    }
  }

  /** How many requests each share gets. */
  private static List<Integer> deal(UdpSocket client, List<SharedPort.Share> shares) {
    Poller poller = new Poller(shares.getFirst().socket(), shares.getLast().socket());
    List<Batch> taken = List.of(new Batch(DATAGRAMS, 1), new Batch(DATAGRAMS, 1));
    for (int i = 0; i < DATAGRAMS; i++) {
      client.send(shares.getFirst().socket().address(), new byte[1]);
      poller.await(10_000_000_000L);
      shares.getFirst().socket().receive(taken.getFirst());
      shares.getLast().socket().receive(taken.getLast());
    }
    return taken.stream().map(Batch::size).toList();
  }
}
