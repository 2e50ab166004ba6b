package interisland.base.udp;

import static interisland.base.udp.BpfAssembler.Test.ABOVE;
import static interisland.base.udp.BpfAssembler.Test.AT_MOST;
import static interisland.base.udp.BpfAssembler.Test.EQUAL;
import static interisland.base.udp.BpfAssembler.Test.SHARES_BITS;
import static interisland.base.udp.BpfAssembler.Test.UNEQUAL;
import static interisland.base.udp.BpfAssembler.Width.BYTE;
import static interisland.base.udp.BpfAssembler.Width.INT;
import static interisland.base.udp.BpfAssembler.Width.SHORT;

import interisland.base.udp.BpfAssembler.Label;
import interisland.base.udp.BpfAssembler.Test;
import interisland.base.udp.BpfAssembler.Width;
import java.net.Inet4Address;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * The program that the kernel runs on each arriving frame. It takes small DNS queries for this
 * station's own addresses and port. All else goes on to the kernel's stack as if there were no
 * filter: fragments, IP options, VLAN tags, traffic that the host routes, and every source that the
 * kernel might refuse or that needs a scope.
 *
 * <p>A card may take a frame's VLAN tag out before the program sees it. So a source that the host
 * reaches by another interface is left to the stack too.
 */
final class XdpFilter {
  /** A frame that is taken starts with the time of its arrival, in units of this many bits. */
  static final int STAMP_SHIFT = 10;

  // Registers. A call takes the first three as arguments, and spares only the last two.
  private static final int RESULT = 0;
  private static final int FIRST = 1;
  private static final int SECOND = 2;
  private static final int THIRD = 3;
  private static final int VALUE = 4;
  private static final int END = 5;
  private static final int CONTEXT = 6;
  private static final int FRAME = 7;

  // struct xdp_md
  private static final int DATA = 0;
  private static final int DATA_END = 4;
  private static final int QUEUE = 16;

  private static final int KTIME_GET_NS = 5;
  private static final int REDIRECT_MAP = 51;
  private static final int XDP_PASS = 2;
  private static final int XDP_REDIRECT = 4;

  private static final int DNS_HEADER_BYTES = 12;
  private static final int DNS_FLAGS = 2;
  private static final int RESPONSE_AND_OPCODE = 0xf8;
  private static final int MORE_FRAGMENTS_AND_OFFSET = 0x3fff;

  private final BpfAssembler code = new BpfAssembler();
  private final Label pass = new Label();
  private final Label take = new Label();
  private final int port;

  private final List<HostRoute> routes;

  private XdpFilter(List<HostRoute> routes, int port) {
    this.routes = routes;
    this.port = port;
  }

  /**
   * Assembles the program.
   *
   * @param station the interface's Ethernet address
   * @param addresses at least one
   */
  static long[] of(
      byte[] station,
      List<InetAddress> addresses,
      List<HostRoute> routes,
      int port,
      int socketMap) {
    XdpFilter filter = new XdpFilter(routes, port);
    filter.ethernet(station);
    filter.ipv4(addresses.stream().filter(Inet4Address.class::isInstance).toList());
    filter.ipv6(addresses.stream().filter(Inet6Address.class::isInstance).toList());
    filter.verdicts(socketMap);
    return filter.code.finish();
  }

  private void ethernet(byte[] station) {
    code.copy(CONTEXT, FIRST);
    code.load(INT, FRAME, CONTEXT, DATA);
    code.load(INT, END, CONTEXT, DATA_END);
    passIfOffset(Frames.MAX_QUERY_FRAME_BYTES + 1, AT_MOST);
    passIfOffset(Frames.IP, ABOVE);
    jumpUnlessBytes(0, station, pass);
    passIf(BYTE, Frames.SOURCE_STATION, SHARES_BITS, 1); // a group cannot be replied to
  }

  private void ipv4(List<InetAddress> addresses) {
    if (addresses.isEmpty()) {
      return;
    }
    Label other = new Label();
    query(Frames.ETHER_IPV4, Frames.IPV4_UDP, other);
    passIf(BYTE, Frames.IP, UNEQUAL, Frames.IPV4_WITHOUT_OPTIONS);
    passIf(SHORT, Frames.IPV4_FRAGMENT, SHARES_BITS, loaded(MORE_FRAGMENTS_AND_OFFSET));
    passIf(BYTE, Frames.IPV4_PROTOCOL, UNEQUAL, Frames.PROTOCOL_UDP);
    passIf(BYTE, Frames.IPV4_SOURCE, EQUAL, 0);
    passIf(BYTE, Frames.IPV4_SOURCE, EQUAL, 127);
    passIf(BYTE, Frames.IPV4_SOURCE, ABOVE, 223);
    takeIfFor(addresses, Frames.IPV4_SOURCE, Frames.IPV4_DESTINATION);
    code.place(other);
  }

  private void ipv6(List<InetAddress> addresses) {
    if (addresses.isEmpty()) {
      return;
    }
    Label other = new Label();
    query(Frames.ETHER_IPV6, Frames.IPV6_UDP, other);
    passIf(BYTE, Frames.IP, AT_MOST, 0x5f);
    passIf(BYTE, Frames.IP, ABOVE, 0x6f);
    passIf(BYTE, Frames.IPV6_NEXT_HEADER, UNEQUAL, Frames.PROTOCOL_UDP);
    passIf(BYTE, Frames.IPV6_SOURCE, EQUAL, 0); // loopback, and IPv4 in disguise
    passIf(BYTE, Frames.IPV6_SOURCE, ABOVE, 0xfd); // link-local and multicast
    takeIfFor(addresses, Frames.IPV6_SOURCE, Frames.IPV6_DESTINATION);
    code.place(other);
  }

  /** Goes on if the frame is of this type, and has a query for our port where UDP would be. */
  private void query(int etherType, int udp, Label otherType) {
    code.load(SHORT, VALUE, FRAME, Frames.ETHER_TYPE);
    code.jumpIf(VALUE, UNEQUAL, loaded(etherType), otherType);
    passIfOffset(udp + Frames.UDP_BYTES + DNS_HEADER_BYTES, ABOVE);
    passIf(SHORT, udp + Frames.UDP_DESTINATION, UNEQUAL, loaded(port));
    passIf(SHORT, udp, EQUAL, 0);
    passIf(BYTE, udp + Frames.UDP_BYTES + DNS_FLAGS, SHARES_BITS, RESPONSE_AND_OPCODE);
  }

  private void takeIfFor(List<InetAddress> addresses, int source, int destination) {
    jumpIfAmong(source, addresses, pass);
    Label ours = new Label();
    jumpIfAmong(destination, addresses, ours);
    code.jump(pass);
    code.place(ours);
    for (HostRoute route : routes) {
      if (route.address().length == addresses.getFirst().getAddress().length) {
        jumpIfWithin(source, route, route.own() ? take : pass);
      }
    }
    code.jump(take);
  }

  /**
   * It compares a byte even for a default route, since the kernel refuses code that no jump
   * reaches.
   */
  private void jumpIfWithin(int offset, HostRoute route, Label target) {
    Label next = new Label();
    byte[] network = route.address();
    for (int at = 0; at == 0 || at * Byte.SIZE < route.bits(); at++) {
      int ignored = Math.max(0, (at + 1) * Byte.SIZE - route.bits());
      code.load(BYTE, VALUE, FRAME, offset + at);
      code.shiftRight(VALUE, ignored);
      code.jumpIf(VALUE, UNEQUAL, Byte.toUnsignedInt(network[at]) >> ignored, next);
    }
    code.jump(target);
    code.place(next);
  }

  /** The stamp replaces our own Ethernet address, so it is written only once the frame is ours. */
  private void verdicts(int socketMap) {
    code.place(pass);
    code.set(RESULT, XDP_PASS);
    code.exit();

    Label noSocket = new Label();
    code.place(take);
    code.loadMap(FIRST, socketMap);
    code.load(INT, SECOND, CONTEXT, QUEUE);
    code.set(THIRD, XDP_PASS);
    code.call(REDIRECT_MAP);
    code.jumpIf(RESULT, UNEQUAL, XDP_REDIRECT, noSocket);
    code.call(KTIME_GET_NS);
    code.shiftRight(RESULT, STAMP_SHIFT);
    code.storeInt(FRAME, 0, RESULT);
    code.set(RESULT, XDP_REDIRECT);
    code.place(noSocket);
    code.exit();
  }

  private void jumpIfAmong(int offset, List<InetAddress> addresses, Label target) {
    for (InetAddress address : addresses) {
      Label next = new Label();
      jumpUnlessBytes(offset, address.getAddress(), next);
      code.jump(target);
      code.place(next);
    }
  }

  private void jumpUnlessBytes(int offset, byte[] bytes, Label target) {
    ByteBuffer wanted = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    while (wanted.hasRemaining()) {
      boolean whole = wanted.remaining() >= Integer.BYTES;
      code.load(whole ? INT : SHORT, VALUE, FRAME, offset + wanted.position());
      code.jumpIf(VALUE, UNEQUAL, whole ? wanted.getInt() : wanted.getChar(), target);
    }
  }

  private void passIf(Width width, int offset, Test test, int constant) {
    code.load(width, VALUE, FRAME, offset);
    code.jumpIf(VALUE, test, constant, pass);
  }

  /** Compares an offset with the frame's length. */
  private void passIfOffset(int offset, Test test) {
    code.copy(VALUE, FRAME);
    code.add(VALUE, offset);
    code.jumpIfPointer(VALUE, test, END, pass);
  }

  /** What a load makes of 16 bits in network order. */
  private static int loaded(int value) {
    return Character.reverseBytes((char) value);
  }
}
