package interisland.replication.feed.model;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.store.Store;
import interisland.dns.Name;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.Stamp;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The {@link Lineage} of the last version that this island made or took at each apex of each
 * origin. A row outlives its zone, as a {@linkplain Floors floor} does. Rows are written when the
 * state is flushed, so a busy zone costs no write for each edit. The state loop owns it.
 */
public final class Lineages {
  private record Key(String origin, Name apex) {
    byte[] toBytes() {
      return FeedTable.LINEAGES.key(origin).raw(apex.wire()).toBytes();
    }
  }

  private final Store store;
  private final Map<Key, Lineage> unsaved = new LinkedHashMap<>();

  public Lineages(Store store) {
    this.store = store;
  }

  /** The apex's lineage in this epoch, or the start of the epoch if none is noted. */
  public Lineage get(String origin, Name apex, long epoch) {
    Key key = new Key(origin, apex);
    Lineage known = unsaved.get(key);
    if (known == null) {
      byte[] row = store.get(key.toBytes());
      known = row == null ? null : read(new ByteReader(row));
    }
    return known != null && known.epoch() == epoch ? known : Lineage.start(epoch);
  }

  public void put(String origin, Name apex, Lineage lineage) {
    unsaved.put(new Key(origin, apex), lineage);
  }

  public void flush() {
    unsaved.forEach(
        (key, lineage) -> {
          if (lineage.changed().isStart()) {
            store.delete(key.toBytes());
          } else {
            ByteWriter out = new ByteWriter().varint(lineage.epoch()).u32(lineage.addedIn());
            store.put(key.toBytes(), lineage.changed().write(out).toBytes());
          }
        });
    unsaved.clear();
  }

  private static Lineage read(ByteReader in) {
    return new Lineage(in.varint(), in.u32(), Stamp.read(in));
  }
}
