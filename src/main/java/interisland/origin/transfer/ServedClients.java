package interisland.origin.transfer;

import interisland.dns.Name;
import interisland.dns.access.Grant;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The secondaries that keep asking for steps across the wrap of serials. The state loop owns it.
 */
final class ServedClients {
  private static final int MOST = 100_000;
  private static final int TRIES_ACROSS_THE_WRAP = 2;

  private record Client(Name apex, String address, Optional<String> key) {}

  private record Start(Client client, int serial) {}

  /** How often the steps across the wrap of serials were begun. */
  private final SequencedMap<Start, Integer> crossings = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Whether to send steps, and not the whole zone. NSD rejects steps across the wrap of serials and
   * may hang up, so each try is counted as it begins. After too many the result is false, and the
   * count starts over.
   */
  boolean mayTrySteps(KeyedRequest request, int theirs, int ours) {
    if (Integer.compareUnsigned(ours, theirs) >= 0) {
      return true;
    }
    Start start = new Start(client(request), theirs);
    if (crossings.merge(start, 1, Integer::sum) > TRIES_ACROSS_THE_WRAP) {
      crossings.remove(start);
      return false;
    }
    if (crossings.size() > MOST) {
      crossings.pollFirstEntry();
    }
    return true;
  }

  private static Client client(KeyedRequest request) {
    return new Client(
        request.apex(),
        request.replies().client().getHostAddress(),
        Optional.ofNullable(request.signer()).flatMap(Signer::grant).map(Grant::holder));
  }
}
