package interisland.base.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file that is always written whole. */
public final class SmallFile {
  private SmallFile() {}

  /** Gives a file these contents in one step, which survives a power cut once it returns. */
  public static void replace(Path file, byte[] contents) {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(draft, contents);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Folders.sync(draft);
    Folders.move(draft, file);
    Folders.sync(file.resolveSibling("."));
  }
}
