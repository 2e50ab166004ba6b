package interisland.base.store;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which records of an {@link IndexedLog} are left: a count for each block, and a mask for each full
 * page that has lost some. An empty block has no row, and neither has an empty page. A mask stays
 * in memory once it is known, which takes one bit for each record. The log's lock guards it.
 */
final class LiveRecords {
  private static final int MAX_SLOTS = 4096;

  private static final class Block {
    final long number;
    long count;
    boolean unsaved;

    /** For each page, a bit for each removed record. It is empty while all are 0. */
    long[] masks = {};

    // The next two fields have a bit for each page.
    long knownMasks;
    long unsavedMasks;

    Block(long number, long count, boolean hasMasks) {
      this.number = number;
      this.count = count;
      knownMasks = hasMasks ? 0 : -1;
    }

    long mask(int page) {
      return masks.length == 0 ? 0 : masks[page];
    }

    void setMask(int page, long mask) {
      masks = masks.length == 0 ? new long[Long.SIZE] : masks;
      masks[page] = mask;
      knownMasks |= 1L << page;
    }
  }

  private final Store store;
  private final LogKeys keys;
  private final LogShape shape;
  private final NavigableMap<Long, Block> blocks = new TreeMap<>();
  private final List<Block> unsaved = new ArrayList<>();

  /** Some of the blocks, each in the slot of its number. It grows with them. */
  private @Nullable Block[] used = new Block[1];

  LiveRecords(Store store, LogKeys keys, LogShape shape) {
    this.store = store;
    this.keys = keys;
    this.shape = shape;
    byte[] prefix = keys.live().toBytes();
    Page.walk(
        store,
        prefix,
        row -> {
          long number = ByteBuffer.wrap(row.key()).getLong(prefix.length);
          long count = new ByteReader(row.value()).varint();
          blocks.put(number, new Block(number, count, count < 1L << shape.blockBits()));
        });
  }

  void add(long place) {
    Block block = blockOf(place);
    if (block == null) {
      block = new Block(place >>> shape.blockBits(), 0, false);
      blocks.put(block.number, block);
    }
    block.count++;
    changed(block);
  }

  /** Counts a record out. */
  void remove(long place) {
    Block block = requireNonNull(blockOf(place));
    changed(block);
    if (--block.count == 0) {
      blocks.remove(block.number);
      used[slot(block.number)] = null;
    }
  }

  /** The mask of a record's page. It may say nothing of a page that was deleted. */
  long mask(long place) {
    Block block = blockOf(place);
    if (block == null) {
      return shape.allRemoved();
    }
    int page = pageInBlock(place);
    if ((block.knownMasks >>> page & 1) == 0) {
      byte[] row = store.get(keys.removed(shape.page(place)));
      block.setMask(page, row == null ? 0 : new ByteReader(row).u64());
    }
    return block.mask(page);
  }

  /** Sets the mask of the page of a record that is about to be {@linkplain #remove removed}. */
  void setMask(long place, long mask) {
    Block block = requireNonNull(blockOf(place));
    block.setMask(pageInBlock(place), mask);
    block.unsavedMasks |= 1L << pageInBlock(place);
  }

  /** Whether a block that these places touch has records. The second is not included. */
  boolean anyIn(long from, long to) {
    return skipEmpty(from) < to;
  }

  /** The first place, from this one on, in a block that has records; or the highest number. */
  long skipEmpty(long place) {
    if (blockOf(place) != null) {
      return place;
    }
    Long next = blocks.ceilingKey(place >>> shape.blockBits());
    return next == null ? Long.MAX_VALUE : next << shape.blockBits();
  }

  void flush() {
    unsaved.forEach(this::save);
    unsaved.clear();
  }

  private void save(Block block) {
    long firstPage = shape.page(block.number << shape.blockBits());
    for (long left = block.unsavedMasks; left != 0; left &= left - 1) {
      int page = Long.numberOfTrailingZeros(left);
      byte[] key = keys.removed(firstPage + page);
      if (block.mask(page) == shape.allRemoved()) {
        store.delete(key);
      } else {
        store.put(key, new ByteWriter(Long.BYTES).u64(block.mask(page)).finish());
      }
    }
    byte[] key = keys.live().u64(block.number).toBytes();
    if (block.count == 0) {
      store.delete(key);
    } else {
      store.put(key, new ByteWriter().varint(block.count).toBytes());
    }
    block.unsavedMasks = 0;
    block.unsaved = false;
  }

  private void changed(Block block) {
    if (!block.unsaved) {
      block.unsaved = true;
      unsaved.add(block);
    }
  }

  private @Nullable Block blockOf(long place) {
    long number = place >>> shape.blockBits();
    Block block = used[slot(number)];
    if (block == null || block.number != number) {
      if (used.length < Math.min(MAX_SLOTS, 2 * blocks.size())) {
        used = new Block[2 * used.length];
      }
      block = blocks.get(number);
      used[slot(number)] = block;
    }
    return block;
  }

  private int slot(long number) {
    return (int) number & (used.length - 1);
  }

  private int pageInBlock(long place) {
    return (int) shape.page(place & ((1L << shape.blockBits()) - 1));
  }
}
