package interisland.tools.cli;

import interisland.base.health.Refusal;
import interisland.node.recovery.CeilingRoutes;
import interisland.node.recovery.RecoveryRoutes;
import interisland.tools.client.ApiClient;
import interisland.tools.client.ApiException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/** The calls by which a backup gives an island new ceilings, and makes the earlier backups void. */
record CeilingReset(ApiClient island, long round) {
  private static final int MOST_TRIES = 3;
  private static final Duration BETWEEN_SIGNS = CeilingRoutes.SILENCE.dividedBy(5);

  /** The map has the serial to which each of its zones is about to jump. */
  static CeilingReset begin(ApiClient island, Map<String, String> serials) throws IOException {
    String wanted =
        serials.entrySet().stream()
            .map(each -> each.getKey() + "=" + each.getValue())
            .collect(Collectors.joining(","));
    String path = Order.path(CeilingRoutes.SUPERSEDE, "serials", wanted.isEmpty() ? null : wanted);
    return new CeilingReset(island, island.post(path, new byte[0]).body().path("round").asLong());
  }

  /** The number of the last reset that has begun, or 0 at an island of 0.4. */
  static long last(ApiClient island) throws IOException {
    return rounds(island, "last");
  }

  /** Refuses a backup that lacks the ceilings of a later reset, which has finished. */
  static void requireNoneSince(ApiClient island, long round) throws IOException {
    if (rounds(island, "settled") > round) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          "a `backup --supersede` finished first and made this backup void, so it was not saved; run it again");
    }
  }

  private static long rounds(ApiClient island, String field) throws IOException {
    try {
      return island.get(CeilingRoutes.ROUNDS, RecoveryRoutes.PATIENCE).body().path(field).asLong(0);
    } catch (ApiException refusal) {
      if (refusal.status() != HttpURLConnection.HTTP_NOT_FOUND) {
        throw refusal;
      }
      return 0;
    }
  }

  /** Keeps other backups waiting, until the thread that it returns is interrupted. */
  Thread keepAlive() throws IOException {
    tell(CeilingRoutes.ALIVE);
    return Thread.ofPlatform().daemon().start(this::showLife);
  }

  private void showLife() {
    while (true) {
      try {
        Thread.sleep(BETWEEN_SIGNS);
        tell(CeilingRoutes.ALIVE);
      } catch (IOException _) {
        // If the island takes the silence for this command's end, it will refuse `saving`.
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  /** Call it before the file is put in place. It fails if the ceilings have been taken back. */
  void saving() throws IOException {
    tell(CeilingRoutes.SAVING);
  }

  /** Call it once the file is in place. */
  void finish() throws IOException {
    tell(CeilingRoutes.SUPERSEDED);
  }

  void abandon() throws IOException {
    tell(CeilingRoutes.ABANDON);
  }

  /** A call whose reply is lost may have taken effect. Repeating it does no harm. */
  private void tell(String call) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        var _ = island.post(Order.path(call, "round", round), new byte[0]);
        return;
      } catch (IOException failure) {
        int status = failure instanceof ApiException refusal ? refusal.status() : 0;
        if (status == HttpURLConnection.HTTP_NOT_FOUND && !call.equals(CeilingRoutes.SUPERSEDED)) {
          return; // a gateway of 0.6 or earlier needs no such call
        }
        if (tries == MOST_TRIES || status == HttpURLConnection.HTTP_CONFLICT) {
          throw failure;
        }
      }
    }
  }
}
