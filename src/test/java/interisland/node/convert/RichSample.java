package interisland.node.convert;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A lab that version 0.4.0 stored, by {@code checks/sample-lab}.
 *
 * <pre>ceres - earth - orbiter (a relay) - tharsis (three members, a hub) - luna</pre>
 *
 * <ul>
 *   <li>Earth is the authority. It hides {@code secret.earth.}, follows a primary for {@code
 *       hosts.earth.}, resolves {@code example.}, has a secondary, has loaded {@code filed.earth.}
 *       and has removed {@code gone.earth.}.
 *   <li>{@code moved.earth.} and the hidden {@code vault.earth.} have moved to Luna. The suffix
 *       {@code leaving.earth.} is Luna's too, but its zone is still at Earth.
 *   <li>Tharsis holds {@code earth.} whole and passes it on to Luna. Both hold names of {@code
 *       library.earth.}, and have tickets pending and answered. Tharsis also holds outside names,
 *       and overrides {@code time.example.}.
 *   <li>Ceres was restored, and Earth has adopted it.
 *   <li>Earth's link to the orbiter is down, with changes and requests waiting on both sides.
 * </ul>
 *
 * <p>Each island was then backed up. Afterwards the members of Tharsis got logs of three different
 * lengths, of which the longest ends in an update that was never saved.
 */
public final class RichSample {
  public static final Path ARCHIVE = Path.of("src/test/resources/lab-0.4.0.zip");
  public static final List<String> ISLANDS = List.of("earth", "tharsis", "luna", "ceres");

  private RichSample() {}

  /** Copies a file or a folder of the lab, such as {@code backups/earth}, to a new path. */
  public static Path unpack(String entry, Path to) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE)) {
      Folders.copy(zip.getPath("/" + entry), to);
    }
    return to;
  }

  /** The names that were saved, the tickets that were shown, and the serials at the end. */
  public static JsonNode promised() throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(ARCHIVE)) {
      return Json.MAPPER.readTree(Files.readString(zip.getPath("promised.json")));
    }
  }
}
