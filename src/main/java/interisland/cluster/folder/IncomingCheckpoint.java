package interisland.cluster.folder;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.store.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;

/**
 * A peer's checkpoint while it is being copied into {@link DataFolder#incoming}. Any thread may
 * call.
 */
public record IncomingCheckpoint(DataFolder data, Manifest manifest) {
  /** The disk works while the rest arrives, and leaves the last sync little to do. */
  private static final int SYNC_BYTES = 16 << 20;

  /**
   * Returns the files that need not be fetched, since an earlier attempt left them or the node's
   * own checkpoint has them. It deletes all else that was left.
   */
  public Set<Manifest.File> begin() {
    Set<Manifest.File> held = new HashSet<>();
    Set<Path> kept = new HashSet<>();
    for (Manifest.File file : manifest.files()) {
      if (file.matches(place(file))) {
        held.add(file);
        kept.add(place(file));
      }
    }
    deleteAllBut(kept, data.incoming());
    try {
      Checkpoint own = data.newestCheckpoint();
      manifest.files().stream()
          .filter(file -> !held.contains(file) && own.share(file, data.incoming()))
          .forEach(held::add);
    } catch (UncheckedIOException | MalformedException _) {
      // This node has no checkpoint to share files with.
    }
    held.forEach(file -> data.disk().sync(place(file)));
    return held;
  }

  private static void deleteAllBut(Set<Path> kept, Path folder) {
    for (Path entry : Folders.list(folder)) {
      if (kept.stream().noneMatch(file -> file.startsWith(entry))) {
        Folders.delete(entry);
      } else if (Files.isDirectory(entry)) {
        deleteAllBut(kept, entry);
      }
    }
  }

  public void write(Manifest.File file, long offset, byte[] bytes) {
    Path place = place(file);
    Folders.create(requireNonNull(place.getParent()));
    try (FileChannel out =
        FileChannel.open(place, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        out.write(rest, offset + rest.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if ((offset + bytes.length) / SYNC_BYTES > offset / SYNC_BYTES) {
      data.disk().sync(place);
    }
  }

  /** Makes a file durable once all of it is written, and throws if it is not as it should be. */
  public void finish(Manifest.File file) {
    data.disk().sync(place(file));
    checkpoint().check(file, true);
  }

  /** Call it once each file was held or is finished. */
  public Checkpoint seal() {
    checkpoint().writeManifest(data.disk());
    return checkpoint();
  }

  private Checkpoint checkpoint() {
    return new Checkpoint(data.incoming(), manifest);
  }

  private Path place(Manifest.File file) {
    return data.incoming().resolve(file.path());
  }
}
