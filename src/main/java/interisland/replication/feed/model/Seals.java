package interisland.replication.feed.model;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Cbor;
import interisland.base.store.Store;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Seal;
import interisland.replication.feed.wire.StoredMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * The origin's seals that an island keeps, so that it can prove what it passes on. A mark says that
 * a kept seal covers a zone's head at some sequence: a forwarded segment must end on one.
 */
public final class Seals {
  /** A statement in a kept seal. */
  public record Place(long seal, int leaf) {}

  public record Mark(long sequence, Place place) {}

  private final Store store;
  private final String origin;
  private final StoredMap<Integer> uses;

  Seals(Store store, String origin) {
    this.store = store;
    this.origin = origin;
    uses = new StoredMap<>(store, FeedTable.SEAL_USES.key(origin), Integer.class);
  }

  /** Keeps a seal until each of its statements has been dropped. */
  public void keep(long number, Seal.Opened opened) {
    store.put(key(number), Cbor.encode(opened));
    uses.put(number, opened.leaves().size());
  }

  /** Loads a seal now, and leaves its decoding to any thread. */
  public Supplier<Seal.Opened> load(long number) {
    byte[] bytes = requireNonNull(store.get(key(number)));
    return () -> Cbor.decode(bytes, Seal.Opened.class);
  }

  public void drop(Place place) {
    int left = requireNonNull(uses.get(place.seal())) - 1;
    if (left > 0) {
      uses.put(place.seal(), left);
    } else {
      uses.remove(place.seal());
      store.delete(key(place.seal()));
    }
  }

  public void mark(long id, long sequence, Place place) {
    store.put(
        key(id, sequence), new ByteWriter().varint(place.seal()).varint(place.leaf()).toBytes());
  }

  /**
   * The last mark above {@code after} and at or below {@code upTo}, or else the first mark beyond.
   */
  public Mark markNear(long id, long after, long upTo) {
    List<Mark> found = new ArrayList<>();
    scan(
        id,
        after + 1,
        Long.MAX_VALUE,
        mark ->
            (found.isEmpty() || mark.sequence() <= upTo)
                && found.add(mark)
                && mark.sequence() < upTo);
    return found.getLast();
  }

  public boolean hasMarkAfter(long id, long sequence) {
    List<Mark> found = new ArrayList<>();
    scan(id, sequence + 1, Long.MAX_VALUE, mark -> !found.add(mark));
    return !found.isEmpty();
  }

  public void dropMarks(long id, long from, long before) {
    List<Mark> marks = new ArrayList<>();
    scan(id, from, before, marks::add);
    for (Mark mark : marks) {
      store.delete(key(id, mark.sequence()));
      drop(mark.place());
    }
  }

  void flush() {
    uses.flush();
  }

  private void scan(long id, long from, long before, Predicate<Mark> visitor) {
    store.scan(
        key(id, from),
        key(id, before),
        (key, value) -> {
          ByteReader in = new ByteReader(value);
          return visitor.test(
              new Mark(FeedTable.lastNumber(key), new Place(in.varint(), (int) in.varint())));
        });
  }

  private byte[] key(long number) {
    return FeedTable.SEALS.key(origin).u64(number).toBytes();
  }

  private byte[] key(long id, long sequence) {
    return FeedTable.MARKS.key(origin).u64(id).u64(sequence).toBytes();
  }
}
