package interisland.serve.dnstap;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import interisland.base.codec.ByteWriter;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The Frame Streams that carry dnstap. It opens its file or socket again after any failure. */
final class FrameStream implements Closeable {
  private static final int ACCEPT = 1;
  private static final int START = 2;
  private static final int READY = 4;
  private static final int CONTENT_TYPE = 1;
  private static final int MAX_CONTROL_BYTES = 512;
  private static final byte[] DNSTAP = "protobuf:dnstap.Dnstap".getBytes(US_ASCII);

  private final Dnstap setting;
  private @Nullable ByteChannel channel;

  FrameStream(Dnstap setting) {
    this.setting = setting;
  }

  /** Writes whole frames. It may block for as long as the reader does. */
  void write(ByteBuffer frames) throws IOException {
    try {
      if (open() instanceof FileChannel file
          && file.position() + frames.remaining() > setting.maxBytes()) {
        close();
        Files.move(setting.path(), Path.of(setting.path() + ".1"), StandardCopyOption.ATOMIC_MOVE);
      }
      write(open(), frames);
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  private ByteChannel open() throws IOException {
    if (channel == null && setting.socket()) {
      SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(setting.path()));
      channel = socket;
      greet(socket);
    } else if (channel == null) {
      FileChannel file =
          FileChannel.open(
              setting.path(),
              Set.of(CREATE, READ, WRITE),
              PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")));
      channel = file;
      resume(file);
    }
    return channel;
  }

  private static void greet(SocketChannel socket) throws IOException {
    write(socket, ByteBuffer.wrap(control(READY)));
    var in = new DataInputStream(Channels.newInputStream(socket));
    int length = in.readInt() == 0 ? in.readInt() : 0;
    if (length < Integer.BYTES || length > MAX_CONTROL_BYTES || in.readInt() != ACCEPT) {
      throw new ProtocolException("it is no collector of dnstap");
    }
    in.skipNBytes(length - Integer.BYTES);
    write(socket, ByteBuffer.wrap(control(START)));
  }

  /**
   * Goes on after the last whole entry. No frame ends the stream, so it can be read at any time.
   */
  private static void resume(FileChannel file) throws IOException {
    byte[] start = control(START);
    var in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file)));
    byte[] found = in.readNBytes(start.length);
    if (!Arrays.equals(found, 0, found.length, start, 0, found.length)) {
      throw new IOException("it holds something else, and is left alone");
    }
    long size = file.size();
    long end = start.length;
    while (end + Integer.BYTES <= size) {
      int length = in.readInt();
      if (length <= 0 || end + Integer.BYTES + length > size) {
        break;
      }
      in.skipNBytes(length);
      end += Integer.BYTES + length;
    }
    write(file.truncate(end).position(0), ByteBuffer.wrap(start));
    file.position(end);
  }

  private static byte[] control(int type) {
    return new ByteWriter()
        .u32(0)
        .u32(3 * Integer.BYTES + DNSTAP.length)
        .u32(type)
        .u32(CONTENT_TYPE)
        .u32(DNSTAP.length)
        .raw(DNSTAP)
        .toBytes();
  }

  private static void write(ByteChannel to, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      to.write(bytes);
    }
  }

  @Override
  public void close() throws IOException {
    try (ByteChannel _ = channel) {
      channel = null;
    }
  }
}
