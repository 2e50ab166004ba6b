package interisland.base.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import interisland.base.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the sound batches of a damaged write-ahead file. RocksDB's own reader fails on the batch
 * after a damaged one that spans two blocks. See {@code db/log_format.h} in RocksDB.
 */
final class WriteAheadFile {
  /** Where reading goes on after damage. */
  enum Resume {
    NEXT_RECORD,
    NEXT_BLOCK
  }

  private static final int BLOCK_BYTES = 32 << 10;
  private static final int SECTOR_BYTES = 4096;

  /** A checksum, a length and a kind. */
  private static final int HEADER_BYTES = 7;

  private static final int WHOLE = 1;
  private static final int FIRST = 2;
  private static final int LAST = 4;

  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadFile.class);

  private final Consumer<WrittenBatch> batches;
  private final Supplier<Resume> gap;
  private @Nullable ByteWriter batch;

  private WriteAheadFile(Consumer<WrittenBatch> batches, Supplier<Resume> gap) {
    this.batches = batches;
    this.gap = gap;
  }

  /** Gives the batches in order, and tells of each place where some may be lost. */
  static void read(Path file, Consumer<WrittenBatch> batches, Supplier<Resume> gap) {
    WriteAheadFile reader = new WriteAheadFile(batches, gap);
    try (FileChannel in = FileChannel.open(file)) {
      for (long start = 0; start < in.size(); start += BLOCK_BYTES) {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(LITTLE_ENDIAN);
        for (int at = 0; at < BLOCK_BYTES; at += SECTOR_BYTES) {
          try {
            in.read(block.slice(at, SECTOR_BYTES), start + at);
          } catch (IOException e) {
            LOG.warn("{} cannot be read at {}: {}", file, start + at, e.getMessage());
          }
        }
        reader.take(block.limit((int) Math.min(BLOCK_BYTES, in.size() - start)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A damaged length costs the rest of its block, since no checksum holds after it. */
  private void take(ByteBuffer block) {
    while (block.remaining() >= HEADER_BYTES) {
      int checksum = block.getInt();
      int length = Short.toUnsignedInt(block.getShort());
      if (length >= block.remaining()
          || BlobFile.checksum(block.slice(block.position(), 1 + length)) != checksum) {
        batch = null;
        if (gap.get() == Resume.NEXT_BLOCK) {
          return;
        }
        block.position(Math.min(block.limit(), block.position() + 1 + length));
        continue;
      }
      int kind = block.get();
      byte[] piece = new byte[length];
      block.get(piece);
      if (kind == WHOLE || kind == FIRST) {
        batch = new ByteWriter();
      }
      if (batch != null) {
        batch.raw(piece);
        if (kind == WHOLE || kind == LAST) {
          batches.accept(new WrittenBatch(batch.toBytes()));
          batch = null;
        }
      }
    }
  }
}
