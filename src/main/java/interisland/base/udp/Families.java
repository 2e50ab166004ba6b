package interisland.base.udp;

import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.net.ProtocolFamily;
import java.net.StandardProtocolFamily;

/** The family of a socket that is to listen. */
public final class Families {
  private Families() {}

  /** Left to choose, Java would take 0.0.0.0 to mean IPv6 as well. */
  public static ProtocolFamily of(InetSocketAddress address) {
    return address.getAddress() instanceof Inet4Address
        ? StandardProtocolFamily.INET
        : StandardProtocolFamily.INET6;
  }
}
