package interisland.serve.http;

import interisland.base.health.Health;
import interisland.base.health.Latencies;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The figures of one scrape. Every name gets the prefix {@code interisland_}, and labels are given
 * as a name, then a value. The call's thread owns it.
 */
public final class Metrics {
  private static final String PREFIX = "interisland_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();

  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  /** Begins with what every node and relay reports. */
  public Metrics(Health health) {
    gauge("build_info", "Names the version.", 1, "version", Health.VERSION);
    gauge("healthy", "Whether all is well.", health.state().equals(Health.OK) ? 1 : 0);
    gauge("alarms", "Conditions that need an operator.", health.alarms().size());
    for (Health.Finding alarm : health.alarms()) {
      gauge("alarm", "An active alarm.", 1, "kind", alarm.kind(), "subject", alarm.subject());
    }
  }

  /** The name gets the suffix {@code _seconds}. */
  public void histogram(String name, String help, Latencies latencies) {
    all.metricSnapshot(
        HistogramSnapshot.builder()
            .name(PREFIX + name + "_seconds")
            .help(help)
            .dataPoint(
                HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(
                        ClassicHistogramBuckets.of(Latencies.bounds(), latencies.counts()))
                    .sum(latencies.seconds())
                    .build())
            .build());
  }

  public void gauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(Labels.of(labels))
                .build());
  }

  /** The name gets the suffix {@code _total}. */
  public void counter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .value(value.doubleValue())
                .labels(Labels.of(labels))
                .build());
  }

  public void replyTo(Call call) throws IOException {
    call.traffic().addTo(this);
    gauges.values().forEach(gauge -> all.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> all.metricSnapshot(counter.build()));
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(text, all.build());
    call.reply(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
