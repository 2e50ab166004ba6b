package interisland.zone.file;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import interisland.base.store.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Writes a new base into a zone file that has been loaded. Copies of the file keep the old base, so
 * each shows which loads it has missed.
 */
public final class BaseComments {
  private final Path file;
  private final Map<String, Object> asFound;

  private BaseComments(Path file) throws IOException {
    this.file = file;
    asFound = state(file);
  }

  /** Notes the state of a file, or of the one that it links to. Call it before reading the file. */
  public static BaseComments of(Path file) throws IOException {
    return new BaseComments(Files.isRegularFile(file) ? file.toRealPath() : file);
  }

  private static Map<String, Object> state(Path file) throws IOException {
    return Files.readAttributes(file, "size,lastModifiedTime,fileKey");
  }

  /**
   * Whether the file itself has the comment, and may be written. Root leaves a read-only file alone
   * too.
   */
  public boolean canMove() throws IOException {
    return Files.isRegularFile(file)
        && Files.isWritable(file)
        && Files.getPosixFilePermissions(file).contains(PosixFilePermission.OWNER_WRITE)
        && Files.isWritable(folder())
        && !isMounted()
        && !find(1).isEmpty();
  }

  /** A file that is mounted by itself, as into a container, cannot be replaced. */
  private boolean isMounted() {
    try {
      String mounts = new String(Files.readAllBytes(Path.of("/proc/self/mounts")), UTF_8);
      return mounts.contains(" " + file.toString().replace(" ", "\\040") + " ");
    } catch (IOException _) {
      return false; // a chroot may have no table of mounts
    }
  }

  /** Replaces the file in one step. Every other byte stays, and so does its mode. */
  public void moveTo(Base base) throws IOException {
    Path draft = Files.createTempFile(folder(), ".interisland.", ".part");
    try {
      Files.copy(file, draft, COPY_ATTRIBUTES, REPLACE_EXISTING);
      try (FileChannel in = FileChannel.open(file);
          OutputStream out = Files.newOutputStream(draft)) {
        long from = 0;
        for (Entries.Span old : find(Integer.MAX_VALUE)) {
          copy(in, from, old.start(), out);
          out.write(base.toString().getBytes(US_ASCII));
          from = old.end();
        }
        copy(in, from, in.size(), out);
      }
      Folders.sync(draft);
      if (!state(file).equals(asFound)) {
        throw new IOException("it has changed meanwhile");
      }
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static void copy(FileChannel in, long from, long to, OutputStream out)
      throws IOException {
    for (long at = from; at < Math.min(to, in.size()); ) {
      at += in.transferTo(at, to - at, Channels.newChannel(out));
    }
  }

  /** Where the comments have their bases. It stops reading once it has found this many. */
  private List<Entries.Span> find(int enough) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      Entries entries = new Entries(in);
      List<Entries.Span> spans = new ArrayList<>();
      entries.onBase(spans::add);
      while (spans.size() < enough && entries.next()) {
        // The comments are noted on the way.
      }
      return spans;
    }
  }

  private Path folder() {
    return requireNonNull(file.getParent());
  }
}
