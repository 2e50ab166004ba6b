package interisland.base.udp;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigInteger;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a DNS port's plain queries from one network interface by AF_XDP, before the kernel's IP
 * stack and firewall see them. The port's sockets still serve all else.
 */
public final class XdpPort implements AutoCloseable {
  public static final String NEEDS =
      "Linux 5.9 or later, the capabilities CAP_BPF, CAP_NET_ADMIN, CAP_NET_RAW and CAP_IPC_LOCK,"
          + " and an Ethernet interface with no other XDP program";

  /** Shared among the queues. As in a socket, that is some 20 ms of two busy cores' work. */
  private static final int WAITING_QUERIES = 16_384;

  private static final int LEAST_WAITING_IN_A_QUEUE = 2048;

  // struct ifreq, and the fields of struct ethtool_channels by their places
  private static final int SIOCETHTOOL = 0x8946;
  private static final int REQUEST_BYTES = 40;
  private static final int REQUEST_DATA = 16;
  private static final int ETHTOOL_GCHANNELS = 0x3c;
  private static final int RX_COUNT = 5;
  private static final int TX_COUNT = 6;
  private static final int COMBINED_COUNT = 8;

  final List<XdpQueue> queues = new ArrayList<>();
  private final List<Integer> descriptors = new ArrayList<>();

  /** How many of the queues can also send. Linux loses in silence what is given to the others. */
  int sendingQueues;

  private @Nullable AttachedFilter filter;

  private XdpPort() {}

  /** Has no queues, and so leaves everything to the sockets. */
  public static XdpPort none() {
    return new XdpPort();
  }

  /** Takes the queries for those addresses of the interface on which the port listens. */
  public static XdpPort open(String interfaceName, InetSocketAddress listening) throws IOException {
    XdpPort port = new XdpPort();
    try {
      port.attach(find(interfaceName), listening);
      return port;
    } catch (IOException e) {
      port.close();
      throw new IOException(
          "cannot use AF_XDP on %s: %s. It needs %s"
              .formatted(interfaceName, e.getMessage(), NEEDS),
          e);
    }
  }

  /** Throws if this machine has no such interface for the port. It changes nothing. */
  public static void check(String interfaceName, InetSocketAddress listening) throws IOException {
    var _ = addresses(find(interfaceName), listening.getAddress());
  }

  private void attach(NetworkInterface device, InetSocketAddress listening) throws IOException {
    List<InetAddress> addresses = addresses(device, listening.getAddress());
    byte[] station = device.getHardwareAddress();
    int port = listening.getPort();
    int count = countQueues(device, RX_COUNT);
    sendingQueues = Math.min(count, countQueues(device, TX_COUNT));
    int frames = Math.max(LEAST_WAITING_IN_A_QUEUE, Integer.highestOneBit(WAITING_QUERIES / count));
    for (int queue = 0; queue < count; queue++) {
      int socket = keep(Linux.call("socket", Linux.AF_XDP, Linux.SOCK_RAW_CLOEXEC, 0));
      queues.add(
          new XdpQueue(
              socket, frames, new BigInteger(1, station).longValue(), port, device.getMTU()));
      queues.getLast().bind(device.getIndex(), queue);
    }
    int map = keep(Bpf.socketMap(queues.stream().mapToInt(queue -> queue.descriptor).toArray()));
    filter =
        new AttachedFilter(device, routes -> XdpFilter.of(station, addresses, routes, port, map));
    keep(filter.link);
  }

  /**
   * Takes on any change of the host's routes. Call it about once a second, until the port is
   * closed.
   */
  public void followRoutes() throws IOException {
    if (filter != null) {
      filter.followRoutes();
    }
  }

  /** As {@link UdpSocket#keepQueueShort}. Any thread may call. */
  public void keepQueuesShort(boolean wanted) {
    queues.forEach(queue -> queue.keepShort(wanted));
  }

  /** Drops the queries that have waited longer, unread, and returns how many they were. */
  public int dropOlderThan(long nanos, long now) {
    int dropped = 0;
    for (XdpQueue queue : queues) {
      dropped += queue.dropOlderThan(nanos, now);
    }
    return dropped;
  }

  private int keep(int descriptor) {
    descriptors.add(descriptor);
    return descriptor;
  }

  private static NetworkInterface find(String name) throws IOException {
    NetworkInterface device = NetworkInterface.getByName(name);
    if (device == null) {
      throw new IOException("this machine has no interface " + name + " with an address");
    }
    byte[] station = device.getHardwareAddress();
    if (station == null || station.length != Frames.SOURCE_STATION) {
      throw new IOException(name + " is not an Ethernet interface");
    }
    return device;
  }

  private static List<InetAddress> addresses(NetworkInterface device, InetAddress listening)
      throws IOException {
    List<InetAddress> found =
        device
            .inetAddresses()
            .filter(own -> !own.isLinkLocalAddress())
            .filter(
                own ->
                    listening.isAnyLocalAddress()
                        ? listening instanceof Inet6Address || own instanceof Inet4Address
                        : own.equals(listening))
            .toList();
    if (found.isEmpty()) {
      throw new IOException("the DNS port listens on no address of " + device.getName());
    }
    return found;
  }

  private static int countQueues(NetworkInterface device, int direction) throws IOException {
    int socket = Linux.call("socket", Linux.AF_INET, Linux.SOCK_DGRAM_CLOEXEC, 0);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment channels = arena.allocate(JAVA_INT, COMBINED_COUNT + 1);
      channels.set(JAVA_INT, 0, ETHTOOL_GCHANNELS);
      MemorySegment request = arena.allocate(REQUEST_BYTES, Long.BYTES);
      request.setString(0, device.getName());
      request.set(JAVA_LONG, REQUEST_DATA, channels.address());
      Linux.call("ioctl", socket, SIOCETHTOOL, request.address());
      return channels.getAtIndex(JAVA_INT, direction)
          + channels.getAtIndex(JAVA_INT, COMBINED_COUNT);
    } catch (IOException driverHasNoChannels) {
      return 1;
    } finally {
      Linux.call("close", socket);
    }
  }

  /** Closes the port. Every thread that used it must have ended. */
  @Override
  public void close() throws IOException {
    while (!descriptors.isEmpty()) {
      Linux.call("close", descriptors.removeLast());
    }
    while (!queues.isEmpty()) {
      queues.removeLast().unmap();
    }
  }
}
