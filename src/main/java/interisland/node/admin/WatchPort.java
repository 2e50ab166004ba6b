package interisland.node.admin;

import interisland.base.health.Refusal;
import interisland.base.udp.ThreadPriority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A health check that keepalived can make 40 times a second. Any datagram to this port on 127.0.0.1
 * is answered with {@code y} once a lookup would have been, or else with {@code n}. Unlike {@code
 * /healthz} it needs no TLS and no ordinary thread. See journal/floating-addresses.md.
 */
public final class WatchPort implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WatchPort.class);

  private final DatagramChannel channel;
  private final Supplier<CompletableFuture<?>> check;

  /** The check fails, or throws a refusal, if hosts should ask another gateway. */
  WatchPort(int port, Supplier<CompletableFuture<?>> check) throws IOException {
    this.check = check;
    channel = DatagramChannel.open();
    try {
      channel.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    Thread.ofPlatform().name("watch-port").daemon().start(this::run);
  }

  SocketAddress address() throws IOException {
    return channel.getLocalAddress();
  }

  private void run() {
    ThreadPriority.LOOKUPS.claim();
    ByteBuffer ignored = ByteBuffer.allocate(1);
    try {
      while (true) {
        answer(channel.receive(ignored.clear()));
      }
    } catch (IOException e) {
      LOG.debug("the port has closed", e);
    }
  }

  private void answer(SocketAddress asker) {
    try {
      var _ = check.get().whenComplete((_, failure) -> send(failure == null ? 'y' : 'n', asker));
    } catch (Refusal _) {
      send('n', asker);
    }
  }

  private void send(char word, SocketAddress asker) {
    try {
      channel.send(ByteBuffer.wrap(new byte[] {(byte) word}), asker);
    } catch (IOException e) {
      LOG.debug("a reply was lost", e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
