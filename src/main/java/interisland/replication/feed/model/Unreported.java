package interisland.replication.feed.model;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands, among a zone's holders, for the islands that a hub may have given the zone to and not yet
 * reported. Its {@link #key} takes the place of an island's name until the hub names them.
 *
 * @param beat the origin's last heartbeat, in that epoch, before the zone left its list
 * @param dismissed the islands that it no longer stands for
 */
public record Unreported(String hub, String origin, long epoch, long beat, List<String> dismissed) {
  private static final Pattern KEY =
      Pattern.compile("([^ ]+) ([^ ]+) ([0-9]{1,18}) ([0-9]{1,18})(?: (.+))?");

  /** Null if the key is an island's name. */
  public static @Nullable Unreported of(String key) {
    Matcher parts = KEY.matcher(key);
    return parts.matches()
        ? new Unreported(
            parts.group(1),
            parts.group(2),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)),
            parts.group(5) == null ? List.of() : List.of(parts.group(5).split(" ", -1)))
        : null;
  }

  /** The island that can say whether anything must be kept for a key. */
  public static String answerer(String key) {
    Unreported unreported = of(key);
    return unreported == null ? key : unreported.hub;
  }

  /** All the islands that these keys may stand for. */
  public static Set<String> islands(Collection<String> keys, FeedTopology topology) {
    Set<String> islands = new HashSet<>();
    for (String key : keys) {
      Unreported each = of(key);
      if (each == null) {
        islands.add(key);
      } else if (topology.isIsland(each.origin)) {
        topology.behind(each.origin, each.hub).stream()
            .filter(island -> !each.dismissed.contains(island))
            .forEach(islands::add);
      }
    }
    return islands;
  }

  /** What is left of a key once these islands are dismissed: one key, or none. */
  public static List<String> without(String key, List<String> islands) {
    Unreported old = of(key);
    if (islands.contains(answerer(key))) {
      return List.of();
    }
    return List.of(
        old == null
            ? key
            : new Unreported(
                    old.hub,
                    old.origin,
                    old.epoch,
                    old.beat,
                    Stream.concat(old.dismissed.stream(), islands.stream()).distinct().toList())
                .key());
  }

  public String key() {
    return Stream.concat(
            Stream.of(hub, origin, Long.toString(epoch), Long.toString(beat)), dismissed.stream())
        .collect(Collectors.joining(" "));
  }
}
