package interisland.external.xfr;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Has every other catalog checked before one removes a member, since the member may have moved
 * there. It is not replicated. The state loop owns it.
 */
final class CatalogRounds {
  private final Consumer<Name> makeDue;

  /** For each catalog, the turn at which its last finished check began. */
  private final Map<Name, Long> checked = new HashMap<>();

  /** For each catalog, the turn at which each member that is to go was first found missing. */
  private final Map<Name, Map<Name, Long>> waiting = new HashMap<>();

  private long turn;

  CatalogRounds(Consumer<Name> makeDue) {
    this.makeDue = makeDue;
  }

  long nextTurn() {
    return ++turn;
  }

  /** A check that failed counts too, so that a silent primary holds up no other's catalog. */
  void finished(Name catalog, long beganAt, boolean taken) {
    checked.put(catalog, beganAt);
    if (taken) {
      waiting.remove(catalog);
    }
  }

  /** Those members that were already missing when each of the other catalogs was last checked. */
  List<Name> removable(Name catalog, List<Name> leaving, List<Name> others) {
    long now = nextTurn();
    Map<Name, Long> before = waiting.getOrDefault(catalog, Map.of());
    Map<Name, Long> since = new HashMap<>();
    leaving.forEach(member -> since.put(member, before.getOrDefault(member, now)));
    waiting.put(catalog, since);
    long latest = since.values().stream().mapToLong(each -> each).max().orElse(0);
    long earliestCheck = Long.MAX_VALUE;
    for (Name other : others) {
      long at = checked.getOrDefault(other, 0L);
      earliestCheck = Math.min(earliestCheck, at);
      if (at < latest) {
        makeDue.accept(other);
      }
    }
    long readBy = earliestCheck;
    return leaving.stream().filter(member -> since.getOrDefault(member, now) < readBy).toList();
  }
}
