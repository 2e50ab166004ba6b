package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static interisland.zone.RawMemory.u8;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import interisland.dns.Wire;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The places of the live entries of one version of a shard, on their way into a new block. The
 * entries never pass through the heap, so the shard must be kept until they have been copied.
 */
final class ShardImage {
  /** Bounds the pause of one repacking. */
  static final int SPLIT_BYTES = 192 << 10;

  /** Fewer entries are left together, since parting them deepens the layout of the whole table. */
  private static final int MIN_SPLIT_ENTRIES = 16;

  /**
   * Bounds what a shard holds beside its largest entry, as a load takes it through the heap whole.
   */
  static final int HEAVY_BYTES = 4 << 20;

  /** Below the bits of a tag, so that its names share a shard. */
  private static final int MAX_DEPTH = 18;

  /** In a table of about a gigabyte, half the room is worth twice the repacking. */
  private static final int HUGE_DEPTH = 13;

  private static final int HUGE_SPARE_DIVISOR = 8;
  private static final int LEAST_HUGE_SPREAD = 2;

  private static final int LEAST_SHARE_DIVISOR = 16;
  private static final int MIN_SPARE_BYTES = 128;
  private static final int MIN_SPARE_SLOTS = 6;
  private static final int SPREAD = 32;

  /** How much room a block has to grow. Less room means less memory and more repacking. */
  enum Room {
    /** For a table that is loaded or tidied. */
    SERVING(32, 160),
    /** For a shard that has filled up, and so is likely to again. */
    BUSY(4, 160),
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
     *
     * <p>A huge table that is calm has shards with anything from next to no room to a busy one's. A
     * burst then replaces them at a steady rate. With less room it would replace them all in
     * seconds, and the old ones would pile up before they were freed.
     */
    int capacity(long length, int prefix, int depth, int nextEntryBytes) {
      long place = ((2L * prefix + 1) * SPREAD) >> (depth + 1);
      boolean huge = depth >= HUGE_DEPTH && this != BUILDING;
      int least = huge && this == SERVING ? LEAST_HUGE_SPREAD : SPREAD / 2;
      long spare = length / (huge ? HUGE_SPARE_DIVISOR : spareDivisor) * (least + place) / SPREAD;
      return Math.toIntExact(length + spare + MIN_SPARE_BYTES + nextEntryBytes);
    }
  }

  private final int depth;
  private final int prefix;
  private final long[] hashes;
  private final long[] starts;
  private final int[] lengths;
  private int count;
  private int bytes;
  private int largest;

  ShardImage(int depth, int prefix, int maxEntries) {
    this.depth = depth;
    this.prefix = prefix;
    hashes = new long[maxEntries];
    starts = new long[maxEntries];
    lengths = new int[maxEntries];
  }

  /** About the most room that a shard of a calm table is given. */
  static int calmRoom(int length, int depth) {
    return length / (depth >= HUGE_DEPTH ? HUGE_SPARE_DIVISOR : Room.SERVING.spareDivisor / 2);
  }

  /** This image, or its parts if it has grown too large. */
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

  private int slots(Room room) {
    return (int) ((long) count * room.slotsPercent / 100) + MIN_SPARE_SLOTS;
  }

  /** The length of the block, without its spare room. */
  int length(Room room) {
    long length = Shard.HEADER_BYTES + (long) slots(room) * Integer.BYTES + bytes;
    for (int i = 0; i < count; i++) {
      length += Shard.sizeBytes(lengths[i]);
    }
    return Math.toIntExact(length);
  }

  /** The header and index of a block with room for one more entry of the given size at least. */
  private byte[] index(Room room, int nextEntryBytes, boolean secret) {
    int slots = slots(room);
    int at = Shard.HEADER_BYTES + slots * Integer.BYTES;
    int capacity = room.capacity(length(room), prefix, depth, nextEntryBytes);
    byte[] block = new byte[at];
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
      long hash = secret ? secretHash(starts[i]) : hashes[i];
      int home = Shard.home(hash, slots);
      int slot = home + passed[home] - (home + passed[home] < slots ? 0 : slots);
      while (Wire.u32(block, Shard.HEADER_BYTES + slot * Integer.BYTES) != 0) {
        slot = slot + 1 == slots ? 0 : slot + 1;
        passed[home]++;
      }
      int word = Shard.fingerprint(hash, offsetMask) | at;
      Wire.putU32(block, Shard.HEADER_BYTES + slot * Integer.BYTES, word);
      at += Shard.sizeBytes(lengths[i]) + lengths[i];
    }
    return block;
  }

  private static long secretHash(long entry) {
    byte[] key = ALL.asSlice(entry + 1, u8(entry)).toArray(JAVA_BYTE);
    return SecretHash.of(key, 0, key.length);
  }

  private void copyEntries(long address) {
    long at = address;
    for (int i = 0; i < count; i++) {
      int size = Shard.sizeBytes(lengths[i]);
      int stored = size + lengths[i];
      RawMemory.copy(starts[i] - size, at, stored);
      at += stored;
    }
  }

  /** Writes a {@link Shard}'s block to memory of its {@link #length}. */
  void write(Room room, MemorySegment block) {
    byte[] index = index(room, 0, false);
    MemorySegment.copy(index, 0, block, JAVA_BYTE, 0, index.length);
    copyEntries(block.address() + index.length);
  }

  Shard toShard(Room room, int nextEntryBytes, OffHeap.Place place) {
    Shard shard = toShard(room, nextEntryBytes, false, place);
    if (!shard.isClogged()) {
      return shard;
    }
    shard.discard();
    return toShard(room, nextEntryBytes, true, place);
  }

  private Shard toShard(Room room, int nextEntryBytes, boolean secret, OffHeap.Place place) {
    byte[] index = index(room, nextEntryBytes, secret);
    Shard shard =
        new Shard(index, length(room), secret, OffHeap.allocate(Shard.capacityIn(index), place));
    copyEntries(shard.address + index.length);
    return shard;
  }

  /** Lists the entry at an address, where it follows its size. */
  void add(long hash, long start, int length) {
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
            new ShardImage(depth + 1, prefix * 2, count),
            new ShardImage(depth + 1, prefix * 2 + 1, count));
    for (int i = 0; i < count; i++) {
      halves.get(hashes[i] << depth < 0 ? 1 : 0).add(hashes[i], starts[i], lengths[i]);
    }
    return halves;
  }
}
