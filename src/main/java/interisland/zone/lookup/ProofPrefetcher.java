package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.zone.ChainSearch;
import interisland.zone.Prefetcher;
import interisland.zone.Signing;
import interisland.zone.Zone;
import java.util.stream.Stream;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/**
 * Finds the NSEC or NSEC3 records that a batch's denials will need, with the cache misses
 * overlapping. It guesses one for each query. A wrong guess only wastes time, since {@link Proofs}
 * checks what the result is for. One thread uses it, again and again.
 */
final class ProofPrefetcher {
  /** More searches at once would not fit in the processor's first cache. */
  private static final int SEARCHES = 32;

  private static final int NO_PROOF = -1;

  private final ChainSearch[] searches =
      Stream.generate(ChainSearch::new).limit(SEARCHES).toArray(ChainSearch[]::new);

  /** The place in the batch of each search's query. */
  private final int[] places = new int[SEARCHES];

  private final Nsec3Names hasher = new Nsec3Names();
  private final ChainStep closest = new ChainStep();
  private final Prefetcher entries;

  ProofPrefetcher(Prefetcher entries) {
    this.entries = entries;
  }

  /** Sets {@link Query#proof} for the queries that should need it. Their zones must be set. */
  void fetch(Query[] batch, int count) {
    int started = 0;
    for (int place = 0; place < count; place++) {
      if (start(batch[place], searches[started])) {
        places[started++] = place;
      }
      if (started == SEARCHES || place == count - 1) {
        finish(batch, started);
        started = 0;
      }
    }
    entries.fetch();
  }

  private boolean start(Query query, ChainSearch search) {
    Zone zone = query.zone;
    if (zone == null || !query.dnssecOk || query.fault != Rcode.NOERROR) {
      return false;
    }
    Signing signing = zone.signing();
    if (signing == null || signing.isCostly()) {
      return false;
    }
    int from = nameToProve(query, zone, signing.hashing() != null);
    if (from == NO_PROOF) {
      return false;
    }
    if (query.proof == null) {
      query.proof = new ProofOwner();
    }
    query.proof.start(signing, query.name, from, query.nameLength, hasher, search);
    return true;
  }

  private void finish(Query[] batch, int started) {
    ChainSearch.runTogether(searches, started);
    for (int i = 0; i < started; i++) {
      Query query = batch[places[i]];
      Zone zone = requireNonNull(query.zone);
      ProofOwner proof = requireNonNull(query.proof);
      proof.finish(requireNonNull(zone.signing()), searches[i]);
      entries.add(zone, proof.ownerHash);
    }
  }

  /** Where in the question the name starts whose record the reply is likely to need. */
  private int nameToProve(Query query, Zone zone, boolean hashed) {
    closest.node.readFor(query.type, query.maxReplyBytes);
    int encloser = zone.encloser(query.name, query.nameLength, closest.node);
    boolean atApex = query.nameLength - encloser == zone.apex().length();
    if (!atApex && closest.select(Type.NS)) {
      return closest.select(Type.DS) ? NO_PROOF : encloser;
    }
    if (encloser == 0) {
      return atApex || closest.select(query.type) || closest.select(Type.CNAME) ? NO_PROOF : 0;
    }
    return hashed ? Proofs.nextCloser(query.name, encloser) : 0;
  }
}
