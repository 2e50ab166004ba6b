package interisland.serve.dnstap;

import java.nio.file.Path;

/**
 * Where lookups are logged, and which.
 *
 * @param identity the gateway's name, which each entry has
 * @param socket whether the path is that of a collector's Unix socket
 * @param onlyMisses whether only replies with SERVFAIL are logged, which every miss gets
 * @param maxBytes the size at which a file is renamed, and the one before it is dropped
 */
public record Dnstap(
    String identity, Path path, boolean socket, boolean onlyMisses, long maxBytes) {
  public static final long DEFAULT_BYTES = 100 << 20;
  public static final long LEAST_BYTES = 4 << 20;
}
