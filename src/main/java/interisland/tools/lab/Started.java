package interisland.tools.lab;

import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Processes that this command has just started, and so can see fail. */
final class Started {
  /** How long to wait for one more process to become ready. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final Duration POLL = Duration.ofMillis(50);

  private final Map<LabProcess, Spawner.Child> children = new LinkedHashMap<>();

  Started(List<LabProcess> processes, Spawner spawner) throws IOException {
    for (LabProcess process : processes) {
      children.put(process, spawner.start(process));
    }
  }

  Map<String, Long> pids() {
    Map<String, Long> pids = new LinkedHashMap<>();
    children.forEach((process, child) -> pids.put(process.name(), child.pid()));
    return pids;
  }

  /** Waits until these answer. A failure ends with the log of the process at fault. */
  void awaitReady(List<LabProcess> processes, Endpoints endpoints)
      throws IOException, InterruptedException {
    ApiClient client = endpoints.clientOf(List.of());
    for (LabProcess process : processes) {
      long began = System.nanoTime();
      while (!client.isReady(URI.create(process.spec().ready()))) {
        requireAlive();
        if (System.nanoTime() - began > PATIENCE.toNanos()) {
          throw new IOException(
              process.explain("was not ready after " + PATIENCE.toSeconds() + " s"));
        }
        Thread.sleep(POLL);
      }
    }
  }

  private void requireAlive() throws IOException {
    for (Map.Entry<LabProcess, Spawner.Child> entry : children.entrySet()) {
      CompletableFuture<Integer> exit = entry.getValue().exit();
      if (exit.isDone()) {
        throw new IOException(entry.getKey().explain("ended with status " + exit.join()));
      }
    }
  }
}
