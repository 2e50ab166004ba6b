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

  /** For each catalog whose removal waits, the turn at which that began. */
  private final Map<Name, Long> waiting = new HashMap<>();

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

  /** Whether the others have been checked since this catalog first asked. */
  boolean mayRemove(Name catalog, List<Name> others) {
    long since = waiting.computeIfAbsent(catalog, _ -> nextTurn());
    List<Name> unread =
        others.stream().filter(other -> checked.getOrDefault(other, 0L) < since).toList();
    unread.forEach(makeDue);
    return unread.isEmpty();
  }
}
