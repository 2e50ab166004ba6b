package interisland.zone;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.xbill.DNS.Type;

/**
 * Joins a name's {@link Records} with more of them, drops repeats, and gives each set its lowest
 * TTL. It keeps no object for each record, so the largest name fits the smallest heap.
 */
final class RecordUnion {
  private RecordUnion() {}

  /** Both must be sorted, and so is the result. */
  static ByteWriter of(Name owner, Node held, byte[] added) {
    ByteWriter all = merged(held, added);
    byte[] bytes = all.array();
    int kept = 0;
    for (int from = 0, to = 0; from < all.size(); from = to) {
      int type = Records.type(bytes, from);
      int ttl = Integer.MAX_VALUE;
      for (; to < all.size() && Records.type(bytes, to) == type; to = Records.next(bytes, to)) {
        ttl = Math.min(ttl, Records.ttl(bytes, to));
      }
      IntPredicate respelt =
          type == Type.PTR && Records.next(bytes, from) < to
              ? respellings(owner, bytes, from, to)
              : _ -> false;
      for (int at = from, last = -1; at < to; ) {
        int next = Records.next(bytes, at);
        if ((last < 0 || Records.compareData(bytes, last, bytes, at) != 0) && !respelt.test(at)) {
          if (!ZoneRules.isSignature(type)) {
            Records.putHeader(bytes, at, type, ttl, Records.dataLength(bytes, at));
          }
          System.arraycopy(bytes, at, bytes, kept, next - at);
          last = kept;
          kept += next - at;
        }
        at = next;
      }
    }
    all.cut(kept);
    return all;
  }

  private static ByteWriter merged(Node held, byte[] added) {
    byte[] old = held.bytes();
    int at = held.recordsFrom();
    ByteWriter all = new ByteWriter(held.recordsTo() - at + added.length);
    for (int add = 0; add < added.length; add = Records.next(added, add)) {
      int from = at;
      while (at < held.recordsTo() && Records.compare(old, at, added, add) < 0) {
        at = Records.next(old, at);
      }
      all.raw(old, from, at - from).raw(added, add, Records.next(added, add) - add);
    }
    return all.raw(old, at, held.recordsTo() - at);
  }

  /**
   * Tells of each PTR of a set, in order, whether it differs from an earlier one only in case. It
   * remembers only the targets that share their hash with another.
   */
  private static IntPredicate respellings(Name owner, byte[] bytes, int from, int to) {
    long[] hashes = new long[Records.count(bytes, from, to)];
    for (int at = from, i = 0; at < to; at = Records.next(bytes, at)) {
      hashes[i++] = hash(Records.read(owner, bytes, at).folded().data());
    }
    Arrays.sort(hashes);
    Set<ByteBuffer> seen = new TreeSet<>();
    return at -> {
      byte[] target = Records.read(owner, bytes, at).folded().data();
      int i = Arrays.binarySearch(hashes, hash(target));
      boolean shared =
          (i > 0 && hashes[i - 1] == hashes[i])
              || (i + 1 < hashes.length && hashes[i + 1] == hashes[i]);
      return shared && !seen.add(ByteBuffer.wrap(target));
    };
  }

  private static long hash(byte[] target) {
    return Name.hash(target, 0, target.length);
  }
}
