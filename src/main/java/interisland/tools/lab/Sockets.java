package interisland.tools.lab;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Where a lab's processes listen. */
interface Sockets {
  /** One port: the address that its process binds, and the one by which others reach it. */
  record Spot(InetSocketAddress bind, InetSocketAddress reach) {
    /** With the host's name where it has one, as a certificate must match it. */
    String named() {
      String host = reach.getHostString();
      return (host.contains(":") ? "[" + host + "]" : host) + ":" + reach.getPort();
    }
  }

  /** Another port for this process, for both TCP and UDP. */
  Spot take(String process) throws IOException;

  /** The addresses that the first emulator must hold for the life of the lab. */
  default List<InetSocketAddress> reserved() {
    return List.of();
  }
}
