package interisland.base.health;

import java.util.Map;
import java.util.TreeMap;

/** Alarms of one kind that clear once their cause has not come up for a while. One loop owns it. */
public final class FadingAlarms {
  private final Alarms alarms;
  private final AlarmKind kind;
  private final long quietMs;
  private final Map<String, Long> raisedAt = new TreeMap<>();

  public FadingAlarms(Alarms alarms, AlarmKind kind, long quietMs) {
    this.alarms = alarms;
    this.kind = kind;
    this.quietMs = quietMs;
  }

  public void raise(String subject, String cause, long now) {
    raisedAt.put(subject, now);
    alarms.raise(kind, subject, cause);
  }

  public void clearOld(long now) {
    for (var entries = raisedAt.entrySet().iterator(); entries.hasNext(); ) {
      var entry = entries.next();
      if (now - entry.getValue() > quietMs) {
        alarms.clear(kind, entry.getKey());
        entries.remove();
      }
    }
  }
}
