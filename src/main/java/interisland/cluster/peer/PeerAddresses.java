package interisland.cluster.peer;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Resolves members' addresses in the background. Any thread may call. */
public final class PeerAddresses {
  private static final long REFRESH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Entry(@Nullable InetSocketAddress address, long refreshAt) {}

  private final Map<String, Entry> entries = new ConcurrentHashMap<>();

  private final Resolver resolver;

  /** Looks a host name up, which may take long. A failure gives an unresolved address. */
  @FunctionalInterface
  interface Resolver {
    InetSocketAddress lookUp(String host, int port);
  }

  public PeerAddresses() {
    this(InetSocketAddress::new);
  }

  PeerAddresses(Resolver resolver) {
    this.resolver = resolver;
  }

  /** As {@link #resolve}, but it waits for a name that has never resolved. */
  InetSocketAddress await(String text) {
    InetSocketAddress known = resolve(text);
    return known != null ? known : lookUp(text);
  }

  private InetSocketAddress lookUp(String text) {
    URI uri = URI.create("//" + text);
    InetSocketAddress found = resolver.lookUp(uri.getHost(), uri.getPort());
    if (!found.isUnresolved()) {
      entries.put(text, new Entry(found, System.nanoTime() + REFRESH_NANOS));
    }
    return found;
  }

  /** Null while a host name has not resolved yet. The last good address outlives a failure. */
  public @Nullable InetSocketAddress resolve(String text) {
    Entry entry = entries.get(text);
    long now = System.nanoTime();
    if (entry != null && now - entry.refreshAt() < 0) {
      return entry.address();
    }
    URI uri = URI.create("//" + text);
    try {
      var literal = new InetSocketAddress(InetAddress.ofLiteral(uri.getHost()), uri.getPort());
      entries.put(text, new Entry(literal, now + Long.MAX_VALUE / 2));
      return literal;
    } catch (IllegalArgumentException notLiteral) {
      InetSocketAddress last = entry == null ? null : entry.address();
      entries.put(text, new Entry(last, now + REFRESH_NANOS));
      Thread.startVirtualThread(() -> lookUp(text));
      return last;
    }
  }
}
