package interisland.node.config;

import interisland.base.codec.Json;
import interisland.base.store.SmallFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** A data folder's record of the {@link Setting}s, as each last agreed with the island. */
public final class SettingsFile {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsFile.class);
  private static final String FILE = "settings.json";

  private SettingsFile() {}

  /** Null if the folder has no sound record. */
  public static @Nullable Set<Setting> read(Path folder) {
    try {
      return Set.copyOf(List.of(Json.MAPPER.readValue(folder.resolve(FILE), Setting[].class)));
    } catch (JacksonException _) {
      return null;
    }
  }

  /** Notes the settings that an island has just been formed with. */
  public static void formed(NodeConfig config) {
    save(config.data(), Setting.allOf(config));
  }

  /** A backup may be older than any of the settings, so each that it lacks counts as an edit. */
  public static void restored(NodeConfig config) {
    save(
        config.data(),
        Setting.allOf(config).stream().filter(Setting::mayLag).collect(Collectors.toSet()));
  }

  public static void save(Path folder, Set<Setting> settings) {
    try {
      SmallFile.replace(folder.resolve(FILE), Json.MAPPER.writeValueAsBytes(settings));
    } catch (UncheckedIOException e) {
      LOG.warn("the config's settings could not be noted in {}: {}", folder, e.getMessage());
    }
  }
}
