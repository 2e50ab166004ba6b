package interisland.dtn.tcp;

import java.net.InetSocketAddress;
import java.util.Locale;

/** A TCP port that takes bundles, and the convergence layer that it speaks. */
public record TcpAddress(Protocol protocol, InetSocketAddress socket) {
  public enum Protocol {
    /** Version 4, of RFC 9174. */
    TCPCL,
    /** ION's simple layer, in which only the end that has dialled sends. */
    STCP;

    /** The protocol's name in a config. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Override
  public String toString() {
    return protocol.label() + ":/" + socket;
  }
}
