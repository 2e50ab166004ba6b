package interisland.zone;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What one version of a signed zone has beside its table: its NSEC or NSEC3 records in order. It
 * follows from the records alone, and is never stored. It never changes, and any thread may read
 * it.
 */
public final class Signing {
  private static final AtomicLong VERSIONS = new AtomicLong();

  /** The most that RFC 5155 (10.3) allows with any key. */
  private static final int MAX_ITERATIONS = 2500;

  /** Some microseconds of SHA-1. */
  private static final int CHEAP_BLOCKS = 32;

  /** How a zone's NSEC3 chain hashes names, with SHA-1. */
  public record Hashing(int iterations, byte[] salt) {}

  private final Name apex;
  private final List<Rr> soaSignatures;
  private final @Nullable Hashing hashing;

  /** The prefix of the chain in use. While a signer changes its salt, the index has two. */
  private final byte[] chain;

  private final SortedKeys index;
  private final long version = VERSIONS.getAndIncrement();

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
   * The signing data of a version, or null if its SOA is not signed. Given an {@code earlier} one,
   * which must have heard of every change, it reads only the apex.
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
    table.forEach(
        _ -> true,
        entry -> SigningKeys.chains(entry).forEach(each -> keys.add(SigningKeys.of(each, entry))));
    return SortedKeys.of(keys);
  }

  /** This index after one name's entry has been replaced. */
  Signing changed(Node before, Node after) {
    List<byte[]> old = SigningKeys.chains(before);
    List<byte[]> chains = SigningKeys.chains(after);
    SortedKeys next = index;
    for (byte[] each : old) {
      next = SigningKeys.contains(chains, each) ? next : next.without(SigningKeys.of(each, before));
    }
    for (byte[] each : chains) {
      next = SigningKeys.contains(old, each) ? next : next.with(SigningKeys.of(each, after));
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

  /** Whether hashing one name takes far longer than a lookup otherwise does. */
  public boolean isCostly() {
    // Each round hashes the last digest, the salt and 9 bytes of padding, in blocks of 64.
    return hashing != null
        && (hashing.iterations + 1) * Math.ceilDiv(20 + hashing.salt.length + 9, 64) > CHEAP_BLOCKS;
  }

  public Name apex() {
    return apex;
  }

  /** A number that no other version of any zone has in this process, for caches to go by. */
  public long version() {
    return version;
  }

  byte[] chain() {
    return chain;
  }

  SortedKeys keys() {
    return index;
  }
}
