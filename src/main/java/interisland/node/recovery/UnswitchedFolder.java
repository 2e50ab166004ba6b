package interisland.node.recovery;

import interisland.base.codec.Json;
import interisland.base.store.Folders;
import interisland.dns.Name;
import interisland.node.config.NodeConfig;
import interisland.node.convert.Launcher;
import interisland.node.gateway.Restoration.Salvaged;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Reads a stopped gateway's data folder of version 0.4. The last 0.4 applies the log in a preview
 * of a salvage, which leaves a checkpoint in scratch. That is then converted as an old backup is.
 */
final class UnswitchedFolder {
  private UnswitchedFolder() {}

  /** The folder must not be locked. Its epoch is given as 0, since the preview does not show it. */
  static Salvaged replay(NodeConfig config) throws IOException {
    JsonNode preview =
        Json.MAPPER.readTree(
            Launcher.LAST_0_6.output("salvage", config.file().toString(), "--json"));
    Path scratch = config.data().resolve("scratch");
    Path checkpoint =
        Folders.list(scratch).stream()
            .filter(each -> String.valueOf(each.getFileName()).startsWith("salvage-"))
            .findFirst()
            .orElse(null);
    if (checkpoint == null || !preview.has("held_serials")) {
      throw new IOException("`interisland salvage " + config.file() + "` says why");
    }
    long position = preview.path("position").asLong();
    long time = Instant.parse(preview.path("holds_until").asString()).toEpochMilli();
    Path archive = scratch.resolve("salvaged.backup");
    Path converted = scratch.resolve("converted");
    try (OutputStream out = Files.newOutputStream(archive)) {
      BackupFile.write(
          BackupFile.label(config.party().name(), 0, position, time, checkpoint).beforeSwitch(),
          checkpoint,
          out);
      BackupFile.open(archive, converted);
    } finally {
      Folders.delete(archive);
    }
    return new Salvaged(
        converted,
        0,
        position,
        time,
        serials(preview.path("held_serials")),
        preview.path("skipped").valueStream().map(JsonNode::asLong).toList(),
        preview.path("log_damaged").asBoolean(),
        List.of(),
        null,
        null);
  }

  private static Map<Name, Integer> serials(JsonNode byZone) {
    Map<Name, Integer> serials = new TreeMap<>();
    byZone.forEachEntry((zone, serial) -> serials.put(Name.of(zone), (int) serial.asLong()));
    return serials;
  }
}
