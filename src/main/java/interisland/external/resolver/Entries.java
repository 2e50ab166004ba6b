package interisland.external.resolver;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Keyspace;
import interisland.base.store.Page;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.external.resolver.OutsideZone.Entry;
import interisland.external.resolver.OutsideZone.Rank;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows of one way out's names, which may be millions: one for each name, an index in the
 * order in which they give way, and their counts. Only the counts are in memory. The state loop
 * owns it.
 */
final class Entries {
  private static final int INDEXED_AT_ONCE = 1000;

  private final Store store;
  private final byte[] rows;
  private final byte[] ranks;
  private final byte[] countsKey;
  private final Predicate<Name> isHeld;
  private final int[] byWeight = new int[Rank.FLOOD + 1];
  private int preloaded;
  private int size;
  private int failing;

  /** Format 6 had no index. This is the first row that may not be in it yet, or empty for none. */
  private byte[] unindexed;

  /**
   * By weight from the least on, a key before which no rank lies. It spares a scan the tombstones
   * there.
   */
  private final byte[][] firstRanks = new byte[Rank.FLOOD + 1 - Rank.PRELOADED][];

  Entries(Store store, Name apex, Predicate<Name> isHeld) {
    this.store = store;
    this.isHeld = isHeld;
    rows = Keyspace.OUTSIDE.key(3).raw(apex.wire()).toBytes();
    ranks = Keyspace.OUTSIDE.key(10).raw(apex.wire()).toBytes();
    countsKey = Keyspace.OUTSIDE.key(11).raw(apex.wire()).toBytes();
    Arrays.setAll(firstRanks, place -> ranksOf(place + Rank.PRELOADED));
    byte[] counts = store.get(countsKey);
    if (counts == null) {
      forEach((name, entry) -> count(name, entry, 1));
      unindexed = size == 0 ? new byte[0] : rows;
      return;
    }
    ByteReader in = new ByteReader(counts);
    Arrays.setAll(byWeight, _ -> in.count(Integer.MAX_VALUE));
    failing = in.count(Integer.MAX_VALUE);
    unindexed = in.sized();
    preloaded = in.remaining() == 0 ? 0 : in.count(Integer.MAX_VALUE);
    size = IntStream.of(byWeight).sum() + preloaded;
  }

  int size() {
    return size;
  }

  /** How many held names failed at their last look. */
  int failing() {
    return failing;
  }

  /** Whether any name is not preloaded. */
  boolean anyCanGiveWay() {
    return preloaded < size;
  }

  @Nullable Entry get(Name name) {
    byte[] row = store.get(key(name));
    return row == null ? null : Cbor.decode(row, Entry.class);
  }

  /** Sets a name's row, or with null removes it. */
  void put(Name name, @Nullable Entry entry) {
    Entry old = get(name);
    if (Objects.equals(old, entry)) {
      return;
    }
    boolean moves = old == null || entry == null || !old.rank().equals(entry.rank());
    if (old != null) {
      count(name, old, -1);
      if (moves) {
        store.delete(rankKey(name, old.rank()));
      }
    }
    if (entry == null) {
      store.delete(key(name));
    } else {
      store.put(key(name), Cbor.encode(entry));
      count(name, entry, 1);
      if (moves) {
        index(name, entry);
      }
    }
    saveCounts();
  }

  /** Call it once the zone has come to hold a name, or has ceased to. */
  void heldChanged(Name name, boolean held) {
    Entry entry = get(name);
    if (entry != null && entry.failingSince() != 0) {
      failing += held ? 1 : -1;
      saveCounts();
    }
  }

  /**
   * Some of the names that give way first. It gives none until enough calls have completed the
   * index. Names that may be preloaded go only to leave the others as much room as floods have.
   */
  List<Name> firstToGo(int limit, int floodShare) {
    if (unindexed.length > 0) {
      unindexed =
          Objects.requireNonNullElse(read(unindexed, INDEXED_AT_ONCE, this::index), new byte[0]);
      saveCounts();
    }
    if (unindexed.length > 0) {
      return List.of();
    }
    int doubtful = byWeight[Rank.MAYBE_PRELOADED];
    if (doubtful > 0 && size - preloaded - doubtful <= Math.max(1, floodShare)) {
      return oldest(Rank.MAYBE_PRELOADED, limit).stream().filter(this::mayBeFirstName).toList();
    }
    int floods = byWeight[Rank.FLOOD];
    int weight = Rank.FLOOD - 1;
    while (weight > Rank.PRELOADED && byWeight[weight] == 0) {
      weight--;
    }
    int excess = weight < Rank.ORDINARY ? floods : floods - floodShare;
    return excess > 0 ? oldest(Rank.FLOOD, Math.min(limit, excess)) : oldest(weight, limit);
  }

  /** A name that no host has used came by an order, and is ranked so from now on. */
  private boolean mayBeFirstName(Name name) {
    Entry entry = Objects.requireNonNull(get(name));
    if (entry.isUnused()) {
      put(name, entry.with(new Rank(Rank.PRELOADED, entry.rank().position())));
    }
    return !entry.isUnused();
  }

  private List<Name> oldest(int weight, int limit) {
    List<Page.Row> first =
        Page.read(store, firstRanks[weight - Rank.PRELOADED], Store.after(ranksOf(weight)), limit)
            .rows();
    if (!first.isEmpty()) {
      firstRanks[weight - Rank.PRELOADED] = first.getFirst().key();
    }
    return first.stream()
        .map(row -> Name.fromWire(row.key(), ranks.length + 1 + Long.BYTES))
        .toList();
  }

  /** Where {@link #read} starts. */
  byte[] start() {
    return rows;
  }

  /**
   * Visits some rows, and returns where to go on, or null after the last. The visitor may write.
   */
  byte @Nullable [] read(byte[] from, int limit, BiConsumer<Name, Entry> visitor) {
    Page page = Page.read(store, from, Store.after(rows), limit);
    page.rows()
        .forEach(row -> visitor.accept(name(row.key()), Cbor.decode(row.value(), Entry.class)));
    return page.next();
  }

  void forEach(BiConsumer<Name, Entry> visitor) {
    for (byte[] from = rows; from != null; ) {
      from = read(from, INDEXED_AT_ONCE, visitor);
    }
  }

  void erase() {
    store.deletePrefix(rows);
    store.deletePrefix(ranks);
    store.delete(countsKey);
  }

  private void count(Name name, Entry entry, int change) {
    size += change;
    if (entry.rank().weight() == Rank.PRELOADED) {
      preloaded += change;
    } else {
      byWeight[entry.rank().weight()] += change;
    }
    failing += entry.failingSince() != 0 && isHeld.test(name) ? change : 0;
  }

  private void saveCounts() {
    ByteWriter out = new ByteWriter();
    IntStream.of(byWeight).forEach(out::varint);
    store.put(countsKey, out.varint(failing).sized(unindexed).varint(preloaded).toBytes());
  }

  private void index(Name name, Entry entry) {
    byte[] key = rankKey(name, entry.rank());
    store.put(key, new byte[0]);
    int weight = entry.rank().weight();
    if (Arrays.compareUnsigned(key, firstRanks[weight - Rank.PRELOADED]) < 0) {
      firstRanks[weight - Rank.PRELOADED] = key;
    }
  }

  private byte[] rankKey(Name name, Rank rank) {
    return new ByteWriter()
        .raw(ranksOf(rank.weight()))
        .u64(rank.position())
        .raw(name.wire())
        .toBytes();
  }

  private byte[] ranksOf(int weight) {
    return new ByteWriter().raw(ranks).u8(Rank.FLOOD - weight).toBytes();
  }

  private byte[] key(Name name) {
    return new ByteWriter().raw(rows).raw(Cbor.encode(name)).toBytes();
  }

  private Name name(byte[] key) {
    return Cbor.decode(key, rows.length, Name.class);
  }
}
