package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What one version of a signed zone has beside its table: its NSEC or NSEC3 records in order, and
 * its signatures by expiry. It follows from the records alone, and is never stored. It never
 * changes, and any thread may read it.
 */
public final class Signing {
  /** The size of the scratch that {@link #atOrBefore} needs. */
  public static final int SCRATCH_BYTES = SigningKeys.MAX_BYTES;

  /** The most that RFC 5155 (10.3) allows with any key. More would hold up other lookups. */
  private static final int MAX_ITERATIONS = 2500;

  /** How a zone's NSEC3 chain hashes names, with SHA-1. */
  public record Hashing(int iterations, byte[] salt) {}

  /** The time at which a signature of a name expires. */
  public record Expiry(Name owner, long atMs) {}

  private final Name apex;
  private final List<Rr> soaSignatures;
  private final @Nullable Hashing hashing;

  /** The prefix of the chain in use. While a signer changes its salt, the index has two. */
  private final byte[] chain;

  private final SortedKeys index;

  private Signing(
      Name apex,
      List<Rr> soaSignatures,
      @Nullable Hashing hashing,
      byte[] chain,
      SortedKeys index) {
    this.apex = apex;
    this.soaSignatures = soaSignatures;
    this.hashing = hashing;
    this.chain = chain;
    this.index = index;
  }

  /**
   * Reads the apex anew. Null if the SOA is not signed. The whole table is read only if there is no
   * earlier one, which must have heard of every change.
   */
  static @Nullable Signing of(NameTable table, @Nullable Signing earlier) {
    Name apex = table.apex();
    Node node = new Node();
    List<Rr> atApex = table.read(apex, node) ? node.records(apex) : List.of();
    if (!Admission.isSigned(atApex)) {
      return null;
    }
    List<Rr> signatures =
        atApex.stream().filter(record -> Admission.covered(record) == Type.SOA).toList();
    SortedKeys index = earlier == null ? index(table) : earlier.index;
    for (Rr record : atApex) {
      byte[] data = record.data();
      // An NSEC3PARAM with flags is to be ignored (RFC 5155, 4.1.2).
      if (record.type() == Type.NSEC3PARAM
          && SigningKeys.namesChain(data, 0, data.length)
          && data[1] == 0
          && Wire.u16(data, 2) <= MAX_ITERATIONS) {
        Hashing hashing =
            new Hashing(Wire.u16(data, 2), Arrays.copyOfRange(data, 5, 5 + (data[4] & 0xff)));
        return new Signing(apex, signatures, hashing, SigningKeys.nsec3Chain(data, 0), index);
      }
    }
    return new Signing(apex, signatures, null, SigningKeys.NSEC_CHAIN, index);
  }

  private static SortedKeys index(NameTable table) {
    List<byte[]> keys = new ArrayList<>();
    table.forEach(_ -> true, entry -> keys.addAll(SigningKeys.of(entry)));
    return SortedKeys.of(keys);
  }

  /** The same after one name's entry has been replaced. */
  Signing changed(Node before, Node after) {
    List<byte[]> old = SigningKeys.of(before);
    List<byte[]> keys = SigningKeys.of(after);
    SortedKeys next = index;
    for (byte[] key : old) {
      next = SigningKeys.contains(keys, key) ? next : next.without(key);
    }
    for (byte[] key : keys) {
      next = SigningKeys.contains(old, key) ? next : next.with(key);
    }
    return new Signing(apex, soaSignatures, hashing, chain, next);
  }

  /** Whether two versions are both unsigned, or take their proofs from the same chain. */
  public static boolean sameChain(@Nullable Signing one, @Nullable Signing other) {
    return Arrays.equals(one == null ? null : one.chain, other == null ? null : other.chain);
  }

  public List<Rr> soaSignatures() {
    return soaSignatures;
  }

  /** Null if the zone denies names by NSEC. */
  public @Nullable Hashing hashing() {
    return hashing;
  }

  /**
   * Finds the link of the chain that matches or covers a name within the zone, which for NSEC3 is a
   * hashed one. Writes its owner, and returns the length, or 0 if the zone has no chain.
   */
  public int atOrBefore(byte[] name, int from, int to, byte[] scratch, byte[] owner) {
    System.arraycopy(chain, 0, scratch, 0, chain.length);
    int end = SigningKeys.putName(name, from, to - apex.length(), scratch, chain.length);
    int found = index.floor(scratch, end, scratch);
    if (!isInChain(scratch, found)) {
      // The last link covers what comes before the first.
      System.arraycopy(chain, 0, scratch, 0, chain.length);
      Arrays.fill(scratch, chain.length, SCRATCH_BYTES, (byte) -1);
      found = index.floor(scratch, SCRATCH_BYTES, scratch);
    }
    return isInChain(scratch, found)
        ? SigningKeys.getName(scratch, chain.length, found, apex, owner)
        : 0;
  }

  /** The first of all the zone's signatures to expire, unless none is long enough to say. */
  public @Nullable Expiry firstExpiry() {
    byte[] key = index.first();
    if (key == null || key[0] != SigningKeys.EXPIRY) {
      return null;
    }
    byte[] owner = new byte[Name.MAX_BYTES];
    var _ = SigningKeys.getName(key, SigningKeys.EXPIRY_PREFIX_BYTES, key.length, apex, owner);
    return new Expiry(Name.fromWire(owner), 1000 * Integer.toUnsignedLong(Wire.u32(key, 1)));
  }

  private boolean isInChain(byte[] key, int length) {
    return length >= chain.length && Arrays.equals(key, 0, chain.length, chain, 0, chain.length);
  }
}
