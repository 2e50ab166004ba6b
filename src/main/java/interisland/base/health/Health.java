package interisland.base.health;

import interisland.base.health.Alarms.Alarm;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The one judgement of an island or a relay, which the status, the dashboard, the metrics and the
 * log all show.
 *
 * @param state {@code ok}; {@code trouble}, with alarms; or {@code refusing}, when the node that
 *     judges may not answer, and so may not know all
 */
public record Health(String state, String summary, List<Finding> alarms) {
  public static final String OK = "ok";

  /** From the jar's manifest. */
  public static final String VERSION =
      Objects.requireNonNullElse(Health.class.getPackage().getImplementationVersion(), "unknown");

  /** An alarm, with the first node by name that raises it. */
  public record Finding(String kind, String subject, String cause, String node) {
    public String key() {
      return kind + " " + subject;
    }
  }

  /** Judges by the alarms of each node that is heard. */
  public static Health of(
      String party, String node, boolean answering, Map<String, List<Alarm>> byNode) {
    SortedMap<String, Finding> all = new TreeMap<>();
    new TreeMap<>(byNode)
        .forEach(
            (name, alarms) ->
                alarms.stream()
                    .map(alarm -> new Finding(alarm.kind(), alarm.subject(), alarm.cause(), name))
                    .forEach(finding -> all.putIfAbsent(finding.key(), finding)));
    List<Finding> alarms = List.copyOf(all.values());
    String kinds = alarms.stream().map(Finding::kind).distinct().collect(Collectors.joining(", "));
    if (!answering) {
      String why = alarms.isEmpty() ? "it is starting or catching up" : kinds;
      return new Health(
          "refusing", "%s of %s refuses lookups: %s".formatted(node, party, why), alarms);
    }
    return alarms.isEmpty()
        ? new Health(OK, party + " is healthy", alarms)
        : new Health("trouble", party + " needs attention: " + kinds, alarms);
  }
}
