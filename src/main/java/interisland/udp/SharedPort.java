package interisland.udp;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One UDP port, divided evenly between threads whoever the senders are. */
public final class SharedPort {
  private static final Logger LOG = LoggerFactory.getLogger(SharedPort.class);

  // Classic BPF, as little-endian struct sock_filter: an operation, and a constant above it.
  private static final long LOAD_RANDOM = 0xfffff038L << Integer.SIZE | 0x20;
  private static final long REMAINDER = 0x94;
  private static final long RETURN = 0x16;

  /** With its headers, this is the 576 bytes that every IPv4 path carries. */
  private static final int MAX_UNFRAGMENTED_BYTES = 548;

  /**
   * One thread's sockets. Both ignore what ICMP says of a path, as forged reports would otherwise
   * force fragments.
   *
   * @param socket takes the requests, and may send anything
   * @param outlet forbids fragments, which saves choosing an IP ID, and shares no memory with the
   *     processors that deliver requests
   */
  public record Share(UdpSocket socket, UdpSocket outlet) {
    /** Sends a batch's replies, and empties it. */
    public void sendReplies(Batch batch) {
      (batch.longestReply() <= MAX_UNFRAGMENTED_BYTES ? outlet : socket).sendReplies(batch);
    }

    /** From now on only the first so many threads get requests. A refusal costs only speed. */
    public void dealTo(int threads) {
      try {
        dealToFirst(threads, socket);
      } catch (IOException e) {
        LOG.debug("cannot deal requests to {} threads: {}", threads, e.getMessage());
      }
    }
  }

  private SharedPort() {}

  public static List<Share> bind(InetSocketAddress address, int threads) throws IOException {
    List<UdpSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 2 * threads) {
        UdpSocket socket = UdpSocket.bind(address, true);
        sockets.add(socket);
        int discovery = sockets.size() > threads ? Linux.IP_PMTUDISC_PROBE : Linux.IP_PMTUDISC_OMIT;
        UdpSocket.set(socket.descriptor, Linux.IPPROTO_IP, Linux.IP_MTU_DISCOVER, discovery);
        if (sockets.size() == threads) {
          dealToFirst(threads, socket);
        }
      }
    } catch (IOException e) {
      sockets.forEach(socket -> socket.closeAfter(null));
      throw e;
    }
    List<Share> shares = new ArrayList<>();
    for (int i = 0; i < threads; i++) {
      shares.add(new Share(sockets.get(i), sockets.get(threads + i)));
    }
    return shares;
  }

  /** Has the kernel give each datagram to a random one of the port's first so many sockets. */
  private static void dealToFirst(int count, UdpSocket any) throws IOException {
    long[] steps = {LOAD_RANDOM, (long) count << Integer.SIZE | REMAINDER, RETURN};
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG, steps.length, arena.allocateFrom(JAVA_LONG, steps).address());
      Linux.call(
          "setsockopt",
          any.descriptor,
          Linux.SOL_SOCKET,
          Linux.SO_ATTACH_REUSEPORT_CBPF,
          program.address(),
          program.byteSize());
    }
  }
}
