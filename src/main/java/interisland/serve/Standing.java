package interisland.serve;

import interisland.dns.access.Access;
import java.net.InetAddress;

/** What is known of a client. Each standing has its own limits, so none can shut out another. */
public enum Standing {
  /** Outside the lookup networks. */
  OUTSIDER,
  /** In the lookup networks. */
  INSIDER,
  /** Has shown a valid TSIG key or token, from any address. */
  KEYED;

  /** The standing of a client that has shown no key. */
  public static Standing of(InetAddress client, Access access) {
    return access.mayLookUp(client) ? INSIDER : OUTSIDER;
  }
}
