package interisland.zone;

import interisland.dns.Name;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.List;
import java.util.function.Consumer;

/**
 * One version of a table, while a checkpoint saves it. It keeps the shards without their layout, so
 * that each can be freed once it is written. A snapshot would keep all that a drain replaces
 * meanwhile. One thread owns it.
 */
final class HeldShards implements AutoCloseable {
  final long version;
  final List<Shard> shards;

  private final Name apex;
  private int released;

  HeldShards(NameTable table) {
    apex = table.apex();
    version = table.version();
    try {
      shards = table.layout().shards();
      shards.forEach(Shard::retain);
    } finally {
      Reference.reachabilityFence(table.layout());
    }
  }

  /** The entries, deleted ones too, that a shard has gained since a base that holds it. */
  void forEachSince(LargeZoneFiles.Base base, Shard shard, Consumer<Node> visitor) {
    requireAllHeld();
    if (base.equals(shard.base)) {
      shard.forEachBetween(base.version(), version, visitor);
    }
  }

  /** Writes a frame for each of some shards. */
  void write(List<Shard> some, ZoneFrames.Writer out) throws IOException {
    requireAllHeld();
    for (Shard shard : some) {
      writeFrame(shard, out);
    }
  }

  /** Writes a frame for every shard. Nothing can be read afterwards. */
  void writeAndRelease(ZoneFrames.Writer out) throws IOException {
    requireAllHeld();
    for (Shard shard : shards) {
      writeFrame(shard, out);
      released++;
      shard.release();
    }
  }

  @Override
  public void close() {
    while (released < shards.size()) {
      shards.get(released++).release();
    }
  }

  private void writeFrame(Shard shard, ZoneFrames.Writer out) throws IOException {
    MemorySegment scratch = out.scratch(shard.capacity());
    int length = shard.save(scratch.address(), version);
    if (length == 0) {
      ShardImage image = shard.image(apex, version);
      length = image.length(ShardImage.Room.SERVING);
      scratch = out.scratch(length);
      image.write(ShardImage.Room.SERVING, scratch);
    }
    out.write(scratch.asSlice(0, length).asByteBuffer());
  }

  private void requireAllHeld() {
    if (released > 0) {
      throw new IllegalStateException("some shards of " + apex + " may have been freed");
    }
  }
}
