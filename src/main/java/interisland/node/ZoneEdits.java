package interisland.node;

import interisland.base.health.Refusal;
import interisland.dns.Name;
import interisland.node.config.Setting;
import interisland.node.config.ZoneSource;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.file.ZoneFiles;
import java.io.File;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares edited items of a config's {@code zones} with the island's own zones.
 *
 * @param apexes for each path that was read, the zones that its files hold
 * @param unreadable the paths of which some file could not be read
 */
record ZoneEdits(Map<String, List<Name>> apexes, Set<String> unreadable) {
  /**
   * Reads the start of each file, so it is not for the state loop.
   *
   * @param noted what some paths held before, which counts if they hold nothing now
   */
  static ZoneEdits read(Collection<String> paths, Map<String, List<Name>> noted) {
    ZoneEdits edits = new ZoneEdits(new HashMap<>(), new HashSet<>());
    for (String path : paths) {
      List<Name> found = new ArrayList<>();
      edits.apexes.put(path, found);
      try {
        ZoneFiles.list(Path.of(path)).forEach(file -> found.add(ZoneFiles.apexOf(file)));
      } catch (Refusal | InvalidPathException _) {
        edits.unreadable.add(path);
      }
      if (found.isEmpty() && found.addAll(noted.getOrDefault(path, List.of()))) {
        edits.unreadable.remove(path);
      }
    }
    return edits;
  }

  /** The settled items, with each path that has only moved with its site in its new place. */
  static Set<Setting> followMoves(Set<Setting> settled, Set<Setting> configured) {
    Path from = siteOf(settled);
    Path to = siteOf(configured);
    return settled.stream()
        .map(
            old ->
                old.key().equals(Setting.ZONES) && !configured.contains(old)
                    ? configured.stream()
                        .filter(now -> hasMoved(old, from, now, to))
                        .findFirst()
                        .orElse(old)
                    : old)
        .collect(Collectors.toSet());
  }

  private static @Nullable Path siteOf(Set<Setting> settings) {
    return settings.stream()
        .filter(each -> each.key().equals(Setting.SITE))
        .findAny()
        .map(ZoneEdits::pathOf)
        .orElse(null);
  }

  /** Null for what a damaged record has in place of an absolute path. */
  private static @Nullable Path pathOf(Setting setting) {
    try {
      Path path = Path.of(setting.subject());
      return path.isAbsolute() ? path : null;
    } catch (InvalidPathException _) {
      return null;
    }
  }

  private static boolean hasMoved(
      Setting old, @Nullable Path from, Setting now, @Nullable Path to) {
    if (!now.key().equals(old.key()) || !now.digest().equals(old.digest())) {
      return false;
    }
    Path was = pathOf(old);
    // A record of 0.5 or earlier does not say where the site was.
    return (from == null || to == null || was == null)
        ? (new File(now.subject()).getName().equals(new File(old.subject()).getName())
            && !new File(old.subject()).exists())
        : to.resolve(from.relativize(was)).normalize().equals(pathOf(now));
  }

  /**
   * The paths, of those read, of which the island has not taken on what the config now says.
   *
   * @param before the paths that were in the config before the edits
   */
  Set<String> differing(List<ZoneSource> sources, Set<String> before, String island, Zones zones) {
    Set<String> differing = new HashSet<>();
    Set<String> removed = new HashSet<>(apexes.keySet());
    sources.forEach(source -> removed.remove(source.subject()));
    Set<Name> namedBefore = new HashSet<>();
    removed.forEach(path -> namedBefore.addAll(apexes.getOrDefault(path, List.of())));
    Set<Name> named = new HashSet<>();
    for (ZoneSource source : sources) {
      String path = source.subject();
      // If only its bound or its place is new, a zone that an order has removed need not come back.
      boolean isNew = !before.contains(path);
      if (unreadable.contains(path)) {
        differing.add(path);
      }
      for (Name apex : apexes.getOrDefault(path, List.of())) {
        named.add(apex);
        Zone zone = own(apex, island, zones);
        if (zone == null
            ? (isNew && !namedBefore.contains(apex))
            : zone.info().staleAfterMs() != source.staleAfterMs()) {
          differing.add(path);
        }
      }
    }
    for (String path : removed) {
      if (apexes.getOrDefault(path, List.of()).stream()
          .anyMatch(apex -> !named.contains(apex) && own(apex, island, zones) != null)) {
        differing.add(path);
      }
    }
    return differing;
  }

  private static @Nullable Zone own(Name apex, String island, Zones zones) {
    Zone zone = zones.get(apex);
    return zone != null && zone.info().origin().equals(island) ? zone : null;
  }
}
