package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The layout of a file of zones. After a magic number and a version come frames, each a length, a
 * CRC-32C of the frame's number and bytes, and the bytes.
 */
final class ZoneFrames {
  private static final int MAGIC = 0x49495a4e; // "IIZN"

  /** A main file may name deltas from version 2 on, and ranges from version 3 on. */
  static final int VERSION = 3;

  static final int FRAME_HEADER_BYTES = 8;
  private static final int FILE_HEADER_BYTES = 8;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Where a frame starts in its file, and its number. */
  record Place(long offset, int frame) {}

  private ZoneFrames() {}

  private static int checksum(int frame, ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(new ByteWriter().u32(frame).toBytes());
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  /** Throws {@link MalformedException} unless every frame of the file is sound. */
  static void check(Path file, InputStream bytes) throws IOException {
    try {
      Reader frames = new Reader(bytes, file);
      while (frames.stream.available() > 0) {
        var _ = frames.fill();
      }
    } catch (EOFException e) {
      throw new MalformedException(file + " ends early", e);
    }
  }

  static final class Writer implements AutoCloseable {
    private final FileChannel channel;
    private final Consumer<byte[]> contents;
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES).asByteBuffer();
    private MemorySegment scratch = MemorySegment.NULL;
    private int frame;
    private long offset = FILE_HEADER_BYTES;

    /** {@code contents} hears the checksum of each frame, with its length. */
    Writer(FileChannel channel, int version, Consumer<byte[]> contents) {
      this.contents = contents;
      this.channel = channel;
      buffer.putInt(MAGIC).putInt(version);
    }

    /** That of the next frame. */
    Place place() {
      return new Place(offset, frame);
    }

    MemorySegment scratch(int bytes) {
      if (scratch.byteSize() < bytes) {
        scratch = arena.allocate((long) bytes + Math.min(bytes, ShardImage.HEAVY_BYTES));
      }
      return scratch;
    }

    void write(byte[] bytes) throws IOException {
      write(ByteBuffer.wrap(bytes));
    }

    void write(ByteBuffer bytes) throws IOException {
      int checksum = checksum(frame++, bytes);
      contents.accept(new ByteWriter().u32(checksum).u32(bytes.remaining()).toBytes());
      offset += FRAME_HEADER_BYTES + bytes.remaining();
      if (buffer.remaining() < FRAME_HEADER_BYTES) {
        flush();
      }
      buffer.putInt(bytes.remaining()).putInt(checksum);
      if (bytes.remaining() <= buffer.remaining()) {
        buffer.put(bytes);
      } else {
        flush();
        writeFully(bytes);
      }
    }

    void sync() throws IOException {
      flush();
      channel.force(true);
    }

    @Override
    public void close() {
      arena.close();
    }

    private void flush() throws IOException {
      writeFully(buffer.flip());
      buffer.clear();
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    }
  }

  static final class Reader {
    final DataInputStream stream;
    byte[] buffer = {};
    final Path file;
    private final long fileBytes;
    private int frame;

    Reader(InputStream in, Path file) throws IOException {
      this.stream = new DataInputStream(new BufferedInputStream(in));
      this.file = file;
      this.fileBytes = Files.size(file);
      if (stream.readInt() != MAGIC
          || Integer.compareUnsigned(stream.readInt() - 1, VERSION) >= 0) {
        throw new MalformedException(file + " is not a zones file of a version up to " + VERSION);
      }
    }

    /** Only before the first frame is read. */
    void skipTo(Place place) throws IOException {
      stream.skipNBytes(place.offset() - FILE_HEADER_BYTES);
      frame = place.frame();
    }

    ByteReader next() throws IOException {
      return new ByteReader(nextBytes());
    }

    byte[] nextBytes() throws IOException {
      int length = fill();
      return Arrays.copyOf(buffer, length);
    }

    /** Reads a frame into the buffer, and returns its length. */
    int fill() throws IOException {
      int length = stream.readInt();
      int expected = stream.readInt();
      if (length >= 0 && length <= fileBytes) {
        buffer =
            length > buffer.length ? new byte[length + Math.min(length, BUFFER_BYTES)] : buffer;
        stream.readFully(buffer, 0, length);
        if (checksum(frame, ByteBuffer.wrap(buffer, 0, length)) == expected) {
          frame++;
          return length;
        }
      }
      throw new MalformedException(file + " is damaged at frame " + frame);
    }
  }
}
