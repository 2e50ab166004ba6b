package interisland.replication.feed.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.federation.trust.Keyring;
import interisland.zone.Head;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * An origin's signature over a Merkle tree of statements about its zones, with enough of the tree
 * to check some of them. A forwarder cuts it down to the statements that it passes on.
 *
 * @param size how many statements were signed
 * @param stamp no change in the heads that it states is later. Each full copy has its own instead
 * @param siblings the hashes of the largest subtrees without a chosen statement, left to right
 */
public record Seal(int size, Stamp stamp, List<byte[]> siblings, byte[] signature) {
  static final int MAX_SIZE = 1 << 16;
  static final int CHECK_BYTES = 8;

  /** A checked seal with its chosen statements' hashes, by place in the tree. */
  public record Opened(Seal seal, SortedMap<Integer, byte[]> leaves) {
    /** The seal for some of the statements. */
    public Seal narrow(SortedSet<Integer> places) {
      Map<Span, byte[]> known = new HashMap<>();
      seal.root(leaves, known::put);
      List<byte[]> siblings = new ArrayList<>();
      collect(new Span(0, seal.size()), places, known, siblings);
      return new Seal(seal.size(), seal.stamp(), siblings, seal.signature());
    }

    private static void collect(
        Span span, SortedSet<Integer> places, Map<Span, byte[]> known, List<byte[]> siblings) {
      if (places.subSet(span.from(), span.to()).isEmpty()) {
        siblings.add(requireNonNull(known.get(span)));
      } else if (!span.isLeaf()) {
        collect(span.left(), places, known, siblings);
        collect(span.right(), places, known, siblings);
      }
    }
  }

  private record Span(int from, int to) {
    boolean isLeaf() {
      return to - from == 1;
    }

    Span left() {
      return new Span(from, (from + to) / 2);
    }

    Span right() {
      return new Span((from + to) / 2, to);
    }
  }

  /** States that a zone's history passed through a head. */
  public static byte[] headLeaf(long id, Head head) {
    return Sha256.of(describe(0, id, head).toBytes());
  }

  /** States that parts with this hash are the zone at a head, which was current at a time. */
  public static byte[] copyLeaf(
      long id, Head head, Stamp changed, long confirmedAt, byte[] partsHash) {
    return Sha256.of(
        changed.state(describe(1, id, head).u64(confirmedAt).raw(partsHash)).toBytes());
  }

  private static ByteWriter describe(int kind, long id, Head head) {
    ByteWriter out = new ByteWriter().u8(kind).u64(id).u64(head.epoch()).u64(head.sequence());
    return out.sized(head.chain()).sized(head.digest());
  }

  /** Signs statements as this island. Any thread may call. */
  public static Seal sign(Context context, long epoch, Stamp stamp, List<byte[]> statements) {
    return sign(context.island(), context.directory().keyring(), epoch, stamp, statements);
  }

  public static Seal sign(
      String origin, Keyring keyring, long epoch, Stamp stamp, List<byte[]> statements) {
    SortedMap<Integer, byte[]> leaves = new TreeMap<>();
    statements.forEach(leaf -> leaves.put(leaves.size(), leaf));
    Seal unsigned = new Seal(leaves.size(), stamp, List.of(), new byte[0]);
    return new Seal(
        leaves.size(),
        stamp,
        List.of(),
        Context.sign(keyring, unsigned.statement(origin, epoch, leaves)));
  }

  public Seal withStamp(Stamp other) {
    return new Seal(size, other, siblings, signature);
  }

  /** Throws unless the origin signed these statements at these places. */
  public Opened open(
      Context context, String origin, long epoch, SortedMap<Integer, byte[]> leaves) {
    return open(context, origin, epoch, leaves, new byte[0]);
  }

  /**
   * Checks the statements, sparing the signature, which takes most of a millisecond, if the check
   * matches. The check must have come in a message from the origin itself, so that it has only
   * accidents to catch.
   */
  public Opened open(
      Context context, String origin, long epoch, SortedMap<Integer, byte[]> leaves, byte[] check) {
    if (leaves.isEmpty() || leaves.lastKey() >= size) {
      throw new MalformedException("a statement lies outside its seal");
    }
    if (check.length == 0 || !Arrays.equals(check, check(origin, epoch, leaves))) {
      context.verify(origin, statement(origin, epoch, leaves), signature);
    }
    return new Opened(this, leaves);
  }

  /** A short hash of the signature and of what it is for. */
  public byte[] check(String origin, long epoch, SortedMap<Integer, byte[]> leaves) {
    return Arrays.copyOf(Sha256.of(statement(origin, epoch, leaves), signature), CHECK_BYTES);
  }

  void write(ByteWriter out) {
    stamp.write(out.varint(size)).sized(signature).varint(siblings.size());
    siblings.forEach(out::raw);
  }

  static Seal read(ByteReader in) {
    int size = in.count(MAX_SIZE);
    Stamp stamp = Stamp.read(in);
    byte[] signature = in.sized();
    return new Seal(size, stamp, Packing.list(in, size, () -> in.raw(Sha256.BYTES)), signature);
  }

  private byte[] statement(String origin, long epoch, SortedMap<Integer, byte[]> leaves) {
    ByteWriter out = new ByteWriter().text("feed seal 1").text(origin).u64(epoch).u32(size);
    return stamp.state(out.raw(root(leaves, (span, hash) -> {}))).toBytes();
  }

  private byte[] root(SortedMap<Integer, byte[]> leaves, BiConsumer<Span, byte[]> seen) {
    return hash(new Span(0, size), leaves, siblings.iterator(), seen);
  }

  private static byte[] hash(
      Span span,
      SortedMap<Integer, byte[]> leaves,
      Iterator<byte[]> siblings,
      BiConsumer<Span, byte[]> seen) {
    byte[] hash;
    if (leaves.subMap(span.from(), span.to()).isEmpty()) {
      if (!siblings.hasNext()) {
        throw new MalformedException("a seal lacks part of its tree");
      }
      hash = siblings.next();
    } else if (span.isLeaf()) {
      hash = requireNonNull(leaves.get(span.from()));
    } else {
      byte[] left = hash(span.left(), leaves, siblings, seen);
      hash = Sha256.of(new byte[] {2}, left, hash(span.right(), leaves, siblings, seen));
    }
    seen.accept(span, hash);
    return hash;
  }
}
