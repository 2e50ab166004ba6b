package interisland.serve.http;

import interisland.base.health.Latencies;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What the HTTP port has answered. Any thread may use it. */
final class Traffic {
  private final Map<Integer, LongAdder> byStatus = new ConcurrentHashMap<>();
  private final Latencies lookups = new Latencies();

  /** Only lookups are timed, as an upload or a long poll takes as long as its client likes. */
  void add(String path, int status, long nanos) {
    byStatus.computeIfAbsent(status, _ -> new LongAdder()).increment();
    if (path.equals("/v1/lookup") || path.equals("/dns-query")) {
      lookups.add(nanos, 1);
    }
  }

  void addTo(Metrics metrics) {
    byStatus.forEach(
        (status, count) ->
            metrics.counter(
                "http_responses", "HTTP replies by status.", count, "code", status.toString()));
    metrics.histogram("http_lookup_duration", "Lookups over HTTP, until the reply.", lookups);
  }
}
