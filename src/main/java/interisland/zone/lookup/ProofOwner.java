package interisland.zone.lookup;

import interisland.dns.Name;
import interisland.zone.ChainSearch;
import interisland.zone.Signing;
import java.util.Arrays;

/**
 * The owner of the NSEC or NSEC3 record that matches or covers one name, in one version of a zone.
 * It knows which name and version it is for, so it can be kept, and it holds no zone in memory. One
 * thread uses it, again and again.
 */
final class ProofOwner {
  private static final long NO_VERSION = -1;

  final byte[] owner = new byte[Name.MAX_BYTES];

  /** The owner's length, or 0 if the zone has no chain. */
  int ownerLength;

  long ownerHash;

  private final byte[] name = new byte[Name.MAX_BYTES];
  private final byte[] hashedLabel = new byte[1 + Nsec3Names.LABEL_BYTES];
  private int nameLength;
  private int hashedLength;
  private long version = NO_VERSION;

  boolean isFor(Signing signing, byte[] sought, int from, int to) {
    return version == signing.version() && Arrays.equals(name, 0, nameLength, sought, from, to);
  }

  /** Starts the search for another name's record. */
  void start(
      Signing signing, byte[] sought, int from, int to, Nsec3Names hasher, ChainSearch search) {
    version = NO_VERSION;
    nameLength = to - from;
    System.arraycopy(sought, from, name, 0, nameLength);
    Signing.Hashing hashing = signing.hashing();
    if (hashing == null) {
      search.start(signing, sought, from, to);
    } else {
      hashedLength = hasher.make(hashing, signing.apex(), sought, from, to);
      System.arraycopy(hasher.name, 0, hashedLabel, 0, hashedLabel.length);
      search.start(signing, hasher.name, 0, hashedLength);
    }
  }

  /** Takes the result of the search that {@link #start} began. */
  void finish(Signing signing, ChainSearch search) {
    ownerLength = search.finish(owner);
    ownerHash = Name.hash(owner, 0, ownerLength);
    version = signing.version();
  }

  /** Whether an NSEC3 record is the name's own, and does not only cover it. */
  boolean matchesHash() {
    return ownerLength == hashedLength
        && Arrays.equals(owner, 0, hashedLabel.length, hashedLabel, 0, hashedLabel.length);
  }
}
