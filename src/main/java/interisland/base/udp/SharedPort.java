package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * One UDP port that several threads serve. Its sockets ignore what ICMP says of a path, as forged
 * reports would otherwise force fragments.
 *
 * @param socket takes every small request, and may send anything
 * @param large takes the other requests
 * @param outlets one for each thread's replies. They forbid fragments, which saves choosing an IP
 *     ID, and share no memory with the processors that deliver requests.
 */
public record SharedPort(UdpSocket socket, UdpSocket large, List<UdpSocket> outlets) {
  /** With its headers, this is the 576 bytes that every IPv4 path carries. */
  static final int MAX_UNFRAGMENTED_BYTES = 548;

  // Classic BPF, as the low bytes of a little-endian struct sock_filter. The operand goes on top.
  private static final long LOAD_LENGTH = 0x80;
  private static final long SKIP_ONE_IF_ABOVE = 0x01_0025;
  private static final long CHOOSE_SOCKET = 0x06;

  public static SharedPort bind(InetSocketAddress address, int threads, int smallBytes)
      throws IOException {
    UdpSocket first = UdpSocket.bind(address, true);
    SharedPort port;
    try {
      port = new SharedPort(first, UdpSocket.bind(first.address(), true), new ArrayList<>());
    } catch (IOException e) {
      first.closeAfter(List.of());
      throw e;
    }
    try (Arena arena = Arena.ofConfined()) {
      discover(port.socket, Linux.IP_PMTUDISC_OMIT);
      discover(port.large, Linux.IP_PMTUDISC_OMIT);
      long[] filter = {
        LOAD_LENGTH,
        SKIP_ONE_IF_ABOVE | (long) smallBytes << 32,
        CHOOSE_SOCKET,
        CHOOSE_SOCKET | 1L << 32
      };
      MemorySegment program =
          arena.allocateFrom(
              JAVA_LONG, filter.length, arena.allocateFrom(JAVA_LONG, filter).address());
      Linux.call(
          "setsockopt",
          port.socket.descriptor,
          Linux.SOL_SOCKET,
          Linux.SO_ATTACH_REUSEPORT_CBPF,
          program.address(),
          program.byteSize());
      while (port.outlets.size() < threads) {
        port.outlets.add(UdpSocket.bind(port.socket.address(), true));
        discover(port.outlets.getLast(), Linux.IP_PMTUDISC_PROBE);
      }
    } catch (IOException e) {
      port.closeAfter(List.of());
      throw e;
    }
    return port;
  }

  /** Sends a batch's replies for the thread at this place, and empties it. */
  public void sendReplies(int place, DatagramBatch batch) {
    (batch.longestReply() <= MAX_UNFRAGMENTED_BYTES ? outlets.get(place) : socket)
        .sendReplies(batch);
  }

  /** See {@link UdpSocket#closeAfter}. */
  public void closeAfter(List<Thread> threads) {
    socket.closeAfter(threads);
    large.closeAfter(List.of());
    outlets.forEach(outlet -> outlet.closeAfter(List.of()));
  }

  private static void discover(UdpSocket socket, int how) throws IOException {
    UdpSocket.set(socket.descriptor, Linux.IPPROTO_IP, Linux.IP_MTU_DISCOVER, how);
  }
}
