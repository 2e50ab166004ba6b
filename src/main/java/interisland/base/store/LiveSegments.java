package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * How many records are left in each segment of an {@link IndexedLog}. An empty segment has no row.
 * The log's lock guards it.
 */
final class LiveSegments {
  private final Store store;
  private final LogKeys keys;
  private final int segmentBits;
  private final NavigableMap<Long, Long> counts = new TreeMap<>();
  private final Set<Long> unsaved = new HashSet<>();

  LiveSegments(Store store, LogKeys keys, int segmentBits) {
    this.store = store;
    this.keys = keys;
    this.segmentBits = segmentBits;
    byte[] prefix = keys.live().toBytes();
    Page.walk(
        store,
        prefix,
        row ->
            counts.put(
                ByteBuffer.wrap(row.key()).getLong(prefix.length),
                new ByteReader(row.value()).varint()));
  }

  void add(long place) {
    unsaved.add(place >>> segmentBits);
    counts.merge(place >>> segmentBits, 1L, Long::sum);
  }

  /** Returns whether the place's segment is now empty. */
  boolean remove(long place) {
    unsaved.add(place >>> segmentBits);
    return counts.computeIfPresent(
            place >>> segmentBits, (_, count) -> count == 1 ? null : count - 1)
        == null;
  }

  /** Whether a segment that these places touch has records. The second is not included. */
  boolean anyIn(long from, long to) {
    return skipEmpty(from) < to;
  }

  /** The first place, from this one on, in a segment that has records; or the highest number. */
  long skipEmpty(long place) {
    Long segment = counts.ceilingKey(place >>> segmentBits);
    return segment == null ? Long.MAX_VALUE : Math.max(place, segment << segmentBits);
  }

  void flush() {
    for (long segment : unsaved) {
      Long count = counts.get(segment);
      byte[] key = keys.live().u64(segment).toBytes();
      if (count == null) {
        store.delete(key);
      } else {
        store.put(key, new ByteWriter().varint(count).toBytes());
      }
    }
    unsaved.clear();
  }
}
