package interisland.base.store;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Compression;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Where a value lies among a store's {@link ValueFiles}. Places differ from node to node, so no
 * command may see one.
 *
 * @param file the number of the file
 * @param checksum the CRC-32C of the value's length and bytes, as they are stored
 * @param plainLength the value's own length. If it is not the stored one, the value is compressed
 */
public record FiledValue(long file, long offset, int length, int checksum, int plainLength) {
  /** Smaller values, such as the blocks that a drain writes, are not worth the time to compress. */
  private static final int LARGE_BYTES = 128 << 10;

  /** The lowest zstd level that finds a signature again further on in a value. */
  private static final int LEVEL = 3;

  /** The bytes to store for a value. A large one is compressed, if that saves a quarter. */
  static byte[] stored(byte[] value) {
    byte[] packed = value.length < LARGE_BYTES ? value : Compression.compress(value, LEVEL);
    return packed.length < value.length - value.length / 4 ? packed : value;
  }

  /** The value, given the bytes that lie at this place. */
  public byte[] plain(byte[] stored) {
    return isCompressed() ? Compression.decompress(stored, plainLength) : stored;
  }

  public boolean isCompressed() {
    return plainLength != length;
  }

  public static FiledValue read(ByteReader in) {
    return new FiledValue(
        in.varint(), in.count(Integer.MAX_VALUE), in.count(1 << 30), in.u32(), in.count(1 << 30));
  }

  public ByteWriter write(ByteWriter out) {
    return out.varint(file).varint(offset).varint(length).u32(checksum).varint(plainLength);
  }

  static int checksum(byte[] bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter(Integer.BYTES).u32(length).finish());
    crc.update(bytes, at, length);
    return (int) crc.getValue();
  }

  /** Whether the array holds this value at that place. */
  public boolean isAt(byte[] bytes, int at) {
    return length <= bytes.length - at && checksum(bytes, at, length) == checksum;
  }

  public Path fileIn(Path folder) {
    return ValueFiles.path(folder, file);
  }

  /** Copies the value from its file in the folder, and leaves it to the caller to check it. */
  public void copy(Path folder, byte[] into, int at) throws IOException {
    try (FileChannel in = FileChannel.open(fileIn(folder))) {
      Folders.read(in, offset, ByteBuffer.wrap(into, at, length));
    }
  }

  /** Throws {@link DamagedException} unless the folder has the value as it was written. */
  byte[] load(Path folder, OpenFiles files) {
    byte[] value = new byte[length];
    try {
      files.read(file, offset, ByteBuffer.wrap(value));
    } catch (IOException e) {
      throw DamagedException.ofRead(fileIn(folder), e);
    }
    if (!isAt(value, 0)) {
      throw ValueFiles.damaged(fileIn(folder));
    }
    return plain(value);
  }
}
