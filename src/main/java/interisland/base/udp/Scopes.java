package interisland.base.udp;

import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Names the interface by which a link-local client came. Any thread may call. */
public final class Scopes {
  /** Asking the machine is slow, and an interface may be renamed. */
  private static final long KEPT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Found(@Nullable NetworkInterface link, long atNanos) {}

  private static final Map<Integer, Found> BY_INDEX = new ConcurrentHashMap<>();

  private Scopes() {}

  /** The address with its interface's name as well as its number, if it has one. */
  public static InetAddress named(InetAddress client) {
    if (!(client instanceof Inet6Address ipv6) || ipv6.getScopeId() == 0) {
      return client;
    }
    try {
      NetworkInterface link = find(ipv6.getScopeId());
      return link == null ? client : Inet6Address.getByAddress(null, ipv6.getAddress(), link);
    } catch (IOException _) {
      return client; // the interface has just gone down
    }
  }

  /** Whether this machine has link-local addresses of that kind on more than one link. */
  public static boolean isOnSeveralLinks(InetAddress linkLocal) {
    try {
      return NetworkInterface.networkInterfaces()
              .filter(
                  link ->
                      link.inetAddresses()
                          .anyMatch(
                              own ->
                                  own.isLinkLocalAddress()
                                      && own.getAddress().length == linkLocal.getAddress().length))
              .count()
          > 1;
    } catch (SocketException _) {
      return true;
    }
  }

  private static @Nullable NetworkInterface find(int index) throws SocketException {
    Found found = BY_INDEX.get(index);
    if (found == null || System.nanoTime() - found.atNanos > KEPT_NANOS) {
      found = new Found(NetworkInterface.getByIndex(index), System.nanoTime());
      BY_INDEX.put(index, found);
    }
    return found.link;
  }
}
