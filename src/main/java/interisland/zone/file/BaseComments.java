package interisland.zone.file;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import interisland.base.store.Folders;
import interisland.dns.Name;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The comments of one file that say which loads it has seen, and the means to rewrite them. */
final class BaseComments {
  private final Path file;
  private final Map<String, Object> asFound;
  private final List<Entries.Span> bases = new ArrayList<>();
  private final List<Entries.Span> loads = new ArrayList<>();
  private final List<Path> includes = new ArrayList<>();

  /** Reads a regular file, or the one that it links to. Call it before the zone is read. */
  BaseComments(Path named) throws IOException {
    file = named.toRealPath();
    asFound = state(file);
    try (InputStream in = Files.newInputStream(file)) {
      Entries entries = new Entries(in);
      entries.onBase(bases::add);
      entries.onLoad(loads::add);
      while (entries.next()) {
        if (entries.words().getFirst().equalsIgnoreCase("$INCLUDE")) {
          includes.add(ZoneReader.included(entries.words(), named));
        }
      }
    }
  }

  Path file() {
    return file;
  }

  List<Path> includes() {
    return includes;
  }

  boolean hasBase() {
    return !bases.isEmpty();
  }

  /** The words after the {@link LoadedFiles#MARK} of this zone, or none. Zones may share a file. */
  List<String> lastLoad(Name apex) {
    return loadsOf(apex).findFirst().map(BaseComments::words).orElse(List.of());
  }

  private Stream<Entries.Span> loadsOf(Name apex) {
    return loads.stream().filter(load -> words(load).getFirst().equalsIgnoreCase(apex.toString()));
  }

  private static List<String> words(Entries.Span span) {
    return List.of(span.text().split("\\s+"));
  }

  private static Map<String, Object> state(Path file) throws IOException {
    return Files.readAttributes(file, "size,lastModifiedTime,fileKey");
  }

  /** Root leaves a read-only file alone too. */
  boolean isWritable() throws IOException {
    return Files.isWritable(file)
        && Files.getPosixFilePermissions(file).contains(PosixFilePermission.OWNER_WRITE)
        && Files.isWritable(folder())
        && !isMounted();
  }

  /** Adds the file's bytes, as they were found, to a digest. */
  void addTo(MessageDigest digest) throws IOException {
    try (InputStream in = new DigestInputStream(Files.newInputStream(file), digest)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    requireAsFound();
  }

  private void requireAsFound() throws IOException {
    if (!state(file).equals(asFound)) {
      throw new IOException(file + " has changed meanwhile");
    }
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

  /**
   * Replaces the file in one step. Every other byte stays, and so does its mode.
   *
   * @param load what is to follow the {@link LoadedFiles#MARK}, if the file needs one
   */
  void moveTo(Name apex, Base base, @Nullable String load) throws IOException {
    SortedMap<Entries.Span, String> edits = new TreeMap<>(comparingLong(Entries.Span::start));
    bases.forEach(old -> edits.put(old, base.toString()));
    if (load != null) {
      loadsOf(apex).forEach(old -> edits.put(old, load));
    }
    Path draft = Files.createTempFile(folder(), ".interisland.", ".part");
    try {
      Files.copy(file, draft, COPY_ATTRIBUTES, REPLACE_EXISTING);
      try (FileChannel in = FileChannel.open(file);
          OutputStream out = Files.newOutputStream(draft)) {
        long from = 0;
        for (var edit : edits.entrySet()) {
          copy(in, from, edit.getKey().start(), out);
          out.write(edit.getValue().getBytes(US_ASCII));
          from = edit.getKey().end();
        }
        copy(in, from, in.size(), out);
        if (load != null && lastLoad(apex).isEmpty()) {
          out.write(("\n" + LoadedFiles.MARK + load + "\n").getBytes(US_ASCII));
        }
      }
      Folders.sync(draft);
      requireAsFound();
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

  private Path folder() {
    return requireNonNull(file.getParent());
  }
}
