package interisland.base.health;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The conditions on this node that need an operator. Any thread may use it. */
public final class Alarms {
  /**
   * One condition.
   *
   * @param kind the word of an {@link AlarmKind}
   * @param subject the zone, island or node that it concerns
   * @param cause what is wrong and what to do
   */
  public record Alarm(String kind, String subject, String cause) {
    /** Its words may be a stranger's, also where a peer has passed them on. */
    public Alarm {
      subject = PlainText.line(subject);
      cause = PlainText.line(cause);
    }

    public Alarm(AlarmKind kind, String subject, String cause) {
      this(kind.toString(), subject, kind.withRemedy(cause));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Alarms.class);

  private static final int FADE_S = 600;
  private static final int DIGEST_OF_A_KIND = 8;
  private static final int DIGEST_CHARACTERS = 1000;

  private final Map<String, Alarm> active = new ConcurrentSkipListMap<>();

  /** For each reported event, the seconds until it clears. */
  private final Map<Alarm, Integer> fading = new ConcurrentHashMap<>();

  /** Raises an alarm for an event, which nothing undoes. It clears after ten quiet minutes. */
  public void report(AlarmKind kind, String subject, String cause) {
    fading.put(new Alarm(kind, subject, ""), FADE_S);
    raise(kind, subject, cause);
  }

  /** The process calls this once a second. */
  public void secondPassed() {
    for (Alarm event : fading.keySet()) {
      if (fading.computeIfPresent(event, (_, left) -> left > 1 ? left - 1 : null) == null) {
        clear(event.kind, event.subject);
      }
    }
  }

  public void raise(AlarmKind kind, String subject, String cause) {
    raise(new Alarm(kind, subject, cause));
  }

  void raise(Alarm alarm) {
    if (active.put(alarm.kind + " " + alarm.subject, alarm) == null) {
      LOG.warn("{} {}: {}", alarm.kind, alarm.subject, alarm.cause);
    }
  }

  public void clear(AlarmKind kind, String subject) {
    clear(kind.toString(), subject);
  }

  void clear(String kind, String subject) {
    if (active.remove(kind + " " + PlainText.line(subject)) != null) {
      LOG.info("{} {}: cleared", kind, subject);
    }
  }

  /** The first few of each kind, which is what other nodes are told. */
  public List<Alarm> digest() {
    Map<String, Integer> seen = new HashMap<>();
    return active.values().stream()
        .filter(alarm -> seen.merge(alarm.kind, 1, Integer::sum) <= DIGEST_OF_A_KIND)
        .map(
            alarm ->
                alarm.cause.length() <= DIGEST_CHARACTERS
                    ? alarm
                    : new Alarm(
                        alarm.kind, alarm.subject, alarm.cause.substring(0, DIGEST_CHARACTERS)))
        .toList();
  }

  public List<Alarm> active() {
    return List.copyOf(active.values());
  }
}
