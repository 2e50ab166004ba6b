package interisland.zone.journal;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Page;
import interisland.base.store.Store;

/**
 * How much history a zone keeps for IXFR once no subscriber needs it. The zones that have any share
 * one budget equally, so the island's total does not grow with their number. The state loop owns
 * it.
 */
final class Retention {
  static final long ISLAND_BYTES = 128 << 20;
  private static final long ZONE_BYTES = 16 << 20;

  /** About a zone's own size, past which a secondary might as well take the whole zone. */
  private static final long BYTES_A_NAME = 64;

  private final Store store;
  private final byte[] key;
  private final byte[] extents;

  /** How many zones have history, or -1 until that is read. */
  private long zones = -1;

  /** The count is stored under the key, and each zone's {@link Extent} under the prefix. */
  Retention(Store store, byte[] key, byte[] extents) {
    this.store = store;
    this.key = key;
    this.extents = extents;
  }

  void reload() {
    zones = -1;
  }

  /** What any zone may keep. */
  long share() {
    return Math.min(ZONE_BYTES, ISLAND_BYTES / Math.max(1, zones()));
  }

  long bytesFor(long names) {
    return Math.max(share(), names * BYTES_A_NAME);
  }

  /** Counts a zone that gets its first history, or loses all. Call it before its extent changes. */
  void add(int change) {
    save(zones() + change);
  }

  private long zones() {
    if (zones < 0) {
      byte[] stored = store.get(key);
      if (stored == null) {
        long[] found = {0};
        Page.walk(store, extents, row -> found[0] += Extent.decode(row.value()).bytes > 0 ? 1 : 0);
        save(found[0]);
      } else {
        zones = new ByteReader(stored).varint();
      }
    }
    return zones;
  }

  private void save(long count) {
    zones = count;
    store.put(key, new ByteWriter().varint(count).toBytes());
  }
}
