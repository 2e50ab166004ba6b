package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.zone.lookup.Delegations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the held names that the resolver gets from a gateway, where their looks bring no denial to
 * show it. Its <em>probe</em> asks for CNAME, which a gateway denies for any name but an alias, and
 * for the {@link Delegations#echoProbe} of an alias.
 *
 * <p>A look waits for its probe. Where servers leave queries unanswered, that would starve other
 * names, so the probe then goes on the side. The state loop owns it.
 */
final class EchoWatch {
  private static final int SIDE_QUERIES = 4;

  /** A gateway always answers the probe, so this many failures in a row are not a gateway's. */
  private static final int FAILURES_OF_REAL_SERVERS = 3;

  /**
   * A look that needs a probe.
   *
   * @param echoed whether the name is marked as echoed
   * @param whole whether every type got a sound reply
   */
  record Suspect(Name name, boolean isAlias, boolean echoed, boolean whole) {}

  /** A name's probes that have failed in a row, by the times of the first and the last. */
  private record Failures(int count, long first, long last) {}

  private final StateContext replica;
  private final long ttlMs;
  private final QueryWindow side;
  private final BiFunction<Name, QueryWindow, CompletableFuture<Inquiry.Part>> askForAlias;
  private final Consumer<Name> foundOnTheSide;
  private final Set<Name> askingOnTheSide = new HashSet<>();
  private final Map<Name, Failures> failing = new HashMap<>();

  /** A cache may keep a gateway's answer for the given time. */
  EchoWatch(
      StateContext replica,
      long ttlMs,
      BiFunction<Name, QueryWindow, CompletableFuture<Inquiry.Part>> askForAlias,
      Consumer<Name> foundOnTheSide) {
    this.replica = replica;
    this.ttlMs = ttlMs;
    side = new QueryWindow(replica.loop(), SIDE_QUERIES);
    this.askForAlias = askForAlias;
    this.foundOnTheSide = foundOnTheSide;
  }

  /** Gives whether the look's replies were a gateway's. The window is the look's own. */
  CompletableFuture<Boolean> isEcho(Suspect suspect, QueryWindow window) {
    Name name = suspect.name;
    Name probe = suspect.isAlias ? Delegations.echoProbe(name) : name;
    Failures failures = failing.get(name);
    if (failures == null && (suspect.whole || suspect.echoed)) {
      return askForAlias
          .apply(probe, window)
          .handleAsync(
              (part, _) -> note(name, part) || (part == null && suspect.echoed), replica.loop());
    }
    if (askingOnTheSide.add(name)) {
      var _ =
          askForAlias
              .apply(probe, side)
              .whenCompleteAsync(
                  (part, _) -> {
                    if (askingOnTheSide.remove(name) && note(name, part)) {
                      foundOnTheSide.accept(name);
                    }
                  },
                  replica.loop());
    }
    return CompletableFuture.completedFuture(suspect.echoed && !areOfRealServers(failures));
  }

  /** Whether the looks have worked without their probes for longer than a cache could explain. */
  private boolean areOfRealServers(@Nullable Failures failures) {
    return failures != null
        && failures.count >= FAILURES_OF_REAL_SERVERS
        && failures.last - failures.first > ttlMs;
  }

  /** Takes a probe's reply, or null for a failure, and gives whether it was a gateway's. */
  private boolean note(Name name, Inquiry.@Nullable Part reply) {
    if (reply != null) {
      failing.remove(name);
      return reply.isGateways();
    }
    long now = replica.clock().elapsed();
    failing.merge(
        name, new Failures(1, now, now), (old, _) -> new Failures(old.count + 1, old.first, now));
    return false;
  }

  void forget(Name name) {
    askingOnTheSide.remove(name);
    failing.remove(name);
  }

  void close() {
    askingOnTheSide.clear();
    side.close();
  }
}
