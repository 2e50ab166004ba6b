package interisland.tools.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortsTest {
  private static List<InetSocketAddress> take(Ports ports, int count) throws IOException {
    List<InetSocketAddress> taken = new ArrayList<>();
    while (taken.size() < count) {
      taken.add(ports.next());
    }
    return taken;
  }

  @Test
  void portsStayBelowAnUnusuallyLowRangeOfOutgoingSockets() throws IOException {
    try (Ports ports = new Ports(16_384)) {
      for (int i = 0; i < 500; i++) {
        assertThat(ports.next().getPort()).isLessThan(16_384);
      }
    }
  }

  @Test
  void labsThatStartTogetherOrRunShareNoPort() throws IOException {
    List<ServerSocketChannel> emulator = new ArrayList<>();
    List<InetSocketAddress> all = new ArrayList<>();
    try (Ports running = new Ports()) {
      all.addAll(take(running, 2500));
      for (InetSocketAddress address : running.reserved()) {
        emulator.add(ServerSocketChannel.open().bind(address));
      }
    }
    try (Ports one = new Ports();
        Ports other = new Ports()) {
      all.addAll(take(one, 2500));
      all.addAll(take(other, 2500));
    } finally {
      for (ServerSocketChannel channel : emulator) {
        channel.close();
      }
    }
    assertThat(Set.copyOf(all)).hasSize(7500).allMatch(address -> address.getPort() < 32_768);
  }
}
