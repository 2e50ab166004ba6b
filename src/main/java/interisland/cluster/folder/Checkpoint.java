package interisland.cluster.folder;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.Disk;
import interisland.base.store.Folders;
import interisland.base.store.UnwritableException;
import interisland.cluster.log.Mark;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A folder that holds the replicated state at one position. It never changes once sealed. */
public record Checkpoint(Path folder, Manifest manifest) {
  public static final String STORE = "store";
  private static final String MANIFEST = "manifest";
  private static final String FORMAT_PREFIX = "format-";

  /** The format of a checkpoint that names none. */
  private static final int UNNAMED_FORMAT = 5;

  private static final long LARGE_BYTES = 1 << 20;

  /** Throws if a file fails the checksums that it holds itself. */
  public interface Check {
    void read(Path file, InputStream bytes) throws IOException;
  }

  /** Reads the manifest alone. */
  public static Checkpoint read(Path folder) {
    try {
      return new Checkpoint(folder, Manifest.decode(Files.readAllBytes(folder.resolve(MANIFEST))));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + folder.resolve(MANIFEST), e);
    }
  }

  /**
   * Lists the folder's files in a manifest, reading only those not shared with the previous one.
   * Each is checked in the pass that takes its checksum, so that the manifest vouches for no
   * damage.
   */
  public static Checkpoint seal(
      Disk disk, Path folder, long cluster, Mark mark, @Nullable Checkpoint previous, Check check) {
    Map<String, Manifest.File> before = new HashMap<>();
    if (previous != null) {
      previous.manifest.files().forEach(file -> before.put(file.path(), file));
    }
    List<Manifest.File> files = new ArrayList<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.filter(Files::isRegularFile).sorted().toList()) {
        String path = folder.relativize(file).toString();
        Manifest.File old = before.get(path);
        if (previous != null && old != null && isSameFile(file, previous.folder.resolve(path))) {
          files.add(old);
        } else if (!path.equals(MANIFEST)) {
          disk.sync(file);
          files.add(
              path.startsWith(FORMAT_PREFIX)
                  ? describe(folder, path)
                  : Manifest.File.of(path, file, check));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Checkpoint sealed = new Checkpoint(folder, new Manifest(cluster, mark, files));
    sealed.writeManifest(disk);
    return sealed;
  }

  boolean hasItsManifest() {
    try {
      return read(folder).manifest.equals(manifest);
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }

  /** Says, in a folder that is about to be sealed, whose rules apply to the entries after it. */
  public static void nameFormat(Path folder, int format) {
    try {
      if (format != UNNAMED_FORMAT) {
        Files.writeString(folder.resolve(FORMAT_PREFIX + format), "\n");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only the program of this format may apply the entries that follow. */
  public int format() {
    return formatOf(manifest);
  }

  public static int formatOf(Manifest manifest) {
    return manifest.files().stream()
        .map(Manifest.File::path)
        .filter(path -> path.startsWith(FORMAT_PREFIX))
        .mapToInt(path -> Integer.parseInt(path.substring(FORMAT_PREFIX.length())))
        .max()
        .orElse(UNNAMED_FORMAT);
  }

  public long position() {
    return manifest.position();
  }

  public Path store() {
    return folder.resolve(STORE);
  }

  /** Reads every file, and throws {@link MalformedException} for one that has changed. */
  public Checkpoint verified() {
    manifest.files().forEach(file -> check(file, true));
    return this;
  }

  /** Whether all its files are as they were, and its store's tables pass their own checks. */
  public boolean isSound(Disk disk) {
    try {
      return manifest.files().stream()
          .allMatch(
              file ->
                  file.equals(
                      Manifest.File.of(
                          file.path(), folder.resolve(file.path()), disk::checkStoreFile)));
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException _) {
      return false;
    }
  }

  /** As {@link #verified}, but for the store's tables, whose damage shows row by row. */
  public Checkpoint verifiedApartFromTables() {
    manifest.files().stream()
        .filter(file -> !Disk.isTable(file.path()))
        .forEach(file -> check(file, true));
    return this;
  }

  /** As {@link #verified}, but of a large file with checksums of its own it checks the size. */
  public Checkpoint glanced() {
    for (Manifest.File file : manifest.files()) {
      // The store would take a damaged end of its write-ahead file for a torn one.
      check(
          file, file.size() < LARGE_BYTES || file.path().matches(STORE + "/(.*\\.log|MANIFEST.*)"));
    }
    return this;
  }

  /** Links one of its files into another folder, if it has that very file and it is sound. */
  boolean share(Manifest.File file, Path other) {
    try {
      if (file.size() < LARGE_BYTES || !manifest.files().contains(file)) {
        return false;
      }
      check(file, true);
      Path link = other.resolve(file.path());
      Folders.create(requireNonNull(link.getParent()));
      Files.createLink(link, folder.resolve(file.path()));
      return true;
    } catch (IOException | UncheckedIOException | MalformedException _) {
      return false;
    }
  }

  void check(Manifest.File file, boolean contents) {
    Path path = folder.resolve(file.path());
    try {
      if (!Files.exists(path)
          || Files.size(path) != file.size()
          || (contents && !describe(folder, file.path()).equals(file))) {
        throw new MalformedException(path + " is missing or damaged");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Checks files that were copied into the folder, and makes them a durable checkpoint. */
  public void adopt(Disk disk) {
    verified().manifest.files().forEach(file -> disk.sync(folder.resolve(file.path())));
    writeManifest(disk);
  }

  void writeManifest(Disk disk) {
    try (Stream<Path> all = Files.walk(folder)) {
      disk.sync(Files.write(folder.resolve(MANIFEST), manifest.encode()));
      all.filter(Files::isDirectory).forEach(disk::sync);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isSameFile(Path file, Path other) throws IOException {
    return Files.exists(other) && Files.isSameFile(file, other);
  }

  private static Manifest.File describe(Path folder, String path) {
    return Manifest.File.of(path, folder.resolve(path));
  }
}
