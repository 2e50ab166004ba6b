package interisland.node;

import interisland.base.codec.MalformedException;
import interisland.dtn.bundle.Bundle;
import interisland.dtn.link.wire.ConvergenceLayer;
import interisland.node.config.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An island's end of the link to one neighbour. It passes its gateways' bundles and keepalives to
 * the neighbour, and repeats all other bundles to every gateway. It has no keys and no state. One
 * thread {@link #run runs} it, and any may close it.
 */
public final class Station implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Station.class);
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;
  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final byte[] KEEPALIVE = new byte[ConvergenceLayer.KEEPALIVE_BYTES];

  private final DatagramChannel channel;
  private final InetSocketAddress neighbour;
  private final List<InetSocketAddress> gateways;
  private final Set<InetSocketAddress> failing = new HashSet<>();

  public Station(
      InetSocketAddress listen, InetSocketAddress neighbour, List<InetSocketAddress> gateways)
      throws IOException {
    this.neighbour = neighbour;
    this.gateways = gateways.stream().distinct().toList();
    refuseLoop(neighbour, listen);
    for (InetSocketAddress gateway : gateways) {
      refuseLoop(gateway, listen);
    }
    if (gateways.contains(neighbour)) {
      throw new IOException(Addresses.format(neighbour) + " is both the neighbour and a gateway");
    }
    channel = DatagramChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      channel.bind(listen);
    } catch (IOException e) {
      channel.close();
      throw new IOException(
          "cannot listen on " + Addresses.format(listen) + ": " + e.getMessage(), e);
    }
  }

  SocketAddress address() throws IOException {
    return channel.getLocalAddress();
  }

  /** Returns once it is closed. */
  public void run() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
    try {
      while (true) {
        SocketAddress from = channel.receive(buffer.clear());
        byte[] datagram = Arrays.copyOf(buffer.array(), buffer.position());
        boolean outbound = from instanceof InetSocketAddress sender && gateways.contains(sender);
        if (isBundle(datagram) || (outbound && Arrays.equals(datagram, KEEPALIVE))) {
          (outbound ? List.of(neighbour) : gateways).forEach(target -> send(datagram, target));
        }
      }
    } catch (ClosedChannelException _) {
      // That is how it is stopped.
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void send(byte[] datagram, InetSocketAddress target) {
    try {
      channel.send(ByteBuffer.wrap(datagram), target);
      failing.remove(target);
    } catch (IOException | UnsupportedAddressTypeException e) {
      if (channel.isOpen() && failing.add(target)) {
        LOG.warn("sending to {} fails: {}", Addresses.format(target), e.toString());
      }
    }
  }

  private static boolean isBundle(byte[] datagram) {
    try {
      var _ = Bundle.decode(datagram);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  private static void refuseLoop(InetSocketAddress target, InetSocketAddress listen)
      throws IOException {
    InetAddress host = target.getAddress();
    if (host.isAnyLocalAddress()) {
      throw new IOException(Addresses.format(target) + " names no machine; give its own address");
    }
    boolean local = host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
    if (target.equals(listen)
        || (target.getPort() == listen.getPort()
            && local
            && listen.getAddress().isAnyLocalAddress())) {
      throw new IOException(
          Addresses.format(target) + " is the station itself; give it a port of its own");
    }
  }
}
