package interisland.node.config;

import interisland.origin.zones.OwnZones;
import java.nio.file.Path;
import java.util.List;

/**
 * Where an island's zones come from at founding.
 *
 * @param path a zone file, or a folder of {@code *.zone} files
 * @param staleAfterMs the staleness bound of those zones
 */
public record ZoneSource(Path path, long staleAfterMs) {
  public static final long DEFAULT_STALE_AFTER_MS = OwnZones.USUAL_STALE_AFTER_MS;

  /** What its {@link Setting} is called. */
  public String subject() {
    return path.toAbsolutePath().normalize().toString();
  }

  /** Reads the keys {@code zones} and {@code stale_after_s}. */
  static List<ZoneSource> readAll(Section section) {
    long usual = staleAfter(section, DEFAULT_STALE_AFTER_MS);
    return section.list(
        "zones",
        item ->
            item.isTable()
                ? item.table(own -> new ZoneSource(own.key("path").path(), staleAfter(own, usual)))
                : new ZoneSource(item.path(), usual));
  }

  static long staleAfter(Section section, long otherwise) {
    return section.optional("stale_after_s").map(Section.Value::millis).orElse(otherwise);
  }
}
