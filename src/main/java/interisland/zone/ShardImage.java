package interisland.zone;

import interisland.dns.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The live entries of one version of a shard, on the heap, on their way into a new block. */
final class ShardImage {
  /** Bounds the pause of one repacking. */
  static final int SPLIT_BYTES = 192 << 10;

  /** Fewer entries are left together, since parting them deepens the layout of the whole table. */
  private static final int MIN_SPLIT_ENTRIES = 16;

  /** Bounds what a shard holds beside its largest entry, as it passes through the heap whole. */
  static final int HEAVY_BYTES = 4 << 20;

  /** Below the bits of a tag, so that its names share a shard. */
  private static final int MAX_DEPTH = 18;

  private static final int LEAST_SHARE_DIVISOR = 16;
  private static final int MIN_SPARE_BYTES = 128;
  private static final int MIN_SPARE_SLOTS = 6;
  private static final int SPREAD = 32;

  /** How much room a block has to grow. Less room means less memory and more repacking. */
  enum Room {
    /** For a table that is loaded or tidied. */
    SERVING(32, 160),
    /** For a shard that has filled up, and so is likely to again. */
    BUSY(Integer.getInteger("trial.busy", 4), 160),
    BUILDING(1, 260);

    final int spareDivisor;
    final int slotsPercent;

    Room(int spareDivisor, int slotsPercent) {
      this.spareDivisor = spareDivisor;
      this.slotsPercent = slotsPercent;
    }

    /**
     * Shards get from half to one and a half times the usual room. Changes fall evenly on them, so
     * with equal room they would all fill up at once. The room rises with the hash, as the
     * addresses do, so the gaps that they leave join up.
     */
    int capacity(long length, int prefix, int depth, int nextEntryBytes) {
      long place = ((2L * prefix + 1) * SPREAD) >> (depth + 1);
      long spare = length / spareDivisor * (SPREAD / 2 + place) / SPREAD;
      return Math.toIntExact(length + spare + MIN_SPARE_BYTES + nextEntryBytes);
    }
  }

  private final int depth;
  private final int prefix;
  private final byte[] entries;
  private final long[] hashes;
  private final int[] starts;
  private final int[] lengths;
  private int count;
  private int bytes;
  private int largest;

  ShardImage(int depth, int prefix, int maxBytes, int maxEntries) {
    this(depth, prefix, new byte[maxBytes], maxEntries);
  }

  private ShardImage(int depth, int prefix, byte[] entries, int maxEntries) {
    this.depth = depth;
    this.prefix = prefix;
    this.entries = entries;
    hashes = new long[maxEntries];
    starts = new int[maxEntries];
    lengths = new int[maxEntries];
  }

  void add(long hash, byte[] entry, int from, int length) {
    System.arraycopy(entry, from, entries, bytes, length);
    list(hash, bytes, length);
  }

  /** This image, or its parts if it has grown too large. They share its bytes. */
  List<ShardImage> split() {
    if (bytes - largest > HEAVY_BYTES && canBeParted()) {
      return halves().stream().flatMap(half -> half.split().stream()).toList();
    }
    if (bytes <= SPLIT_BYTES || count < MIN_SPLIT_ENTRIES || depth == MAX_DEPTH) {
      return List.of(this);
    }
    List<ShardImage> halves = halves();
    // Names that were chosen to stay together would deepen the layout for nothing.
    return halves.stream().anyMatch(half -> half.count < count / LEAST_SHARE_DIVISOR)
        ? List.of(this)
        : halves;
  }

  /** Lays out a {@link Shard}'s block, with room for one more entry of the given size at least. */
  byte[] pack(Room room, int nextEntryBytes, boolean secret) {
    int slots = (int) ((long) count * room.slotsPercent / 100) + MIN_SPARE_SLOTS;
    int at = Shard.HEADER_BYTES + slots * Integer.BYTES;
    long length = (long) at + bytes + count;
    for (int i = 0; i < count; i++) {
      length += lengths[i] >= Shard.LONG_SIZE ? Integer.BYTES : 0;
    }
    int capacity = room.capacity(length, prefix, depth, nextEntryBytes);
    byte[] block = new byte[(int) length];
    ByteBuffer.wrap(block)
        .putInt(depth)
        .putInt(prefix)
        .putInt(count)
        .putInt(slots)
        .putInt(capacity);
    int offsetMask = Shard.offsetMask(capacity);
    // Each search goes on from the last one with that home, or namesakes would cost their square.
    int[] passed = new int[slots];
    for (int i = 0; i < count; i++) {
      long hash =
          secret ? SecretHash.of(entries, starts[i] + 1, entries[starts[i]] & 0xff) : hashes[i];
      int home = Shard.home(hash, slots);
      int slot = home + passed[home] - (home + passed[home] < slots ? 0 : slots);
      while (Wire.u32(block, Shard.HEADER_BYTES + slot * Integer.BYTES) != 0) {
        slot = slot + 1 == slots ? 0 : slot + 1;
        passed[home]++;
      }
      int word = Shard.fingerprint(hash, offsetMask) | at;
      Wire.putU32(block, Shard.HEADER_BYTES + slot * Integer.BYTES, word);
      int size = lengths[i];
      block[at++] = (byte) Math.min(size, Shard.LONG_SIZE);
      if (size >= Shard.LONG_SIZE) {
        Wire.putU32(block, at, size);
        at += Integer.BYTES;
      }
      System.arraycopy(entries, starts[i], block, at, size);
      at += size;
    }
    return block;
  }

  Shard toShard(Room room, int nextEntryBytes, OffHeap.Place place) {
    byte[] block = pack(room, nextEntryBytes, false);
    Shard shard = new Shard(block, block.length, false, place);
    if (!shard.isClogged()) {
      return shard;
    }
    shard.discard();
    return new Shard(pack(room, nextEntryBytes, true), block.length, true, place);
  }

  private void list(long hash, int start, int length) {
    hashes[count] = hash;
    starts[count] = start;
    lengths[count++] = length;
    bytes += length;
    largest = Math.max(largest, length);
  }

  private boolean canBeParted() {
    return Arrays.stream(hashes, 0, count)
        .anyMatch(hash -> Long.numberOfLeadingZeros(hash ^ hashes[0]) < MAX_DEPTH);
  }

  private List<ShardImage> halves() {
    List<ShardImage> halves =
        List.of(
            new ShardImage(depth + 1, prefix * 2, entries, count),
            new ShardImage(depth + 1, prefix * 2 + 1, entries, count));
    for (int i = 0; i < count; i++) {
      halves.get(hashes[i] << depth < 0 ? 1 : 0).list(hashes[i], starts[i], lengths[i]);
    }
    return halves;
  }
}
