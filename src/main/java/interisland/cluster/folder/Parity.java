package interisland.cluster.folder;

import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * A small record from which a damaged stretch of a file can be made again. The file's blocks are
 * dealt into columns in turn. The record has the XOR of each column, which gives back any one of
 * its blocks, and then each block's CRC-32C, which says which.
 */
final class Parity {
  static final int BLOCK_BYTES = 4096;
  static final int COLUMNS = 16;

  private final long size;
  private final int blocks;
  private final int checksumsAt;

  /** For a file of this size. */
  Parity(long size) {
    this.size = size;
    blocks = Math.toIntExact(Math.ceilDiv(size, BLOCK_BYTES));
    checksumsAt = Math.min(blocks, COLUMNS) * BLOCK_BYTES;
  }

  int recordBytes() {
    return checksumsAt + blocks * Integer.BYTES;
  }

  /** Makes the record, and throws unless the file has this checksum. */
  byte[] record(Path file, int checksum) {
    ByteBuffer record = ByteBuffer.allocate(recordBytes());
    CRC32C whole = new CRC32C();
    try (FileChannel in = FileChannel.open(file)) {
      for (int index = 0; index < blocks; index++) {
        byte[] block = read(in, index);
        whole.update(block);
        fold(record.array(), index, block);
        record.putInt(checksumAt(index), checksum(block));
      }
      if ((int) whole.getValue() != checksum) {
        throw new IOException(file + " is damaged");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    return record.array();
  }

  /**
   * Writes the damaged blocks again, in place and unsynced, so that it needs no room. It changes
   * nothing unless all of them come out with their checksums.
   */
  void mend(Path file, byte[] record) {
    if (record.length != recordBytes()) {
      return;
    }
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      rebuilt(channel, record.clone())
          .forEach((index, block) -> Folders.write(channel, start(index), block));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  private Map<Integer, byte[]> rebuilt(FileChannel in, byte[] record) {
    ByteBuffer checksums = ByteBuffer.wrap(record);
    Map<Integer, Integer> damagedByColumn = new HashMap<>();
    for (int index = 0; index < blocks; index++) {
      byte[] block = read(in, index);
      if (block.length == length(index) && checksum(block) == checksums.getInt(checksumAt(index))) {
        fold(record, index, block);
      } else if (damagedByColumn.put(index % COLUMNS, index) != null) {
        return Map.of();
      }
    }
    Map<Integer, byte[]> rebuilt = new HashMap<>();
    for (int index : damagedByColumn.values()) {
      byte[] block = Arrays.copyOfRange(record, columnAt(index), columnAt(index) + length(index));
      if (checksum(block) != checksums.getInt(checksumAt(index))) {
        return Map.of();
      }
      rebuilt.put(index, block);
    }
    return rebuilt;
  }

  /** A block that is cut short or cannot be read comes out empty. */
  private byte[] read(FileChannel in, int index) {
    ByteBuffer block = ByteBuffer.allocate(length(index));
    try {
      while (block.hasRemaining()) {
        if (in.read(block, start(index) + block.position()) < 0) {
          return new byte[0];
        }
      }
    } catch (IOException _) {
      return new byte[0];
    }
    return block.array();
  }

  private static void fold(byte[] record, int index, byte[] block) {
    int at = columnAt(index);
    for (int i = 0; i < block.length; i++) {
      record[at + i] ^= block[i];
    }
  }

  private static int checksum(byte[] block) {
    CRC32C crc = new CRC32C();
    crc.update(block);
    return (int) crc.getValue();
  }

  private static int columnAt(int index) {
    return index % COLUMNS * BLOCK_BYTES;
  }

  private int checksumAt(int index) {
    return checksumsAt + index * Integer.BYTES;
  }

  private static long start(int index) {
    return (long) index * BLOCK_BYTES;
  }

  private int length(int index) {
    return (int) Math.min(BLOCK_BYTES, size - start(index));
  }
}
