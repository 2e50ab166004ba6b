package interisland.base.udp;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Where a datagram came from and which local address it was sent to, kept for a later reply. The
 * bytes are a {@code sockaddr}, padded, and then any control message.
 */
public final class ReturnAddress {
  static final int NAME_BYTES = 32;
  static final int CONTROL_BYTES = 48;
  static final int PORT = 2;
  static final int IPV4 = 4;
  static final int FLOW = 4;
  static final int IPV6 = 8;
  static final int SCOPE = 24;

  final byte[] bytes;

  ReturnAddress(byte[] bytes) {
    this.bytes = bytes;
  }

  static ReturnAddress to(InetSocketAddress address) {
    ByteBuffer name = ByteBuffer.allocate(NAME_BYTES).putShort(PORT, (short) address.getPort());
    name.order(ByteOrder.nativeOrder());
    if (address.getAddress() instanceof Inet6Address ipv6) {
      name.putShort(0, (short) Linux.AF_INET6)
          .put(IPV6, ipv6.getAddress())
          .putInt(SCOPE, ipv6.getScopeId());
    } else {
      name.putShort(0, (short) Linux.AF_INET).put(IPV4, address.getAddress().getAddress());
    }
    return new ReturnAddress(name.array());
  }

  int family() {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).getShort(0);
  }

  public InetSocketAddress remote() {
    byte[] address =
        family() == Linux.AF_INET
            ? Arrays.copyOfRange(bytes, IPV4, IPV6)
            : Arrays.copyOfRange(bytes, IPV6, SCOPE);
    try {
      InetAddress host = InetAddress.getByAddress(address);
      if (host instanceof Inet6Address && host.isLinkLocalAddress()) {
        int scope = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).getInt(SCOPE);
        host = Inet6Address.getByAddress(null, address, scope);
      }
      return new InetSocketAddress(host, ByteBuffer.wrap(bytes).getChar(PORT));
    } catch (UnknownHostException e) {
      throw new IllegalStateException(e);
    }
  }
}
