package interisland.cluster.fence;

import interisland.base.udp.DatagramBatch;
import interisland.base.udp.ThreadPriority;
import interisland.base.udp.UdpSocket;
import interisland.cluster.peer.PeerAddresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fence's UDP socket on the peer port, and the thread that replies to probes. The thread runs
 * nothing else, because every lookup on the other nodes waits for it.
 */
public final class FencePort implements FenceNetwork, AutoCloseable {
  private static final int BATCH = 16;
  private static final int MAX_DATAGRAM_BYTES = Fence.MAX_PASSED_BYTES + 256;

  private final UdpSocket socket;
  private final PeerAddresses addresses = new PeerAddresses();
  private @Nullable Thread thread;

  public FencePort(InetSocketAddress address) throws IOException {
    socket = UdpSocket.bind(address, false);
  }

  public void start(Fence fence) {
    thread = Thread.ofPlatform().name("fence-port").daemon().start(() -> run(fence));
  }

  private void run(Fence fence) {
    ThreadPriority.LOOKUPS.claim();
    DatagramBatch batch = new DatagramBatch(BATCH, MAX_DATAGRAM_BYTES);
    while (!socket.isStopped()) {
      socket.awaitAndReceive(batch);
      for (int slot = 0; slot < batch.size(); slot++) {
        byte[] reply = fence.receive(batch.copy(slot));
        if (reply != null) {
          batch.reply(slot, reply, reply.length);
        }
      }
      socket.sendReplies(batch);
    }
  }

  public InetSocketAddress address() {
    return socket.address();
  }

  @Override
  public void send(String address, byte[] datagram) {
    send(socket, address, datagram);
  }

  /** A socket for one thread's {@link Rounds}, from which the peers can be reached. */
  public UdpSocket openProbeSocket() throws IOException {
    return UdpSocket.bind(new InetSocketAddress(socket.address().getAddress(), 0), false);
  }

  /** The network as seen from a probe socket. */
  public FenceNetwork from(UdpSocket probeSocket) {
    return (address, datagram) -> send(probeSocket, address, datagram);
  }

  /** As {@link #openProbeSocket}, for a thread that waits in a selector. It does not block. */
  public DatagramChannel openProbeChannel() throws IOException {
    DatagramChannel channel = DatagramChannel.open();
    channel.configureBlocking(false);
    return channel.bind(new InetSocketAddress(socket.address().getAddress(), 0));
  }

  /** The network as seen from a probe channel. */
  public FenceNetwork from(DatagramChannel probeChannel) {
    return (address, datagram) -> {
      InetSocketAddress resolved = addresses.resolve(address);
      try {
        if (resolved != null) {
          probeChannel.send(ByteBuffer.wrap(datagram), resolved);
        }
      } catch (IOException | UnsupportedAddressTypeException lost) {
        // As on a wire: the round is repeated.
      }
    };
  }

  private void send(UdpSocket from, String address, byte[] datagram) {
    InetSocketAddress resolved = addresses.resolve(address);
    if (resolved != null) {
      from.send(resolved, datagram);
    }
  }

  @Override
  public void close() {
    socket.closeAfter(thread == null ? List.of() : List.of(thread));
  }
}
