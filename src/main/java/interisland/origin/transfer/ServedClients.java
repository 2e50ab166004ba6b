package interisland.origin.transfer;

import interisland.dns.Name;
import interisland.dns.Serials;
import interisland.dns.access.Grant;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The secondaries that this node has sent a whole zone in place of an IXFR. After a leap that may
 * have been short, a serial is taken for one of the present history only from those. A secondary
 * that is forgotten takes the whole zone again. The state loop owns it.
 */
final class ServedClients {
  private static final int MOST = 100_000;

  private record Client(Name apex, InetAddress address, Optional<String> key) {}

  private final SequencedMap<Client, Integer> sent = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Whether the client has moved on since it was sent the whole zone. If not, it is taken to be
   * sent that now. A transfer that fails leaves it at an older serial, so it is sent another.
   */
  boolean vouchFor(KeyedRequest request, int theirs, int ours) {
    Client client =
        new Client(
            request.apex(),
            request.replies().client(),
            Optional.ofNullable(request.signer()).flatMap(Signer::grant).map(Grant::holder));
    Integer whole = sent.get(client);
    if (whole != null && Serials.isAtLeast(theirs, whole)) {
      return true;
    }
    if (Serials.isNewer(ours, theirs)) {
      sent.put(client, ours);
      if (sent.size() > MOST) {
        sent.pollFirstEntry();
      }
    }
    return false;
  }
}
