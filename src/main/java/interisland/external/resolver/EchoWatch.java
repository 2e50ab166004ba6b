package interisland.external.resolver;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.zone.lookup.Delegations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the held names that the resolver gets from a gateway, where their looks bring no denial to
 * show it. Its <em>probe</em> asks for CNAME, which a gateway denies for any name but an alias, and
 * for the {@link Delegations#echoProbe} of an alias.
 *
 * <p>No look waits for its probe, since servers that drop probes would starve other names. Only its
 * confirmation does, and the finding is stored as a mark. The state loop owns it.
 */
final class EchoWatch {
  private static final int QUERIES_AT_ONCE = 4;

  /** A gateway always answers the probe, so this many failures in a row are not a gateway's. */
  private static final int FAILURES_OF_REAL_SERVERS = 3;

  /** A name's probes that have failed in a row. */
  private record Failures(int count, long since) {}

  private final StateContext replica;

  /** How long a cache may keep a gateway's answer. */
  private final long ttlMs;

  private final QueryWindow window;
  private final BiFunction<Name, QueryWindow, CompletableFuture<Inquiry.Part>> askForAlias;
  private final BiConsumer<Name, Boolean> found;
  private final Set<Name> asking = new HashSet<>();

  /** What is put off until a name's probe has ended. */
  private final Map<Name, Runnable> putOff = new HashMap<>();

  private final Map<Name, Failures> failing = new HashMap<>();

  /** {@code found} hears whether a name is echoed, whenever its probes show that. */
  EchoWatch(
      StateContext replica,
      WayOut way,
      BiFunction<Name, QueryWindow, CompletableFuture<Inquiry.Part>> askForAlias,
      BiConsumer<Name, Boolean> found) {
    this.replica = replica;
    ttlMs = 1000L * way.minTtlS();
    window = new QueryWindow(replica.loop(), way.scaled(QUERIES_AT_ONCE));
    this.askForAlias = askForAlias;
    this.found = found;
  }

  /** Follows a look that has worked. */
  void probe(Name name, boolean isAlias) {
    if (asking.size() < QueryWindow.MOST_ASIDE && asking.add(name)) {
      var _ =
          askForAlias
              .apply(isAlias ? Delegations.echoProbe(name) : name, window)
              .whenCompleteAsync(
                  (reply, _) -> {
                    if (asking.remove(name)) {
                      take(name, reply);
                    }
                  },
                  replica.loop());
    }
  }

  /**
   * Confirms a look once its probe has ended without finding a gateway. A probe speaks only for the
   * look that it followed.
   */
  void unlessEchoed(Name name, Runnable confirmation) {
    if (asking.contains(name)) {
      putOff.putIfAbsent(name, confirmation);
    } else {
      confirmation.run();
    }
  }

  private void take(Name name, Inquiry.@Nullable Part reply) {
    Runnable confirmation = putOff.remove(name);
    if (confirmation != null && (reply == null || !reply.isGateways())) {
      confirmation.run();
    }
    if (reply != null) {
      failing.remove(name);
      found.accept(name, reply.isGateways());
      return;
    }
    long now = replica.clock().elapsed();
    Failures failures =
        failing.merge(
            name, new Failures(1, now), (old, _) -> new Failures(old.count + 1, old.since));
    // The looks have worked without their probes for longer than a cache could explain.
    if (failures.count >= FAILURES_OF_REAL_SERVERS && now - failures.since > ttlMs) {
      found.accept(name, false);
    }
  }

  void forget(Name name) {
    asking.remove(name);
    putOff.remove(name);
    failing.remove(name);
  }

  void close() {
    asking.clear();
    putOff.clear();
    window.close();
  }
}
