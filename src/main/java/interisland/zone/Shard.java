package interisland.zone;

import static interisland.zone.OffHeap.ALL;
import static interisland.zone.RawMemory.putU32;
import static interisland.zone.RawMemory.putU64;
import static interisland.zone.RawMemory.putU8;
import static interisland.zone.RawMemory.u32;
import static interisland.zone.RawMemory.u64;
import static interisland.zone.RawMemory.u8;

import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Wire;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries whose hashes share a prefix, in one off-heap block: a header, a linear-probing index,
 * the entries that it was packed with, and those appended since. One thread appends while any read.
 *
 * <p>Bytes of an entry never change once a snapshot shows them. An appended one is preceded by its
 * version and the offset of the one that it replaces, so a reader walks back to the one that its
 * version may see. An index slot is an offset in its low bits and a part of the hash in the rest;
 * zero is empty. Callers keep a {@link ShardMap} that lists the shard reachable while they use it.
 *
 * <p>Anyone can choose names whose {@link Name#hash} is the same. An index that such names have
 * clogged is made anew by {@link SecretHash}, in memory only.
 */
final class Shard {
  /** Depth, prefix, entry count, slot count and capacity, each four bytes. */
  static final int HEADER_BYTES = 20;

  /** The largest size that one byte states. It means that four bytes of size follow. */
  static final int LONG_SIZE = 0xff;

  /** The most that appending adds to an entry: a version, an offset and a size. */
  static final int MAX_APPEND_OVERHEAD = 17;

  /** See {@link #listLines}: the place to append, and three cache lines for each of two entries. */
  static final int MAX_LINES = 7;

  /** A slot starts with the last bits of the name's tag, so a search by tag reads few entries. */
  private static final int TAG_BITS_IN_SLOT = 6;

  /** Several shards of this size fit the smallest heap together. */
  private static final int HEAVY_BYTES = 1 << 20;

  private static final int MAX_IDLE_BYTES = 512;
  private static final int ENTRIES_A_DELETED_ONE = 12;
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;
  private static final int VERSION_BACK = 12;
  private static final int REPLACED_BACK = 4;
  private static final int CACHE_LINE_BYTES = 64;

  /** An index is clogged once this many slots, from a multiple of this, are all in use. */
  private static final int CLOGGED_SLOTS = 256;

  final int depth;
  final int prefix;
  final long address;

  /** Null until its table has been changed. The writer sets it before any snapshot has it. */
  @Nullable PackedChanges packedChanges;

  private final boolean secret;
  private final int slots;
  private final int capacity;
  private final int offsetMask;
  private final int packedEnd;
  private final AtomicInteger layouts = new AtomicInteger();
  private volatile boolean retired;
  private @Nullable TagIndex tagIndex;

  /** The large entries that queries have read, by their addresses. */
  private volatile @Nullable Map<Long, LargeEntry> largeEntries;

  private int usedSlots;
  private int end;
  private int deadBytes;

  /** Counts the deleted entries, but for the few that the shard was loaded with. */
  private int deletedEntries;

  private long lastVersion = -1;

  /** Keeps the compiler from dropping the reads that fetch memory. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  /**
   * Copies a block of this length to memory of its {@link #capacityIn capacity}. If the array is
   * shorter, the caller is to write the rest at {@link #address}.
   */
  Shard(byte[] block, int length, boolean secret, long address) {
    this.secret = secret;
    depth = Wire.u32(block, 0);
    prefix = Wire.u32(block, 4);
    usedSlots = Wire.u32(block, 8);
    slots = Wire.u32(block, 12);
    capacity = capacityIn(block);
    offsetMask = offsetMask(capacity);
    packedEnd = Objects.checkIndex(length, capacity);
    end = length;
    this.address = address;
    RawMemory.copyIn(block, address, Math.min(length, block.length));
  }

  /** Copies the newest entry of each slot, deleted or not, and leaves every slot where it was. */
  private Shard(Shard old, int capacity, OffHeap.Place place) {
    this.capacity = capacity;
    secret = old.secret;
    tagIndex = old.tagIndex;
    old.tagIndex = null;
    depth = old.depth;
    prefix = old.prefix;
    slots = old.slots;
    usedSlots = old.usedSlots;
    deletedEntries = old.deletedEntries;
    offsetMask = offsetMask(capacity);
    packedEnd = old.end - old.deadBytes;
    end = packedEnd;
    address = OffHeap.allocate(capacity, place);
    var _ = old.copyTo(address, offsetMask, Long.MAX_VALUE);
  }

  /**
   * Writes the index and the entries of a version after a block's header, and returns their end.
   */
  private int copyTo(long block, int blockMask, long version) {
    fetchAppended();
    int at = HEADER_BYTES + slots * Integer.BYTES;
    // Entries lie in the order of their slots after one compaction, so most move in long runs.
    int runEnd = 0;
    int runBytes = 0;
    for (int slot = 0; slot < slots; slot++) {
      int word = word(slot);
      int offset = visible(word & offsetMask, version);
      putU32(slotAddress(slot) - address + block, offset == 0 ? 0 : (word & ~blockMask) | at);
      if (offset == 0) {
        continue;
      }
      if (offset != runEnd) {
        RawMemory.copy(address + runEnd - runBytes, block + at - runBytes, runBytes);
        runBytes = 0;
      }
      int bytes = storedBytes(offset);
      runEnd = offset + bytes;
      runBytes += bytes;
      at += bytes;
    }
    RawMemory.copy(address + runEnd - runBytes, block + at - runBytes, runBytes);
    return at;
  }

  /** The appended entries are met in no order, so they are first fetched in one sweep. */
  private void fetchAppended() {
    int sum = 0;
    for (int offset = packedEnd, last = end; offset < last; offset += CACHE_LINE_BYTES) {
      sum += u8(address + offset);
    }
    fetched = sum;
  }

  /**
   * Writes a version's block, hashing no name, to memory of this shard's capacity. Returns its
   * length, or 0 if the shard had better get a new index. Any thread may call.
   */
  int save(long block, long version) {
    if (secret) {
      return 0;
    }
    int length = copyTo(block, offsetMask, version);
    int used = 0;
    int deleted = 0;
    for (int slot = 0; slot < slots; slot++) {
      int offset = u32(slotAddress(slot) - address + block) & offsetMask;
      used += offset == 0 ? 0 : 1;
      deleted += offset == 0 ? 0 : deleted(block + offset);
    }
    // A shard that is busy keeps its room, as a node that loads it has changes to catch up with.
    int[] header = {depth, prefix, used, slots, capacity};
    MemorySegment.copy(header, 0, ALL, RawMemory.INT, block, header.length);
    return deleted > used / ENTRIES_A_DELETED_ONE || capacity - length > length + MAX_IDLE_BYTES
        ? 0
        : length;
  }

  /** Whether the shard was made with more room than a calm table needs. */
  boolean isRoomy() {
    return capacity - packedEnd > ShardImage.calmRoom(packedEnd, depth);
  }

  /** Whether only one such shard at a time should pass through the heap. */
  boolean isHeavy() {
    return capacity > HEAVY_BYTES;
  }

  static int capacityIn(byte[] block) {
    return Wire.u32(block, 16);
  }

  int capacity() {
    return capacity;
  }

  /**
   * A copy without the replaced entries, which hashes no name. Null if the shard needs a new index
   * or a split instead.
   */
  @Nullable Shard compacted(ShardImage.Room room, int nextEntryBytes, OffHeap.Place place) {
    int length = end - deadBytes;
    int entryBytes = length - HEADER_BYTES - slots * Integer.BYTES - usedSlots;
    int wanted = room.capacity(length, prefix, depth, nextEntryBytes);
    // Shorter offsets would need bits of the hashes that the slots do not have.
    boolean keepsIndex =
        usedSlots < slots - slots / 4 - 1
            && deletedEntries <= usedSlots / ENTRIES_A_DELETED_ONE
            && offsetMask(wanted) >= offsetMask;
    return keepsIndex && entryBytes <= ShardImage.SPLIT_BYTES
        ? new Shard(this, wanted, place)
        : null;
  }

  boolean isClogged() {
    for (int slot = 0; slot < slots; slot += CLOGGED_SLOTS) {
      if (isCloggedAt(slot)) {
        return true;
      }
    }
    return false;
  }

  boolean isCloggedAt(int slot) {
    int from = slot & -CLOGGED_SLOTS;
    int used = 0;
    while (used < CLOGGED_SLOTS && from + used < slots && word(from + used) != 0) {
      used++;
    }
    return used == CLOGGED_SLOTS && !secret;
  }

  TagIndex tagIndex(Name apex, long version) {
    if (tagIndex == null) {
      tagIndex = new TagIndex(apex, this, version);
    }
    return tagIndex;
  }

  static int offsetMask(int capacity) {
    return -1 >>> Integer.numberOfLeadingZeros(capacity);
  }

  static int fingerprint(long hash, int offsetMask) {
    return (int) (hash << (Name.TAG_BITS - TAG_BITS_IN_SLOT) >>> Integer.SIZE) & ~offsetMask;
  }

  /**
   * Depends on the tag alone, so the names of one tag lie together. It is scrambled, or names that
   * arrive in hash order, as in a copy of a zone, would pile up in one part of the index.
   */
  static int home(long hash, int slots) {
    long scrambled = (hash >>> (Long.SIZE - Name.TAG_BITS)) * GOLDEN_RATIO;
    return (int) (((scrambled >>> Integer.SIZE) * slots) >>> Integer.SIZE);
  }

  /**
   * Copies the key's entry, deleted or not, and returns its slot. If there is none, returns the
   * complement of the slot that it would take.
   */
  int find(long nameHash, byte[] name, int from, int keyLength, long version, Node into) {
    long hash = secret ? SecretHash.of(name, from, keyLength) : nameHash;
    int fingerprint = fingerprint(hash, offsetMask);
    for (int slot = home(hash, slots); ; slot = next(slot)) {
      int word = word(slot);
      if (word == 0) {
        return ~slot;
      }
      if ((word & ~offsetMask) == fingerprint
          && read(word, version, into)
          && into.hasKey(name, from, keyLength)) {
        return slot;
      }
    }
  }

  /** Where a search for this hash begins. */
  long homeAddress(long hash) {
    return slotAddress(home(hash, slots));
  }

  /** The offset of the first entry that may have this hash, or 0. */
  int likelyOffset(long hash) {
    int slot = home(hash, slots);
    int word = word(slot);
    int fingerprint = fingerprint(hash, offsetMask);
    while (word != 0 && (word & ~offsetMask) != fingerprint) {
      slot = next(slot);
      word = word(slot);
    }
    return word & offsetMask;
  }

  /** An address in one of the cache lines that an entry lies in, counted from its version's. */
  long lineAddress(int offset, int line) {
    return address + Math.min(offset - VERSION_BACK + line * CACHE_LINE_BYTES, capacity - 1);
  }

  /**
   * An address in the cache line after the one in which an entry starts, where most entries end.
   */
  private long nextLineAddress(int offset) {
    return address + Math.min(offset + 60, capacity - 1);
  }

  /**
   * Lists the memory that the writer will need for a name, or for all the names of a tag, from a
   * place in the array on. Returns the place after them, at most {@link #MAX_LINES} further.
   */
  int listLines(long hash, boolean wholeTag, long[] into, int from) {
    int mask = wholeTag ? tagMask() : ~offsetMask;
    int wanted = fingerprint(hash, offsetMask) & mask;
    int at = from;
    into[at++] = nextLineAddress(end);
    for (int slot = home(hash, slots), word; (word = word(slot)) != 0; slot = next(slot)) {
      if ((word & mask) == wanted && at < from + MAX_LINES) {
        into[at++] = lineAddress(word & offsetMask, 0);
        into[at++] = lineAddress(word & offsetMask, 1);
        into[at++] = lineAddress(word & offsetMask, 2);
      }
    }
    return at;
  }

  /**
   * Offers the live entries that may have the tag whose lowest hash this is. False if the {@link
   * #tagIndex} must be asked instead.
   */
  boolean findNear(long lowest, long version, Namesakes into) {
    if (secret || tagIndex != null) {
      return false;
    }
    int tagMask = tagMask();
    int tagBits = fingerprint(lowest, offsetMask) & tagMask;
    for (int slot = home(lowest, slots), word; (word = word(slot)) != 0; slot = next(slot)) {
      if ((word & tagMask) == tagBits && isLive(word, version, into.candidate())) {
        into.consider();
        if (into.areTooMany()) {
          return false;
        }
      }
    }
    return true;
  }

  void forEach(long version, Consumer<Node> visitor) {
    Node node = new Node();
    for (int slot = 0; slot < slots; slot++) {
      if (isLive(word(slot), version, node)) {
        visitor.accept(node);
      }
    }
  }

  /** Gives the {@link Node#outline} of each live entry, and the address of the whole. */
  void forEachOutline(long version, ObjLongConsumer<Node> visitor) {
    Node node = Node.outline();
    for (int slot = 0; slot < slots; slot++) {
      long entry = outline(slot, version, node);
      if (entry != 0) {
        visitor.accept(node, entry);
      }
    }
  }

  int slots() {
    return slots;
  }

  /** Reads a slot's entry into an outline, and returns its address, or 0 if it is not live. */
  long outline(int slot, long version, Node into) {
    int word = word(slot);
    return isLive(word, version, into)
        ? address + visible(word & offsetMask, version) + sizeBytes(into.entryBytes)
        : 0;
  }

  /** The length of the size that precedes an entry. */
  static int sizeBytes(int entryBytes) {
    return entryBytes < LONG_SIZE ? 1 : 1 + Integer.BYTES;
  }

  /** Adds the slots whose entries in a version were appended after an earlier one. */
  void addAppended(long earlier, long version, BitSet into) {
    if (lastVersion <= earlier) {
      return;
    }
    fetchAppended();
    for (int slot = 0; slot < slots; slot++) {
      int newest = word(slot) & offsetMask;
      if (newest >= packedEnd && visible(newest, version) != visible(newest, earlier)) {
        into.set(slot);
      }
    }
  }

  /** Writes the entry, deleted or not, that a version has in a slot, after its length. */
  void writeEntry(int slot, long version, ByteWriter out) {
    int offset = visible(word(slot) & offsetMask, version);
    int stored = storedBytes(offset);
    int size = stored - (stored <= LONG_SIZE ? 1 : 1 + Integer.BYTES);
    int at = out.varint(size).extend(size);
    RawMemory.copyOut(address + offset + stored - size, out.array(), at, size);
  }

  /** Orders the shards of a table, whatever their depths. */
  long firstPlace() {
    return (long) prefix << (Integer.SIZE - depth);
  }

  /** The image lasts as long as this shard. */
  ShardImage image(Name apex, long version) {
    ShardImage image = new ShardImage(depth, prefix, slots);
    byte[] name = new byte[Name.MAX_BYTES];
    forEachOutline(
        version,
        (node, at) ->
            image.add(Name.hash(name, 0, node.copyName(apex, name)), at, node.entryBytes));
    return image;
  }

  /** Adds an entry at the slot that {@link #find} gave, unless the shard is too full. */
  boolean append(int found, long nameHash, Node entry, long version) {
    int size = entry.recordsTo();
    boolean fresh = found < 0;
    if (size > capacity - end - MAX_APPEND_OVERHEAD
        || (fresh && usedSlots >= slots - slots / 5 - 1)) {
      return false;
    }
    int slot = fresh ? ~found : found;
    int offset = end + VERSION_BACK;
    long at = address + offset;
    putU64(at - VERSION_BACK, version);
    int replaced = word(slot) & offsetMask;
    putU32(at - REPLACED_BACK, replaced);
    putU8(at++, Math.min(size, LONG_SIZE));
    if (size >= LONG_SIZE) {
      putU32(at, size);
      at += Integer.BYTES;
    }
    RawMemory.copyIn(entry.bytes(), at, size);
    end = (int) (at - address) + size;
    usedSlots += fresh ? 1 : 0;
    deadBytes += VERSION_BACK + (fresh ? 0 : storedBytes(replaced));
    deletedEntries += (entry.has(Node.DELETED) ? 1 : 0) - (fresh ? 0 : deleted(address + replaced));
    lastVersion = version;
    if (tagIndex != null) {
      tagIndex.written(entry);
    }
    long hash = secret ? SecretHash.of(entry.bytes(), 1, entry.keyLength()) : nameHash;
    VarHandle.releaseFence();
    putU32(slotAddress(slot), fingerprint(hash, offsetMask) | offset);
    return true;
  }

  /** Replaces the bytes of a slot's entry, unless the new one is larger. No reader may have it. */
  boolean overwrite(int slot, Node entry) {
    long at = address + (word(slot) & offsetMask);
    int room = u8(at);
    int size = entry.recordsTo();
    if (size > room || room == LONG_SIZE) {
      return false;
    }
    deadBytes += room - size;
    deletedEntries += (entry.has(Node.DELETED) ? 1 : 0) - deleted(at);
    putU8(at, size);
    RawMemory.copyIn(entry.bytes(), at + 1, size);
    return true;
  }

  /**
   * Unlinks the entries that are newer than a version, and takes the shard back into use. Their
   * bytes stay, as a reader may be walking past them. A slot that they filled can be emptied, since
   * no older entry had to probe past it.
   */
  void revert(long version) {
    tagIndex = lastVersion > version ? null : tagIndex;
    for (int slot = 0; slot < slots && lastVersion > version; slot++) {
      int word = word(slot);
      int newest = word & offsetMask;
      int kept = visible(newest, version);
      if (kept != newest) {
        usedSlots -= kept == 0 ? 1 : 0;
        deadBytes += storedBytes(newest) - (kept == 0 ? 0 : storedBytes(kept));
        deletedEntries += (kept == 0 ? 0 : deleted(address + kept)) - deleted(address + newest);
        putU32(slotAddress(slot), kept == 0 ? 0 : (word & ~offsetMask) | kept);
      }
    }
    lastVersion = Math.min(lastVersion, version);
    if (retired) {
      retired = false;
      OffHeap.retire(-capacity);
    }
  }

  /** Frees a shard that no layout has listed. */
  void discard() {
    retain();
    release();
  }

  void retain() {
    layouts.incrementAndGet();
  }

  void release() {
    if (layouts.decrementAndGet() == 0) {
      OffHeap.free(address, capacity, retired);
    }
  }

  boolean isRetired() {
    return retired;
  }

  boolean isShared() {
    return layouts.get() > 1;
  }

  /** Notes that the table's writer has moved on, while a snapshot may yet read this. */
  void retire() {
    if (!retired) {
      retired = true;
      OffHeap.retire(capacity);
    }
  }

  private int tagMask() {
    return ~(-1 >>> TAG_BITS_IN_SLOT) & ~offsetMask;
  }

  /** The length of an entry with its size. */
  private int storedBytes(int offset) {
    int size = u8(address + offset);
    return size < LONG_SIZE ? 1 + size : 1 + Integer.BYTES + u32(address + offset + 1);
  }

  /** 1 if the entry is of a deleted name, and 0 if not. */
  private static int deleted(long entry) {
    long at = entry;
    at += u8(at) < LONG_SIZE ? 1 : 1 + Integer.BYTES;
    int flags = u8(at + 1 + u8(at));
    return (flags & Node.DELETED) == 0 ? 0 : 1;
  }

  private int next(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  private long slotAddress(int slot) {
    return address + HEADER_BYTES + (long) slot * Integer.BYTES;
  }

  private int word(int slot) {
    int word = u32(slotAddress(slot));
    VarHandle.acquireFence();
    return word;
  }

  private boolean isLive(int word, long version, Node into) {
    return read(word, version, into) && !into.has(Node.DELETED);
  }

  /** The offset of the entry that a version sees in place of this one, or 0. */
  private int visible(int newest, long version) {
    int offset = newest;
    while (offset >= packedEnd && u64(address + offset - VERSION_BACK) > version) {
      offset = u32(address + offset - REPLACED_BACK);
    }
    return offset;
  }

  private boolean read(int word, long version, Node into) {
    int offset = visible(word & offsetMask, version);
    if (offset == 0) {
      return false;
    }
    long at = address + offset;
    int size = u8(at++);
    if (size == LONG_SIZE) {
      size = u32(at);
      at += Integer.BYTES;
      if (size >= LargeEntry.MIN_BYTES && into.replyBytes > 0) {
        large(at, size).excerpt(into.askedType, into.replyBytes, into);
        return true;
      }
    }
    into.entryBytes = size;
    int copied = into.outline ? Math.min(size, Node.OUTLINE_BYTES) : size;
    RawMemory.copyOut(at, into.reserve(copied), 0, copied);
    into.parse();
    return true;
  }

  /**
   * The cached reader of a large entry. Threads that race may each make a map, which only repeats
   * some work.
   */
  private LargeEntry large(long entry, int size) {
    Map<Long, LargeEntry> known = largeEntries;
    if (known == null) {
      known = new ConcurrentHashMap<>();
      largeEntries = known;
    }
    return known.computeIfAbsent(entry, _ -> new LargeEntry(entry, size));
  }
}
