package interisland.base.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Checks one of RocksDB's files of large values, for which its Java interface has no call. The file
 * is a header, records and a footer; see {@code db/blob/blob_log_format.h} in RocksDB.
 */
final class BlobFile {
  /** Magic number, version 1, the default column family and no expiry. It has no checksum. */
  private static final ByteBuffer HEADER =
      ByteBuffer.allocate(30)
          .order(LITTLE_ENDIAN)
          .putInt(2395959)
          .putInt(1)
          .putInt(0)
          .put((byte) 0)
          .put(RocksSettings.BLOB_COMPRESSION.getValue())
          .clear();

  /** The sizes of key and value, an expiry, a checksum of those, and one of key and value. */
  private static final int RECORD_HEADER_BYTES = 32;

  /** The footer ends with a checksum of the rest. */
  private static final int FOOTER_BYTES = 32;

  private BlobFile() {}

  static void check(Path file) {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file), 64 << 10)) {
      if (!isSound(in, Files.size(file))) {
        throw new DamagedException(file + " is damaged", new IOException("it fails its checksums"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isSound(InputStream in, long size) throws IOException {
    long left = size - HEADER.limit() - FOOTER_BYTES;
    if (!read(in, HEADER.limit()).equals(HEADER)) {
      return false;
    }
    while (left > 0) {
      ByteBuffer header = read(in, RECORD_HEADER_BYTES);
      long bytes = header.getLong(0) + header.getLong(Long.BYTES);
      left -= RECORD_HEADER_BYTES + bytes;
      if (checksum(header.slice(0, 24)) != header.getInt(24)
          || left < 0
          || checksum(read(in, Math.toIntExact(bytes))) != header.getInt(28)) {
        return false;
      }
    }
    ByteBuffer footer = read(in, FOOTER_BYTES);
    return left == 0 && checksum(footer.slice(0, 28)) == footer.getInt(28);
  }

  private static ByteBuffer read(InputStream in, int bytes) throws IOException {
    return ByteBuffer.wrap(in.readNBytes(bytes)).order(LITTLE_ENDIAN);
  }

  /** CRC-32C, masked as RocksDB stores it. */
  static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8;
  }
}
