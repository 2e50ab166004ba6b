package interisland.node.recovery;

import interisland.base.health.Refusal;
import interisland.base.store.Folders;
import interisland.node.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/**
 * Evidence that a gateway's island has never run. {@code init} leaves one beside each config, and
 * it is good for one founding. An empty data folder is no such evidence, since a lost disk looks
 * the same.
 */
public final class NewSiteMark {
  /** After this, a mark is more likely an old copy of the site's folder than a late founding. */
  private static final Duration LIFE = Duration.ofDays(7);

  private NewSiteMark() {}

  public static String fileName(String node) {
    return node + ".new";
  }

  /** The contents of a mark that is made now. */
  public static String text() {
    return Instant.now() + "\n";
  }

  public static boolean exists(NodeConfig config) {
    return Files.exists(file(config));
  }

  /** Refuses unless the node has a good mark, which {@link #useUp} can remove. */
  public static void require(NodeConfig config) {
    Path file = file(config);
    try {
      Instant made = Instant.parse(Files.readString(file, StandardCharsets.ISO_8859_1).strip());
      if (Duration.between(made, Instant.now()).abs().compareTo(LIFE) > 0) {
        throw refusal(file, "is dated " + made + ", and is good for a week");
      }
    } catch (NoSuchFileException _) {
      throw refusal(file, "is not there");
    } catch (IOException | DateTimeParseException _) {
      throw refusal(file, "cannot be read");
    }
    if (!Files.isWritable(file.resolveSibling("."))) {
      throw refusal(file, "cannot be removed");
    }
  }

  /** Call it once the node has any state. A mark that cannot be removed is never accepted. */
  public static void useUp(NodeConfig config) {
    Path folder = file(config).resolveSibling(".");
    try {
      if (Files.isWritable(folder) && Files.deleteIfExists(file(config))) {
        Folders.sync(folder);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Refusal refusal(Path file, String fault) {
    return new Refusal(
        Refusal.Reason.CONFLICT,
        ("nothing shows that this island is new: the mark that `init` leaves, %s, %s."
                + " If other gateways of the island run, start this one with an empty data folder."
                + " If the island has run before, restore a backup, or give --rebuilt. If it never has, give --new")
            .formatted(file, fault));
  }

  private static Path file(NodeConfig config) {
    return config.file().toAbsolutePath().resolveSibling(fileName(config.node()));
  }
}
