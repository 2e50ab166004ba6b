package interisland.serve.http;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The part of a body that was read ahead, in a file with no name. One thread owns it. */
final class Spool implements AutoCloseable {
  private @Nullable FileChannel file;
  private long written;
  private long taken;

  long size() {
    return written - taken;
  }

  void add(Path folder, ByteBuffer bytes) {
    try {
      if (file == null && bytes.hasRemaining()) {
        Path path = Files.createDirectories(folder).resolve("upload-" + UUID.randomUUID());
        file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
      }
      while (bytes.hasRemaining()) {
        written += requireNonNull(file).write(bytes, written);
      }
    } catch (IOException e) {
      throw new Refusal(
          Refusal.Reason.UNAVAILABLE, "the disk cannot keep the upload: " + e.getMessage());
    }
  }

  /** Moves some of the oldest bytes into a buffer, and gives their number. It must have some. */
  int take(ByteBuffer into) throws IOException {
    int read = requireNonNull(file).read(into, taken);
    taken += read;
    if (size() == 0) {
      close();
    }
    return read;
  }

  @Override
  public void close() {
    try (FileChannel _ = file) {
      file = null;
      written = 0;
      taken = 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
