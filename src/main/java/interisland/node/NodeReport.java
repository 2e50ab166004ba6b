package interisland.node;

import interisland.consensus.ReplicatedLog;
import interisland.gateway.Gateway;
import interisland.gateway.Island;
import interisland.health.Refusal;
import interisland.http.Call;
import interisland.http.StatusRoutes;
import interisland.post.PostOffice;
import interisland.time.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What a gateway's log, links and feeds add to its status. */
final class NodeReport implements StatusRoutes.Extras {
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Gateway gateway;

  NodeReport(Gateway gateway) {
    this.gateway = gateway;
  }

  @Override
  public Map<String, ?> status() {
    Map<String, Object> parts = new LinkedHashMap<>();
    parts.put("cluster", gateway.cluster().status());
    if (gateway.cluster().role() != ReplicatedLog.Role.CATCHING_UP) {
      Island island = gateway.island();
      Loop state = island.state().loop();
      try {
        parts.put(
            "feeds",
            Call.await(CompletableFuture.supplyAsync(island.feeds()::status, state), PATIENCE));
        parts.put(
            "post",
            Call.await(
                CompletableFuture.completedFuture(island.post())
                    .thenComposeAsync(PostOffice::status, state),
                PATIENCE));
      } catch (Refusal _) {
        parts.put("busy", true);
      }
    }
    return parts;
  }
}
