package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.Zone;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes ready the names to which an alias is about to lead, so that it neither misses nor ends at
 * an old answer. The state loop owns it.
 */
final class AliasTarget {
  private static final long POLL_MS = 50;
  private static final long PATIENCE_MS = 15_000;

  private final StateContext replica;
  private final Outside outside;
  private final Name target;
  private final Function<Name, CompletableFuture<Boolean>> renew;
  private final @Nullable Function<Name, OutsideCommand> want;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private final Set<Name> current = new HashSet<>();
  private @Nullable Name wanted;

  /**
   * @param renew looks at a held name again, and gives whether it may be shown
   * @param want makes the command that wants a missing name. Null leaves those to a new alias's
   *     tickets
   */
  AliasTarget(
      StateContext replica,
      Outside outside,
      Rr alias,
      Function<Name, CompletableFuture<Boolean>> renew,
      @Nullable Function<Name, OutsideCommand> want) {
    this.replica = replica;
    this.outside = outside;
    this.renew = renew;
    this.want = want;
    target = Name.fromWire(alias.data());
    current.add(alias.owner());
  }

  /**
   * Ends on the loop: with true once the chain is ready or is known not to come, and with false if
   * a name of it is failing, slow or short of room, and may still come.
   */
  CompletableFuture<Boolean> fetch() {
    replica.loop().schedule(PATIENCE_MS, () -> ready.complete(false));
    poll();
    return ready;
  }

  private void poll() {
    if (ready.isDone()) {
      return;
    }
    for (Name held : outside.heldFrom(target)) {
      if (current.add(held) && !hasJustCome(held)) {
        var _ = renew.apply(held).thenAcceptAsync(this::goOnIf, replica.loop());
        return;
      }
    }
    Name missing = outside.missingFrom(target);
    if (missing == null || want == null) {
      ready.complete(true);
    } else if (missing.equals(wanted) && !outside.isSound(missing)) {
      ready.complete(false);
    } else if (missing.equals(wanted)) {
      replica.loop().schedule(POLL_MS, this::poll);
    } else {
      wanted = missing;
      var _ =
          replica
              .propose(want.apply(missing))
              .whenCompleteAsync(
                  (coming, failure) -> {
                    if (Boolean.TRUE.equals(coming)) {
                      poll();
                    } else {
                      ready.complete(failure == null && !outside.lacksRoomFor(missing));
                    }
                  },
                  replica.loop());
    }
  }

  /** Whether this is the name that was wanted, and it has come with a reply for A. */
  private boolean hasJustCome(Name held) {
    Zone zone = replica.zones().snapshot().enclosing(held);
    return held.equals(wanted) && zone != null && !Renewal.lacksAddress(zone.verdict(held));
  }

  private void goOnIf(boolean renewed) {
    if (renewed) {
      poll();
    } else {
      ready.complete(false);
    }
  }
}
