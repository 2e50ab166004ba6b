package interisland.zone.journal;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.zone.Head;
import interisland.zone.Zone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each zone's transactions, in the replicated store. They are kept in blocks, keyed by their last
 * sequence, and each block has a small header apart, so that a search reads no transactions. A
 * large transaction has a block to itself, and its pieces are kept one by one. The store files
 * blocks and pieces, so each is written to disk once.
 */
final class History {
  /** A block is closed before it passes this size, so finding a head replays little. */
  static final int BLOCK_BYTES = 64 << 10;

  /** A release deletes this many blocks one by one, and the rest as ranges. */
  private static final int MAX_BLOCKS_A_RELEASE = 2048;

  private static final int BLOCKS_READ_AHEAD = 256;

  static final int EXTENTS = 0;
  static final int HEADERS = 1;
  static final int BLOCKS = Keyspace.FILED;
  static final int PIECES = Keyspace.FILED + 1;

  /**
   * The table of {@link Steps#surcharges}. They only guide a sender, so a history may lack them.
   */
  static final int SURCHARGES = 4;

  private static final int RETENTION = 5;

  /** The last heads of the histories whose zones are not here for now. */
  private static final int SUSPENDED = 6;

  static final int NAME_ROOM = 7;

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
      byte[] authors,
      byte[] steps) {}

  record Piece(long sequence, int index, byte[] stored) {}

  private final Store store;
  private final Function<Name, Zone> zones;
  private final Retention retention;

  /** The zones' extents that have been read, so that a commit reads nothing and writes one key. */
  private final Map<Name, Extent> extents = new HashMap<>();

  /** The function gives the zone at the end of its history. */
  History(Store store, Function<Name, Zone> zones) {
    this.store = store;
    this.zones = zones;
    retention =
        new Retention(
            store,
            Keyspace.LEDGER.key(RETENTION).toBytes(),
            Keyspace.LEDGER.key(EXTENTS).toBytes());
  }

  void reload() {
    extents.clear();
    retention.reload();
  }

  void start(Name apex, long sequence) {
    remove(apex);
    Extent extent = new Extent();
    extent.oldest = sequence;
    save(apex, extent);
  }

  void remove(Name apex) {
    extents.remove(apex);
    byte[] key = key(EXTENTS, apex).toBytes();
    byte[] stored = store.get(key);
    if (stored != null) {
      Extent extent = Extent.decode(stored);
      if (extent.bytes > 0) {
        retention.add(-1);
      }
      if (extent.bytes > 0 || extent.staged > 0) {
        store.deletePrefix(key(SURCHARGES, apex).toBytes());
        store.deletePrefix(key(PIECES, apex).toBytes());
        store.deletePrefix(key(HEADERS, apex).toBytes());
        store.deletePrefix(key(BLOCKS, apex).toBytes());
      }
      store.delete(key);
      if (suspendedAt(apex) != null) {
        goOn(apex);
      }
    }
  }

  /** Adds to all of a history's sequences. Call it before the zone's head moves too. */
  void renumber(Name apex, long by) {
    Extent extent = extent(apex);
    extent.shift += by;
    extent.oldest += by;
    extent.oldestBlocks.clear();
    save(apex, extent);
  }

  void suspend(Name apex, Head end) {
    extents.remove(apex);
    store.put(key(SUSPENDED, apex).toBytes(), Cbor.encode(end));
  }

  @Nullable Head suspendedAt(Name apex) {
    byte[] row = store.get(key(SUSPENDED, apex).toBytes());
    return row == null ? null : Cbor.decode(row, Head.class);
  }

  List<Name> suspended() {
    List<Name> apexes = new ArrayList<>();
    Page.walk(
        store,
        Keyspace.LEDGER.key(SUSPENDED).toBytes(),
        row -> apexes.add(Name.fromWire(row.key(), Keyspace.TABLE_BYTES)));
    return apexes;
  }

  /** Undoes {@link #suspend}. */
  void goOn(Name apex) {
    store.delete(key(SUSPENDED, apex).toBytes());
  }

  /**
   * Adds a draft's work to the history that ends at this sequence. Staged pieces that are not the
   * draft's own are dropped.
   */
  void append(Name apex, long sequence, Steps steps) {
    Extent extent = extent(apex);
    deletePieces(apex, sequence + 1, steps.storedPieces(), extent.staged);
    for (Piece piece : steps.takePieces()) {
      store.put(pieceKey(apex, extent.stored(piece.sequence()), piece.index()), piece.stored());
    }
    steps
        .surcharges()
        .forEach(
            (heavy, bytes) ->
                store.put(key(SURCHARGES, apex, heavy), new ByteWriter().varint(bytes).toBytes()));
    boolean changed = extent.staged != steps.openPieces();
    extent.staged = steps.openPieces();
    if (extent.bytes == 0 && !steps.blocks().isEmpty()) {
      retention.add(1);
    }
    for (Block block : steps.blocks()) {
      boolean small = block.steps().length <= Header.MAX_STEPS_BYTES;
      if (!small) {
        store.put(key(BLOCKS, apex, block.last()), block.steps());
      }
      Header header =
          new Header(
              block.before(),
              block.last(),
              extent.bytes,
              extent.bytes + block.bytes(),
              block.serialAfter(),
              block.soaBefore(),
              block.pieces(),
              block.authors(),
              small ? block.steps() : new byte[0]);
      store.put(key(HEADERS, apex, block.last()), header.shifted(-extent.shift).encode());
      changed |= extent.bytes == 0 || (extent.regular && !block.regular());
      extent.bytes = header.bytesAfter();
      extent.regular &= block.regular();
    }
    if (changed) {
      save(apex, extent);
    }
  }

  @Nullable Author author(Name apex, long sequence) {
    Header header = following(apex, sequence - 1);
    return header == null
        ? null
        : Author.ofStep(header.authors(), sequence - header.before().sequence());
  }

  int staged(Name apex) {
    return extent(apex).staged;
  }

  @Nullable Step piece(Name apex, long sequence, int index) {
    byte[] stored = store.get(pieceKey(apex, extent(apex).stored(sequence), index));
    return stored == null ? null : new Step(sequence, Rr.read(Step.atDelta(stored)), stored, 0);
  }

  /** The steps with the edits of the block that ends at a sequence. Pieces are read one by one. */
  Stream<Step> steps(Name apex, long last) {
    Header header = header(apex, extent(apex), last);
    return header.pieces() == 0
        ? steps(apex, header).stream()
        : IntStream.range(0, header.pieces())
            .mapToObj(index -> requireNonNull(piece(apex, last, index)));
  }

  long oldest(Name apex) {
    return extent(apex).oldest;
  }

  List<Step> after(Name apex, long sequence, int maxBytes) {
    List<Step> result = new ArrayList<>();
    if (sequence < oldest(apex)) {
      return result;
    }
    long[] room = {maxBytes};
    Map<Long, Long> surcharges = surcharges(apex, sequence, maxBytes);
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
              Step weighed = step.heavier(surcharges.getOrDefault(step.sequence(), 0L));
              room[0] -= weighed.weight();
              if (room[0] < 0 && !result.isEmpty()) {
                return false;
              }
              result.add(weighed);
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
    return extent(apex).bytes
        - header.bytesBefore()
        - prefix(apex, header, sequence).stream().mapToLong(step -> step.stored().length).sum();
  }

  OptionalLong sequenceOf(Name apex, int serial, long headSequence, int headSerial) {
    Extent extent = extent(apex);
    if (extent.regular || serial == headSerial) {
      long sequence = headSequence - Integer.toUnsignedLong(headSerial - serial);
      return sequence >= extent.oldest ? OptionalLong.of(sequence) : OptionalLong.empty();
    }
    long[] found = {-1};
    headers(
        apex,
        extent.oldest,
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

  void release(Name apex, long sequence) {
    Extent extent = extent(apex);
    long kept = extent.bytes - extent.oldestBytes;
    if (sequence <= extent.oldest || kept <= retention.share()) {
      return;
    }
    long keepFrom = extent.bytes - retention.bytesFor(zones.apply(apex).size());
    if (keepFrom <= extent.oldestBytes) {
      return;
    }
    long before = extent.oldest;
    boolean surcharged = false;
    int count = 0;
    for (; count < MAX_BLOCKS_A_RELEASE; count++) {
      Extent.Span block = oldestBlock(apex, extent);
      if (block == null || block.last() > sequence || block.bytesAfter() > keepFrom) {
        break;
      }
      extent.oldestBlocks.remove();
      store.delete(key(HEADERS, apex, block.last()));
      if (block.apart()) {
        store.delete(key(BLOCKS, apex, block.last()));
      }
      deletePieces(apex, block.last(), 0, block.pieces());
      surcharged |= block.surcharged();
      extent.oldest = block.last();
      extent.oldestBytes = block.bytesAfter();
    }
    if (count == MAX_BLOCKS_A_RELEASE) {
      releaseRest(apex, extent, sequence, keepFrom);
      surcharged = true;
    }
    if (surcharged) {
      store.deleteRange(storedKey(SURCHARGES, apex, 0), key(SURCHARGES, apex, extent.oldest + 1));
    }
    if (extent.oldest != before) {
      save(apex, extent);
    }
  }

  /** Finds the last block that may go by bisection, since there may be millions. */
  private void releaseRest(Name apex, Extent extent, long sequence, long keepFrom) {
    for (long end = sequence; extent.oldest < end; ) {
      long middle = (extent.oldest + end) >>> 1;
      Header header = requireNonNull(following(apex, middle));
      if (header.last() > sequence || header.bytesAfter() > keepFrom) {
        end = middle;
      } else {
        extent.oldest = header.last();
        extent.oldestBytes = header.bytesAfter();
      }
    }
    extent.oldestBlocks.clear();
    for (int table : List.of(HEADERS, BLOCKS, PIECES)) {
      store.deleteRange(storedKey(table, apex, 0), key(table, apex, extent.oldest + 1));
    }
  }

  /**
   * The oldest block that is kept. A scan is slow among the keys just deleted, so one scan serves
   * many releases.
   */
  private Extent.@Nullable Span oldestBlock(Name apex, Extent extent) {
    Queue<Extent.Span> blocks = extent.oldestBlocks;
    if (blocks.isEmpty()) {
      long firstSurcharge =
          surcharges(apex, extent.oldest, 0).keySet().stream()
              .min(Long::compare)
              .orElse(Long.MAX_VALUE);
      headers(
          apex,
          extent.oldest,
          header ->
              blocks.add(
                      new Extent.Span(
                          header.last(),
                          header.bytesAfter(),
                          header.pieces(),
                          header.steps().length == 0,
                          header.last() >= firstSurcharge))
                  && blocks.size() < BLOCKS_READ_AHEAD);
    }
    return blocks.peek();
  }

  /** The surcharges after a sequence, until they pass this sum. */
  private Map<Long, Long> surcharges(Name apex, long sequence, long sum) {
    Map<Long, Long> found = new HashMap<>();
    long[] room = {sum};
    long shift = extent(apex).shift;
    store.scan(
        key(SURCHARGES, apex, sequence + 1),
        Store.after(key(SURCHARGES, apex).toBytes()),
        (key, value) -> {
          long bytes = new ByteReader(value).varint();
          found.put(ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) + shift, bytes);
          room[0] -= bytes;
          return room[0] >= 0;
        });
    return found;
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
    long shift = extent(apex).shift;
    store.scan(
        key(HEADERS, apex, sequence + 1),
        Store.after(key(HEADERS, apex).toBytes()),
        (key, value) -> visitor.test(Header.decode(value).shifted(shift)));
  }

  private List<Step> steps(Name apex, Header header) {
    ByteReader in =
        new ByteReader(
            header.steps().length > 0
                ? header.steps()
                : requireNonNull(store.get(key(BLOCKS, apex, header.last()))));
    List<Step> steps = new ArrayList<>();
    Rr soa = header.soaBefore();
    for (long sequence = header.before().sequence() + 1; in.remaining() > 0; sequence++) {
      steps.add(new Step(sequence, soa, in.sized(), header.pieces()));
      soa = steps.getLast().soa();
    }
    return steps;
  }

  private Extent extent(Name apex) {
    return extents.computeIfAbsent(apex, this::load);
  }

  private Extent load(Name apex) {
    byte[] stored = store.get(key(EXTENTS, apex).toBytes());
    if (stored == null) {
      throw new IllegalArgumentException(apex + " has no history");
    }
    Extent extent = Extent.decode(stored);
    if (extent.bytes > 0) {
      extent.bytes = header(apex, extent, zones.apply(apex).head().sequence()).bytesAfter();
    }
    return extent;
  }

  private void save(Name apex, Extent extent) {
    store.put(key(EXTENTS, apex).toBytes(), extent.encode());
  }

  private Header header(Name apex, Extent extent, long last) {
    byte[] row = store.get(storedKey(HEADERS, apex, extent.stored(last)));
    return Header.decode(requireNonNull(row)).shifted(extent.shift);
  }

  private void deletePieces(Name apex, long sequence, int from, int to) {
    for (int index = from; index < to; index++) {
      store.delete(pieceKey(apex, extent(apex).stored(sequence), index));
    }
  }

  static byte[] pieceKey(Name apex, long storedSequence, int index) {
    return key(PIECES, apex).u64(storedSequence).u32(index).toBytes();
  }

  static ByteWriter key(int table, Name apex) {
    return Keyspace.LEDGER.key(table).raw(apex.wire());
  }

  private byte[] key(int table, Name apex, long sequence) {
    return storedKey(table, apex, extent(apex).stored(sequence));
  }

  private static byte[] storedKey(int table, Name apex, long storedSequence) {
    return key(table, apex).u64(storedSequence).toBytes();
  }
}
