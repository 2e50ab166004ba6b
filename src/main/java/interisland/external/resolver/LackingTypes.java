package interisland.external.resolver;

import interisland.dns.Name;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Tries, apart from its looks, the types that a held name was taken without. Some servers never
 * reply to them, and a look that waited would hold up the name's address and other names. The state
 * loop owns it.
 */
final class LackingTypes {
  private static final int QUERIES_AT_ONCE = 8;

  private final QueryWindow window;
  private final BiFunction<Name, Integer, CompletableFuture<?>> ask;
  private final Consumer<Name> due;
  private final Set<Name> trying = new HashSet<>();
  private final Map<Name, Set<Integer>> replied = new HashMap<>();

  /** {@code due} hears of each name of which such a type has had a reply. */
  LackingTypes(
      Executor loop, BiFunction<Name, Integer, CompletableFuture<?>> ask, Consumer<Name> due) {
    window = new QueryWindow(loop, QUERIES_AT_ONCE);
    this.ask = ask;
    this.due = due;
  }

  /**
   * Takes the types that a name lacks as a look begins, and gives those that it is to leave out.
   */
  Set<Integer> takeOver(Name name, SortedSet<Integer> lacking) {
    Set<Integer> left = new TreeSet<>(lacking);
    Set<Integer> working = replied.remove(name);
    if (working != null) {
      left.removeAll(working);
    } else if (!left.isEmpty() && trying.size() < QueryWindow.MOST_ASIDE && trying.add(name)) {
      tryNext(name, left.iterator(), new HashSet<>());
    }
    return left;
  }

  void forget(Name name) {
    trying.remove(name);
    replied.remove(name);
  }

  void close() {
    trying.clear();
    window.close();
  }

  private void tryNext(Name name, Iterator<Integer> types, Set<Integer> working) {
    if (trying.contains(name) && types.hasNext()) {
      int type = types.next();
      var _ =
          window
              .send(() -> ask.apply(name, type))
              .whenCompleteAsync(
                  (_, failure) -> {
                    if (failure == null) {
                      working.add(type);
                    }
                    tryNext(name, types, working);
                  },
                  window.loop);
    } else if (trying.remove(name) && !working.isEmpty()) {
      replied.put(name, working);
      due.accept(name);
    }
  }
}
