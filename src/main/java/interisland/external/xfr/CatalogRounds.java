package interisland.external.xfr;

import interisland.dns.Name;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has every other catalog checked between the reading of one and its removal of a member, since the
 * member may have moved there. One check waits at a time, so none waits for one that waits for it.
 * It is not replicated. The state loop owns it.
 */
final class CatalogRounds {
  private record Wait(long since, Set<Name> unread, CompletableFuture<Boolean> over) {}

  private final Consumer<Name> makeDue;

  /** The catalogs that put a removal off because another's check was waiting. */
  private final Set<Name> queued = new LinkedHashSet<>();

  private @Nullable Wait wait;
  private long turn;

  CatalogRounds(Consumer<Name> makeDue) {
    this.makeDue = makeDue;
  }

  long nextTurn() {
    return ++turn;
  }

  boolean isTaken() {
    return wait != null;
  }

  /** Has the catalog checked again once the present wait is over. */
  void queue(Name catalog) {
    queued.add(catalog);
  }

  /** Ends once each of these has had a check that began after now. No other wait may be on. */
  CompletableFuture<Boolean> afterChecksOf(List<Name> others) {
    Wait next = new Wait(nextTurn(), new HashSet<>(others), new CompletableFuture<>());
    wait = next;
    others.forEach(makeDue);
    return next.over;
  }

  /**
   * Notes that a catalog was checked. A failed check counts too, since a {@link SecondLook}
   * follows.
   */
  void checked(Name catalog, long beganAt) {
    if (wait != null && beganAt > wait.since) {
      wait.unread.remove(catalog);
    }
  }

  /** Ends the wait if it is only for catalogs that have been checked, or are no longer followed. */
  void review(Predicate<Name> isCatalog) {
    Wait present = wait;
    if (present != null && present.unread.stream().noneMatch(isCatalog)) {
      wait = null;
      present.over.complete(true);
      queued.forEach(makeDue);
      queued.clear();
    }
  }

  /** Fails the wait once the lead has changed, as the checks that were asked for may never come. */
  void abandon() {
    if (wait != null) {
      wait.over.completeExceptionally(FollowedZones.overtaken());
      wait = null;
    }
  }
}
