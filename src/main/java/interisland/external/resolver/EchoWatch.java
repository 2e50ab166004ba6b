package interisland.external.resolver;

import interisland.dns.Name;
import interisland.zone.lookup.Delegations;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Finds the held names that the resolver gets from a gateway, where their looks bring no denial to
 * show it. It asks for CNAME, which a gateway denies for any name but an alias, and for the {@link
 * Delegations#echoProbe} below an alias. No look waits for that. The state loop owns it.
 */
final class EchoWatch {
  private static final int QUERIES_AT_ONCE = 4;

  private final QueryWindow window;
  private final Function<Name, CompletableFuture<Inquiry.Part>> askForAlias;
  private final Set<Name> asking = new HashSet<>();
  private final Set<Name> echoed = new HashSet<>();

  EchoWatch(Executor loop, Function<Name, CompletableFuture<Inquiry.Part>> askForAlias) {
    window = new QueryWindow(loop, QUERIES_AT_ONCE);
    this.askForAlias = askForAlias;
  }

  /** Gives whether the last reply was a gateway's, and asks again. */
  boolean check(Name name, boolean isAlias) {
    Name asked = isAlias ? Delegations.echoProbe(name) : name;
    if (asked != null && asking.add(name)) {
      var _ =
          window
              .send(() -> askForAlias.apply(asked))
              .whenCompleteAsync(
                  (part, failure) -> {
                    if (asking.remove(name) && failure == null) {
                      var _ = part.isGateways() ? echoed.add(name) : echoed.remove(name);
                    }
                  },
                  window.loop);
    }
    return echoed.contains(name);
  }

  void forget(Name name) {
    asking.remove(name);
    echoed.remove(name);
  }

  void close() {
    window.close();
  }
}
