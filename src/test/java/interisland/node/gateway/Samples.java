package interisland.node.gateway;

import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;

/** The archives of what earlier builds stored. {@link FormatFixture} adds one. */
final class Samples {
  static final Path FOLDER = Path.of("src/test/resources");

  /** It has one gateway's data and a backup. The others have a whole lab. */
  static final Path FIRST = FOLDER.resolve("formats.zip");

  private Samples() {}

  static List<Path> all() {
    return Folders.list(FOLDER).stream()
        .filter(file -> file.getFileName().toString().matches("formats.*\\.zip"))
        .toList();
  }

  static List<Path> labs() {
    return all().stream().filter(file -> !file.equals(FIRST)).toList();
  }

  static void unpack(Path sample, Path folder) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(sample)) {
      Folders.copy(zip.getPath("/"), folder);
    }
  }
}
