package interisland.external.xfr;

import interisland.base.health.Failures;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends a request to a server's first address, and to its second if that fails. While the first is
 * silent the second goes first, except for one request a minute. Any thread may call.
 */
public final class Failover {
  private static final long PROBE_MS = Duration.ofMinutes(1).toMillis();

  private final Clock clock;

  /** When each server whose first address is silent was last tried there. */
  private final Map<Server, Long> silent = new HashMap<>();

  public Failover(Clock clock) {
    this.clock = clock;
  }

  /** The request is given one address at a time. If both fail, it ends as the first did. */
  public <T> CompletableFuture<T> ask(
      Server server, Function<Server, CompletableFuture<T>> request) {
    Server second = server.second();
    if (second == null) {
      return request.apply(server);
    }
    if (avoidsFirst(server)) {
      return request.apply(second).exceptionallyCompose(_ -> askFirst(server, request));
    }
    CompletableFuture<T> first = askFirst(server, request);
    return first.exceptionallyCompose(_ -> request.apply(second).exceptionallyCompose(_ -> first));
  }

  private <T> CompletableFuture<T> askFirst(
      Server server, Function<Server, CompletableFuture<T>> request) {
    return request
        .apply(server.first())
        .whenComplete(
            (_, failure) ->
                note(server, failure != null && Failures.cause(failure) instanceof IOException));
  }

  private synchronized boolean avoidsFirst(Server server) {
    Long triedAt = silent.get(server);
    if (triedAt != null && Math.abs(clock.millis() - triedAt) >= PROBE_MS) {
      silent.put(server, clock.millis());
      return false;
    }
    return triedAt != null;
  }

  private synchronized void note(Server server, boolean isSilent) {
    if (isSilent) {
      silent.put(server, clock.millis());
    } else {
      silent.remove(server);
    }
  }
}
