package interisland.dtn.link.wire;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Where each neighbour was last heard by a bundle that cannot have been a recording. A replay from
 * elsewhere looks like a move, so probes still go there. If it is then heard there again, it has
 * not moved, and all else goes there too.
 */
final class ProvenAddresses {
  private static final class Proof {
    final InetSocketAddress address;
    boolean displaced;
    boolean returned;

    Proof(InetSocketAddress address) {
      this.address = address;
    }
  }

  private final Map<String, Proof> proofs = new HashMap<>();

  void prove(String party, InetSocketAddress address) {
    proofs.merge(
        party, new Proof(address), (old, next) -> old.address.equals(address) ? old : next);
  }

  void heard(String party, InetSocketAddress address) {
    Proof proof = proofs.get(party);
    if (proof != null) {
      proof.returned |= proof.displaced && proof.address.equals(address);
      proof.displaced = !proof.address.equals(address);
    }
  }

  /** The address that gets a datagram, wherever else it goes. */
  Optional<InetSocketAddress> of(String party, boolean forProbe) {
    return Optional.ofNullable(proofs.get(party))
        .filter(proof -> proof.displaced && (forProbe || proof.returned))
        .map(proof -> proof.address);
  }

  void forget(String party) {
    proofs.remove(party);
  }

  void forgetIf(Predicate<String> party) {
    proofs.keySet().removeIf(party);
  }
}
