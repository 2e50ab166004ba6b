package interisland.node;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.store.SmallFile;
import interisland.dns.Name;
import java.io.File;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * A data folder's record of the zones that each path in {@code zones} last held. It says what a
 * path meant once its files have gone. It is not for the state loop.
 */
final class ZoneNotes {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneNotes.class);
  private static final String FILE = "zone-paths.json";

  private record Note(String path, long modified, List<String> apexes) {
    /** A note that is read from a damaged file may lack a field. */
    Note {
      Objects.requireNonNull(path);
      apexes = List.copyOf(apexes);
    }
  }

  private ZoneNotes() {}

  /** Reads those configured paths that have changed, and forgets all others but the settled. */
  static void renew(Path folder, Set<String> configured, Set<String> settled) {
    Map<String, Note> before = notes(folder);
    Map<String, Note> notes = new HashMap<>(before);
    notes.keySet().removeIf(path -> !configured.contains(path) && !settled.contains(path));
    for (String path : configured) {
      long modified = new File(path).lastModified();
      Note old = notes.get(path);
      if (old == null || old.modified() != modified) {
        List<Name> found =
            ZoneEdits.read(Set.of(path), Map.of()).apexes().getOrDefault(path, List.of());
        if (!found.isEmpty()) {
          notes.put(path, new Note(path, modified, found.stream().map(Name::toString).toList()));
        }
      }
    }
    try {
      if (!notes.equals(before)) {
        SmallFile.replace(folder.resolve(FILE), Json.MAPPER.writeValueAsBytes(notes.values()));
      }
    } catch (UncheckedIOException e) {
      LOG.warn("the config's zones could not be noted in {}: {}", folder, e.getMessage());
    }
  }

  /** The zones of each noted path that is no longer configured. A damaged record has none. */
  static Map<String, List<Name>> ofRemoved(Path folder, Set<String> configured) {
    Map<String, List<Name>> removed = new HashMap<>();
    try {
      for (Note note : notes(folder).values()) {
        if (!configured.contains(note.path())) {
          removed.put(note.path(), note.apexes().stream().map(Name::of).toList());
        }
      }
      return removed;
    } catch (Refusal _) {
      return Map.of();
    }
  }

  private static Map<String, Note> notes(Path folder) {
    Map<String, Note> notes = new HashMap<>();
    try {
      for (Note note : Json.MAPPER.readValue(folder.resolve(FILE), Note[].class)) {
        notes.put(note.path(), note);
      }
      return notes;
    } catch (JacksonException _) {
      return Map.of();
    }
  }
}
