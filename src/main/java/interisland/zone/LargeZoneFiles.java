package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A large zone in a checkpoint: a base with every shard, which later checkpoints link to, and
 * perhaps a delta with all that has changed since. The delta has a frame for each shard that was
 * repacked, and then frames of the {@link WrittenEntries} that were appended to the others.
 */
final class LargeZoneFiles {
  /** A new base is written once the delta would pass this share of the zone. */
  private static final int DELTA_DIVISOR = 4;

  private static final int FRAME_BYTES = 256 << 10;

  /** The file that holds a shard, as it was at a version of its table. */
  record Base(OwnFile file, long version) {}

  private LargeZoneFiles() {}

  /** Writes or links the files, and names them after the zone's description. */
  static void save(HeldShards table, ByteWriter description, Path main, @Nullable Path previous)
      throws IOException {
    List<Shard> shards = table.shards;
    Base base =
        shards.stream()
            .map(shard -> shard.base)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(Base::version))
            .orElse(null);
    if (base != null && base.version() <= table.version) {
      List<Shard> repacked = shards.stream().filter(shard -> !base.equals(shard.base)).toList();
      long[] bytes = {repacked.stream().mapToLong(Shard::capacity).sum()};
      long limit = shards.stream().mapToLong(Shard::capacity).sum() / DELTA_DIVISOR;
      if (bytes[0] <= limit) {
        shards.forEach(
            shard -> table.forEachSince(base, shard, entry -> bytes[0] += entry.recordsTo()));
      }
      if (bytes[0] <= limit && base.file().link(main, previous)) {
        base.file().describe(description);
        if (bytes[0] > 0) {
          saveDelta(table, base, repacked, description.toBytes(), main).describe(description);
        }
        return;
      }
    }
    OwnFile file =
        OwnFile.write(main, shards.size(), description.toBytes(), table::writeAndRelease);
    Base written = new Base(file, table.version);
    shards.forEach(shard -> shard.base = written);
    file.describe(description);
  }

  /** Reads the files that {@link #save} named. */
  static TableWriter load(Description zone, OwnFile base, @Nullable OwnFile delta, Path main)
      throws IOException {
    NavigableMap<Long, Shard> shards = new TreeMap<>();
    Base loaded = new Base(base, -1);
    for (Shard shard : base.shards(main)) {
      shard.base = loaded;
      shards.put(shard.firstPlace(), shard);
    }
    if (delta == null) {
      return writer(zone, shards);
    }
    try {
      return delta.read(
          main,
          frames -> {
            for (Shard shard : SavedZones.readShards(frames, delta.parts())) {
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
              new EntryRedoer().redo(entries, new ByteReader(entries), writer);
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

  private static OwnFile saveDelta(
      HeldShards table, Base base, List<Shard> repacked, byte[] description, Path main)
      throws IOException {
    return OwnFile.write(
        main,
        repacked.size(),
        description,
        out -> {
          table.write(repacked, out);
          ByteWriter entries = new ByteWriter();
          for (Shard shard : table.shards) {
            table.forEachSince(
                base, shard, entry -> entries.sized(entry.bytes(), 0, entry.recordsTo()));
            if (entries.size() >= FRAME_BYTES) {
              writeFrame(entries, out);
            }
          }
          writeFrame(entries, out);
          out.write(new byte[0]);
        });
  }

  private static void writeFrame(ByteWriter entries, ZoneFrames.Writer out) throws IOException {
    out.write(new ByteWriter().sized(entries.array(), 0, entries.size()).finish());
    entries.clear();
  }
}
