package interisland.zone;

import interisland.base.codec.ByteReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a large zone as formats 5 and 6 saved it: a base with every shard, and perhaps a delta with
 * all that had changed since. The delta has a frame for each shard that was repacked, and then
 * frames of the {@link WrittenEntries} that were appended to the others.
 */
final class BaseAndDelta {
  private BaseAndDelta() {}

  static TableWriter load(Description zone, OwnFile base, @Nullable OwnFile delta, Path main)
      throws IOException {
    NavigableMap<Long, Shard> shards = new TreeMap<>();
    for (Shard shard : base.shards(main, OffHeap.Stretch.NONE)) {
      shards.put(shard.firstPlace(), shard);
    }
    if (delta == null) {
      return writer(zone, shards);
    }
    try {
      return delta.read(
          main,
          frames -> {
            for (Shard shard : SavedZones.readShards(frames, delta.parts(), OffHeap.Stretch.NONE)) {
              // A shard only ever splits, and its first part starts where it did.
              Shard old = shards.put(shard.firstPlace(), shard);
              if (old != null) {
                old.discard();
              }
            }
            TableWriter writer = writer(zone, shards);
            for (byte[] entries = frames.nextBytes();
                entries.length > 0;
                entries = frames.nextBytes()) {
              new EntryRedoer()
                  .redo(entries, new ByteReader(entries), List.of(writer), Runnable::run);
            }
            return writer;
          });
    } finally {
      shards.values().forEach(Shard::discard);
    }
  }

  /** Hands the shards over. */
  private static TableWriter writer(Description zone, NavigableMap<Long, Shard> shards) {
    List<Shard> all = new ArrayList<>(shards.values());
    shards.clear();
    return new TableWriter(zone.apex(), all, ShardImage.Room.BUSY);
  }
}
