package interisland.ledger;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteReader;
import interisland.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.store.Keyspace;
import interisland.store.Store;
import interisland.zone.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each zone's transactions, in the replicated store. They are kept in blocks, keyed by their last
 * sequence, and each block has a small header apart, so that a search reads no transactions. A
 * large transaction has a block to itself, and its pieces are kept one by one.
 */
final class History {
  /** A block is closed before it passes this size, so finding a head replays little. */
  static final int BLOCK_BYTES = 64 << 10;

  /** What stays of a released history: this much, or about the zone's size if that is more. */
  private static final long RECENT_BYTES = 16 << 20;

  private static final long RECENT_BYTES_A_NAME = 64;
  private static final int MAX_BLOCKS_A_RELEASE = 2048;

  private static final int EXTENTS = 0;
  private static final int HEADERS = 1;
  private static final int BLOCKS = 2;
  private static final int PIECES = 3;

  /** Transactions that follow a head. */
  record Stretch(Head before, List<Step> steps) {}

  /**
   * A block to be stored.
   *
   * @param regular whether each serial is one more than the last
   * @param bytes the size of its steps and their pieces
   * @param steps each {@link Step#stored}, after its length
   */
  record Block(
      Head before,
      Rr soaBefore,
      long last,
      int serialAfter,
      boolean regular,
      int pieces,
      long bytes,
      byte[] steps) {}

  record Piece(long sequence, int index, byte[] stored) {}

  /**
   * What is kept of one zone. Bytes count from the start of its history.
   *
   * @param regular whether every serial has been one more than the last
   * @param staged how many pieces of the next transaction there are
   */
  private record Extent(long oldest, long oldestBytes, long bytes, boolean regular, int staged) {
    byte[] encode() {
      return new ByteWriter()
          .varint(oldest)
          .varint(oldestBytes)
          .varint(bytes)
          .u8(regular ? 1 : 0)
          .varint(staged)
          .toBytes();
    }
  }

  private record Header(
      Head before,
      long last,
      long bytesBefore,
      long bytesAfter,
      int serialAfter,
      Rr soaBefore,
      int pieces) {
    byte[] encode() {
      ByteWriter out =
          new ByteWriter()
              .varint(before.epoch())
              .varint(before.sequence())
              .sized(before.chain())
              .sized(before.digest());
      soaBefore.write(out.varint(last).varint(bytesBefore).varint(bytesAfter).u32(serialAfter));
      return out.varint(pieces).toBytes();
    }

    static Header decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Header(
          new Head(in.varint(), in.varint(), in.sized(), in.sized()),
          in.varint(),
          in.varint(),
          in.varint(),
          in.u32(),
          Rr.read(in),
          lastCount(in));
    }
  }

  private final Store store;

  History(Store store) {
    this.store = store;
  }

  void start(Name apex, long sequence) {
    remove(apex);
    store.put(key(EXTENTS, apex).toBytes(), new Extent(sequence, 0, 0, true, 0).encode());
  }

  void remove(Name apex) {
    byte[] key = key(EXTENTS, apex).toBytes();
    if (store.get(key) != null) {
      Extent extent = extent(apex);
      if (extent.bytes() > 0 || extent.staged() > 0) {
        store.deletePrefix(key(PIECES, apex).toBytes());
        store.deletePrefix(key(HEADERS, apex).toBytes());
        store.deletePrefix(key(BLOCKS, apex).toBytes());
      }
      store.delete(key);
    }
  }

  /**
   * Adds a draft's work to the history that ends at this sequence. Staged pieces that are not the
   * draft's own are dropped.
   */
  void append(Name apex, long sequence, Steps steps) {
    Extent extent = extent(apex);
    deletePieces(apex, sequence + 1, steps.storedPieces(), extent.staged());
    for (Piece piece : steps.takePieces()) {
      store.put(pieceKey(apex, piece.sequence(), piece.index()), piece.stored());
    }
    long bytes = extent.bytes();
    boolean regular = extent.regular();
    for (Block block : steps.blocks()) {
      Header header =
          new Header(
              block.before(),
              block.last(),
              bytes,
              bytes + block.bytes(),
              block.serialAfter(),
              block.soaBefore(),
              block.pieces());
      store.put(key(BLOCKS, apex, block.last()), block.steps());
      store.put(key(HEADERS, apex, block.last()), header.encode());
      bytes = header.bytesAfter();
      regular &= block.regular();
    }
    store.put(
        key(EXTENTS, apex).toBytes(),
        new Extent(extent.oldest(), extent.oldestBytes(), bytes, regular, steps.openPieces())
            .encode());
  }

  int staged(Name apex) {
    return extent(apex).staged();
  }

  @Nullable Step piece(Name apex, long sequence, int index) {
    byte[] stored = store.get(pieceKey(apex, sequence, index));
    return stored == null ? null : new Step(sequence, Rr.read(Step.atDelta(stored)), stored, 0);
  }

  /** The steps with the edits of the block that ends at a sequence. Pieces are read one by one. */
  Stream<Step> steps(Name apex, long last) {
    Header header = Header.decode(requireNonNull(store.get(key(HEADERS, apex, last))));
    return header.pieces() == 0
        ? steps(apex, header).stream()
        : IntStream.range(0, header.pieces())
            .mapToObj(index -> requireNonNull(piece(apex, last, index)));
  }

  long oldest(Name apex) {
    return extent(apex).oldest();
  }

  List<Step> after(Name apex, long sequence, int maxBytes) {
    List<Step> result = new ArrayList<>();
    if (sequence < oldest(apex)) {
      return result;
    }
    long[] room = {maxBytes};
    headers(
        apex,
        sequence,
        header -> {
          if (!result.isEmpty()
              && (header.pieces() > 0
                  || header.bytesAfter() - header.bytesBefore() > Math.max(room[0], BLOCK_BYTES))) {
            return false;
          }
          for (Step step : steps(apex, header)) {
            if (step.sequence() > sequence) {
              room[0] -= step.stored().length;
              if (room[0] < 0 && !result.isEmpty()) {
                return false;
              }
              result.add(step);
            }
          }
          return room[0] > 0 && header.pieces() == 0;
        });
    return result;
  }

  /**
   * The part of a block that leads from its first head up to a sequence, which must be followed by
   * more.
   */
  Stretch upTo(Name apex, long sequence) {
    Header header = following(apex, sequence);
    if (header == null || header.before().sequence() > sequence) {
      throw new IllegalArgumentException(
          "sequence " + sequence + " of " + apex + " is not in its history");
    }
    return new Stretch(header.before(), prefix(apex, header, sequence));
  }

  long bytesAfter(Name apex, long sequence) {
    Header header = following(apex, sequence);
    if (header == null) {
      return 0;
    }
    return extent(apex).bytes()
        - header.bytesBefore()
        - prefix(apex, header, sequence).stream().mapToLong(step -> step.stored().length).sum();
  }

  OptionalLong sequenceOf(Name apex, int serial, long headSequence, int headSerial) {
    Extent extent = extent(apex);
    if (extent.regular() || serial == headSerial) {
      long sequence = headSequence - Integer.toUnsignedLong(headSerial - serial);
      return sequence >= extent.oldest() ? OptionalLong.of(sequence) : OptionalLong.empty();
    }
    long[] found = {-1};
    headers(
        apex,
        extent.oldest(),
        header -> {
          int first = Serials.of(header.soaBefore());
          if (Integer.compareUnsigned(serial - first, header.serialAfter() - first) < 0) {
            for (Step step : steps(apex, header)) {
              if (Serials.of(step.soaBefore()) == serial) {
                found[0] = step.sequence() - 1;
              }
            }
          }
          return true;
        });
    return found[0] < 0 ? OptionalLong.empty() : OptionalLong.of(found[0]);
  }

  void release(Name apex, long sequence, long names) {
    Extent extent = extent(apex);
    long keepFrom = extent.bytes() - Math.max(RECENT_BYTES, names * RECENT_BYTES_A_NAME);
    if (keepFrom <= extent.oldestBytes()) {
      return;
    }
    List<Header> gone = new ArrayList<>();
    headers(
        apex,
        extent.oldest(),
        header ->
            header.last() <= sequence
                && header.bytesAfter() <= keepFrom
                && gone.add(header)
                && gone.size() < MAX_BLOCKS_A_RELEASE);
    for (Header header : gone) {
      store.delete(key(HEADERS, apex, header.last()));
      store.delete(key(BLOCKS, apex, header.last()));
      deletePieces(apex, header.last(), 0, header.pieces());
    }
    if (!gone.isEmpty()) {
      store.put(
          key(EXTENTS, apex).toBytes(),
          new Extent(
                  gone.getLast().last(),
                  gone.getLast().bytesAfter(),
                  extent.bytes(),
                  extent.regular(),
                  extent.staged())
              .encode());
    }
  }

  private List<Step> prefix(Name apex, Header header, long sequence) {
    int count = (int) Math.max(0, sequence - header.before().sequence());
    return count == 0 ? List.of() : steps(apex, header).subList(0, count);
  }

  private @Nullable Header following(Name apex, long sequence) {
    List<Header> first = new ArrayList<>();
    headers(apex, sequence, header -> !first.add(header));
    return first.isEmpty() ? null : first.getFirst();
  }

  /** Visits the headers of the blocks that go past a sequence. */
  private void headers(Name apex, long sequence, Predicate<Header> visitor) {
    store.scan(
        key(HEADERS, apex, sequence + 1),
        Store.after(key(HEADERS, apex).toBytes()),
        (key, value) -> visitor.test(Header.decode(value)));
  }

  private List<Step> steps(Name apex, Header header) {
    ByteReader in = new ByteReader(requireNonNull(store.get(key(BLOCKS, apex, header.last()))));
    List<Step> steps = new ArrayList<>();
    Rr soa = header.soaBefore();
    for (long sequence = header.before().sequence() + 1; in.remaining() > 0; sequence++) {
      steps.add(new Step(sequence, soa, in.sized(), header.pieces()));
      soa = steps.getLast().soa();
    }
    return steps;
  }

  private Extent extent(Name apex) {
    byte[] bytes = store.get(key(EXTENTS, apex).toBytes());
    if (bytes == null) {
      throw new IllegalArgumentException(apex + " has no history");
    }
    ByteReader in = new ByteReader(bytes);
    return new Extent(in.varint(), in.varint(), in.varint(), in.u8() == 1, lastCount(in));
  }

  /** A count that ends a value, and is 0 if the value ends before it. */
  private static int lastCount(ByteReader in) {
    return in.remaining() == 0 ? 0 : in.count(Integer.MAX_VALUE);
  }

  private void deletePieces(Name apex, long sequence, int from, int to) {
    for (int index = from; index < to; index++) {
      store.delete(pieceKey(apex, sequence, index));
    }
  }

  private static byte[] pieceKey(Name apex, long sequence, int index) {
    return key(PIECES, apex).u64(sequence).u32(index).toBytes();
  }

  private static ByteWriter key(int table, Name apex) {
    return Keyspace.LEDGER.key(table).raw(apex.wire());
  }

  private static byte[] key(int table, Name apex, long sequence) {
    return key(table, apex).u64(sequence).toBytes();
  }
}
