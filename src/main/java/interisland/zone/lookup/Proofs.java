package interisland.zone.lookup;

import static java.util.Objects.requireNonNull;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.ChainSearch;
import interisland.zone.Signing;
import interisland.zone.Zone;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * Gathers the NSEC or NSEC3 records that one reply needs, each once (RFC 4035, 3.1.3, and RFC 5155,
 * 7.2). Each step that it is given was read from a signed zone. One thread uses it, again and
 * again.
 */
final class Proofs {
  private static final int KEPT_OWNERS = 64;

  private final Nsec3Names hasher = new Nsec3Names();
  private final ChainSearch search = new ChainSearch();

  /** Recent results, by the name's hash. Most denials in a zone share an encloser and wildcard. */
  private final @Nullable ProofOwner[] kept = new ProofOwner[KEPT_OWNERS];

  private final byte[] wildcard = new byte[Name.MAX_BYTES];

  /** The records gathered, and after them steps to use again. */
  private final List<ChainStep> found = new ArrayList<>();

  /** The records that came with partial replicas' verdicts. */
  private final List<Rr> carried = new ArrayList<>();

  private int count;
  private int maxReplyBytes;
  private @Nullable ProofOwner prefetched;

  /** Starts a reply, for which one record may have been found already. */
  void start(int replyBytes, @Nullable ProofOwner guess) {
    prefetched = guess;
    count = 0;
    carried.clear();
    maxReplyBytes = replyBytes;
  }

  /** Proves that a wildcard was right to answer, if one did: no closer name exists. */
  void ofAnswer(ChainStep step) {
    if (addCarried(step, ProvedVerdicts.FOR_ANSWER)) {
      return;
    }
    int encloser = step.node.isWildcard() && step.node.ownerOffset() == 0 ? encloser(step) : 0;
    if (encloser > 0) {
      int from = isHashed(step) ? nextCloser(step.name, encloser) : 0;
      add(step, step.name, from, step.length, false);
    }
  }

  /** Proves which types the name has, or that it is absent and what the wildcard for it has. */
  void ofDenial(ChainStep step) {
    if (addCarried(step, ProvedVerdicts.FOR_DENIAL)) {
      return;
    }
    int encloser = encloser(step);
    int proven = addClosest(step, 0, encloser);
    if (encloser > 0) {
      wildcard[0] = 1;
      wildcard[1] = '*';
      System.arraycopy(step.name, proven, wildcard, 2, step.length - proven);
      add(step, wildcard, 0, 2 + step.length - proven, false);
    }
  }

  /** Proves that the step's cut has no DS set. */
  void ofUnsignedCut(ChainStep step) {
    if (!addCarried(step, ProvedVerdicts.FOR_DENIAL)) {
      var _ = addClosest(step, step.node.ownerOffset(), step.node.ownerOffset());
    }
  }

  /** Gives the records with their signatures, and lets go of their zones. */
  void emit(RecordSink sink, int maxTtl) {
    for (int i = 0; i < count; i++) {
      found.get(i).emitSigned(sink, maxTtl);
      found.get(i).zone = null;
    }
    for (int i = 0; i < carried.size(); i++) {
      sink.accept(carried.get(i), Math.min(carried.get(i).ttl(), maxTtl));
    }
  }

  /** Adds what the step's verdict came with, and says whether it is a partial replica's. */
  private boolean addCarried(ChainStep step, byte purpose) {
    boolean partial = !requireNonNull(step.zone).whole();
    if (partial) {
      ProvedVerdicts.unpack(step, purpose, carried);
    }
    return partial;
  }

  /** Gives the signatures of a partial replica's SOA, which it holds with its apex. */
  void emitSoaSignatures(Zone partial, Uses used, RecordSink sink, int ttl) {
    Name name = partial.apex();
    ChainStep apex = spare();
    System.arraycopy(name.wire(), 0, apex.name, 0, name.length());
    apex.start(name.length(), name.hash());
    apex.node.readFor(Type.SOA, maxReplyBytes);
    if (partial.find(apex.name, apex.length, apex.hash, apex.node) != null) {
      used.accept(apex.hash);
      apex.emitSignatures(Type.SOA, sink, ttl);
    }
  }

  /**
   * Adds what matches the name that starts at an offset, or else shows its closest encloser, and
   * returns where that starts. With opt-out a name may exist and have no NSEC3, so the closest that
   * can be proved may lie higher.
   */
  private int addClosest(ChainStep step, int from, int encloser) {
    if (!isHashed(step)) {
      add(step, step.name, from, step.length, false);
      return encloser;
    }
    int apexAt = step.length - requireNonNull(step.zone).apex().length();
    int proven = encloser;
    while (!add(step, step.name, proven, step.length, true) && proven < apexAt) {
      proven += step.name[proven] + 1;
    }
    if (proven > from) {
      add(step, step.name, nextCloser(step.name, proven), step.length, false);
    }
    return proven;
  }

  /** Adds the link of the step's zone that matches or covers a name, and says if there is one. */
  private boolean add(ChainStep step, byte[] name, int from, int to, boolean mustMatch) {
    Zone zone = requireNonNull(step.zone);
    Signing signing = requireNonNull(zone.signing());
    ProofOwner proof = find(signing, name, from, to);
    int length = proof.ownerLength;
    if (length == 0 || (mustMatch && !proof.matchesHash())) {
      return false;
    }
    ChainStep link = spare();
    System.arraycopy(proof.owner, 0, link.name, 0, length);
    link.start(length, proof.ownerHash);
    for (int i = 0; i < count; i++) {
      if (link.hasNameOf(found.get(i)) && zone.equals(found.get(i).zone)) {
        return true;
      }
    }
    int type = signing.hashing() == null ? Type.NSEC : Type.NSEC3;
    link.node.readFor(type, maxReplyBytes);
    if (!zone.read(link.name, length, link.hash, link.node) || !link.select(type)) {
      throw new IllegalStateException("the index of " + zone.apex() + " lists " + link.toName());
    }
    link.zone = zone;
    count++;
    return true;
  }

  private ProofOwner find(Signing signing, byte[] name, int from, int to) {
    if (prefetched != null && prefetched.isFor(signing, name, from, to)) {
      return prefetched;
    }
    // Wildcards have the odd places, so that one never pushes out its own encloser.
    int parity = name[from] == 1 && name[from + 1] == '*' ? 1 : 0;
    int place = ((int) Name.hash(name, from, to - from) & (KEPT_OWNERS - 2)) | parity;
    ProofOwner proof = kept[place];
    if (proof == null) {
      proof = new ProofOwner();
      kept[place] = proof;
    }
    if (!proof.isFor(signing, name, from, to)) {
      proof.start(signing, name, from, to, hasher, search);
      proof.finish(signing, search);
    }
    return proof;
  }

  private int encloser(ChainStep step) {
    ChainStep spare = spare();
    spare.node.readFor(Type.NSEC3, maxReplyBytes);
    return requireNonNull(step.zone).encloser(step.name, step.length, spare.node);
  }

  private ChainStep spare() {
    if (count == found.size()) {
      found.add(new ChainStep());
    }
    return found.get(count);
  }

  /** Where the name starts that is one label longer than an ancestor. */
  static int nextCloser(byte[] name, int ancestor) {
    int at = 0;
    while (at + name[at] + 1 < ancestor) {
      at += name[at] + 1;
    }
    return at;
  }

  /** A partial replica's proofs came with its verdicts, and need no hashing. */
  static boolean isCostly(ChainStep step) {
    Zone zone = requireNonNull(step.zone);
    return zone.whole() && requireNonNull(zone.signing()).isCostly();
  }

  private static boolean isHashed(ChainStep step) {
    return requireNonNull(requireNonNull(step.zone).signing()).hashing() != null;
  }
}
