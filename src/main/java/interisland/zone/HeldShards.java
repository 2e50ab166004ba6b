package interisland.zone;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import interisland.dns.Name;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One version of a table, while it is saved or checked. It keeps the shards without their layout,
 * so that each can be freed once it is read. A snapshot would keep all that a drain replaces
 * meanwhile. One thread owns it.
 */
final class HeldShards implements AutoCloseable {
  final long version;
  final List<Shard> shards;

  final TableFiles files;
  final Name apex;
  private final Set<Shard> held;

  HeldShards(NameTable table) {
    apex = table.apex();
    version = table.version();
    files = table.files();
    try {
      shards = table.layout().shards();
      shards.forEach(Shard::retain);
      held = new HashSet<>(shards);
    } finally {
      Reference.reachabilityFence(table.layout());
    }
  }

  /** Writes a frame for each of some shards, and returns the memory that they would load into. */
  long writeAndRelease(List<Shard> some, ZoneFrames.Writer out) throws IOException {
    long memory = 0;
    for (Shard shard : some) {
      requireHeld(shard);
      memory += OffHeap.blockBytes(writeFrame(shard, out));
      release(shard);
    }
    return memory;
  }

  void requireHeld(Shard shard) {
    if (!held.contains(shard)) {
      throw new IllegalStateException("a shard of " + apex + " may have been freed");
    }
  }

  /** The shard's entries must not be read afterwards. */
  void release(Shard shard) {
    if (held.remove(shard)) {
      shard.release();
    }
  }

  @Override
  public void close() {
    shards.forEach(this::release);
  }

  /** Returns the capacity that the frame states. */
  private int writeFrame(Shard shard, ZoneFrames.Writer out) throws IOException {
    MemorySegment scratch = out.scratch(shard.capacity());
    int length = shard.save(scratch.address(), version);
    if (length == 0) {
      ShardImage image = shard.image(apex, version);
      length = image.length(ShardImage.Room.SERVING);
      scratch = out.scratch(length);
      image.write(ShardImage.Room.SERVING, scratch);
    }
    out.write(scratch.asSlice(0, length).asByteBuffer());
    return Shard.capacityIn(scratch.asSlice(0, Shard.HEADER_BYTES).toArray(JAVA_BYTE));
  }
}
