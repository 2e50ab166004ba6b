package interisland.cluster.folder;

import interisland.base.codec.MalformedException;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** Checks a checkpoint's files against its manifest as they pass, so that they need no disk. */
public final class StreamedCheckpoint {
  private static final String MANIFEST = "manifest";

  private final Map<String, CRC32C> checksums = new HashMap<>();
  private final ByteArrayOutputStream manifest = new ByteArrayOutputStream();

  /** Where to write one of its files, which is named by its path in the checkpoint. */
  public OutputStream open(String path) {
    return path.equals(MANIFEST)
        ? manifest
        : new CheckedOutputStream(
            OutputStream.nullOutputStream(), checksums.computeIfAbsent(path, _ -> new CRC32C()));
  }

  /** Throws {@link MalformedException} unless every file came as it was first written. */
  public void verify() {
    for (Manifest.File file : Manifest.decode(manifest.toByteArray()).files()) {
      CRC32C found = checksums.get(file.path());
      if (found == null || (int) found.getValue() != file.checksum()) {
        throw new MalformedException(file.path() + " was missing or damaged on the gateway");
      }
    }
  }
}
