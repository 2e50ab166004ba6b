package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import interisland.dns.Name;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.xbill.DNS.Type;

/**
 * Copies from a large entry only the records that one DNS reply can depend on, so that the work is
 * bounded by the reply's size. Any thread may use it, while it keeps the entry's shard alive.
 */
final class LargeEntry {
  /** Smaller entries are copied whole. */
  static final int MIN_BYTES = 8 << 10;

  private static final int BYTES_A_MARK = 1 << 10;

  private static final int MIN_REPLY_BYTES_A_RECORD = 11;

  /** The types that steer a lookup, whichever is asked for. */
  private static final int[] STEERING = {
    Type.NS,
    Type.CNAME,
    Type.DNAME,
    Type.DS,
    Verdict.KNOWN_TYPES,
    Verdict.CONFIRMED_AT,
    Verdict.PROOF
  };

  private static final ValueLayout.OfChar U16 =
      ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final long address;
  private final int size;
  private final int recordsFrom;

  /** Where some of the records start, in order. */
  private final int[] marks;

  /** The types of the first set that is not signatures, and of the last set. */
  private final int firstType;

  private final int lastType;
  private final boolean signed;

  LargeEntry(long address, int size) {
    this.address = address;
    this.size = size;
    Node start = new Node();
    MemorySegment.copy(
        ALL, JAVA_BYTE, address, start.reserve(Node.OUTLINE_BYTES), 0, Node.OUTLINE_BYTES);
    start.parse();
    recordsFrom = start.recordsFrom();
    IntStream.Builder found = IntStream.builder();
    int first = 0;
    int last = 0;
    for (int at = recordsFrom, due = 0; at < size; at = next(at)) {
      last = type(at);
      first = first == 0 && last != Type.RRSIG && !Verdict.isNote(last) ? last : first;
      if (at >= due) {
        found.add(at);
        due = at + BYTES_A_MARK;
      }
    }
    marks = found.build().toArray();
    firstType = first;
    lastType = last;
    int signatures = seek(recordsFrom, rank(Type.RRSIG, 0));
    signed = signatures < size && type(signatures) == Type.RRSIG;
  }

  /**
   * Each set that is left in the node is whole, or else too large for the reply. The signatures of
   * one type count as a set, unless all are asked for.
   */
  void excerpt(int type, int replyBytes, Node into) {
    into.clear();
    int at = type == Type.ANY ? end(recordsFrom, Long.MAX_VALUE, replyBytes) : recordsFrom;
    copy(0, at, into);
    for (long wanted : wanted(type == Type.ANY ? firstType : type)) {
      int from = seek(at, wanted);
      at = end(from, wanted == rank(Type.RRSIG, 0) ? rank(Type.RRSIG, 0xffff) : wanted, replyBytes);
      copy(from, at, into);
    }
    into.parse();
  }

  /** The ranks of the sets to copy, in order. The last set shows that a name is no mere hash. */
  private long[] wanted(int type) {
    int types = STEERING.length + 1;
    long[] ranks = new long[signed ? 2 * types + 2 : types];
    for (int i = 0; i < types; i++) {
      int each = i < STEERING.length ? STEERING[i] : type;
      ranks[i] = rank(each, 0);
      if (signed) {
        ranks[types + i] = rank(Type.RRSIG, each);
      }
    }
    if (signed) {
      ranks[2 * types] = rank(firstType, 0);
      ranks[2 * types + 1] = rank(lastType, 0);
    }
    Arrays.sort(ranks);
    return ranks;
  }

  /** The order of sets: by type, and signatures by the type that they cover. */
  private static long rank(int type, int covered) {
    return (long) type << Short.SIZE | covered;
  }

  private long rank(int at) {
    boolean covers = type(at) == Type.RRSIG && dataLength(at) >= Short.BYTES;
    return rank(type(at), covers ? ALL.get(U16, address + at + Records.HEADER_BYTES) : 0);
  }

  /** The first record from a place on whose rank is not lower. */
  private int seek(int from, long rank) {
    int at = from;
    for (int low = 0, high = marks.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rank(marks[middle]) < rank) {
        at = Math.max(at, marks[middle]);
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    while (at < size && rank(at) < rank) {
      at = next(at);
    }
    return at;
  }

  /** Where the records up to a rank end, or have surely overflowed a reply. */
  private int end(int from, long lastRank, int replyBytes) {
    int at = from;
    for (int room = replyBytes; room >= 0 && at < size && rank(at) <= lastRank; ) {
      // A reply may compress up to two names in the data of the oldest types.
      int saved = type(at) <= Type.MX ? 2 * Name.MAX_BYTES : 0;
      // Only some of a verdict's proofs go into any one reply.
      room -=
          type(at) == Verdict.PROOF
              ? 0
              : MIN_REPLY_BYTES_A_RECORD + Math.max(0, dataLength(at) - saved);
      at = next(at);
    }
    return at;
  }

  private void copy(int from, int to, Node into) {
    int place = into.recordsTo();
    MemorySegment.copy(ALL, JAVA_BYTE, address + from, into.extend(to - from), place, to - from);
  }

  private int type(int at) {
    return ALL.get(U16, address + at);
  }

  private int dataLength(int at) {
    return dataLength(address, at);
  }

  private static int dataLength(long address, int at) {
    return ALL.get(U16, address + at + Records.HEADER_BYTES - Short.BYTES);
  }

  private int next(int at) {
    return next(address, at);
  }

  /** As {@link Records#next}, for the entry at an address. */
  static int next(long address, int at) {
    return at + Records.HEADER_BYTES + dataLength(address, at);
  }
}
