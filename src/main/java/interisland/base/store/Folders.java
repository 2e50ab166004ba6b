package interisland.base.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Whole-folder operations. Failures are {@link UncheckedIOException}s. */
public final class Folders {
  private Folders() {}

  /** The folder's entries in order of name; none if it does not exist. */
  public static List<Path> list(Path folder) {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Path create(Path folder) {
    try {
      return Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes a file, or a folder with all in it, if it exists. It follows no link. */
  public static void delete(Path path) {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      list(path).forEach(Folders::delete);
    }
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes a file's contents, or a folder's list of entries, survive a power cut. */
  public static void sync(Path path) {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Opens or creates a file whose writes are durable when they return. */
  static FileChannel openSynced(Path file) {
    try {
      return FileChannel.open(
          file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes all of the bytes at this place in the file. */
  public static void write(FileChannel file, long position, byte[] bytes) {
    try {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest, position + rest.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fills the buffer from this place in the file. */
  public static void read(FileChannel file, long position, ByteBuffer into) throws IOException {
    for (long start = position - into.position(); into.hasRemaining(); ) {
      if (file.read(into, start + into.position()) < 0) {
        throw new EOFException();
      }
    }
  }

  /** Reads a stream to its end, in large steps. */
  public static void drain(InputStream in) throws IOException {
    byte[] buffer = new byte[Math.clamp(in.available(), 1, 256 << 10)];
    while (in.read(buffer) >= 0) {
      // The stream's owner may be summing the bytes.
    }
  }

  /** Renames in one step. */
  public static void move(Path from, Path to) {
    try {
      Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies a file, or a folder with all in it, to a path that does not exist. */
  public static void copy(Path from, Path to) {
    if (Files.isDirectory(from)) {
      create(to);
      list(from).forEach(entry -> copy(entry, to.resolve(entry.getFileName().toString())));
      return;
    }
    try {
      Files.copy(from, to);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
