package interisland.base.health;

import interisland.base.health.Alarms.Alarm;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Alarms that one judge works out afresh each time it looks. One thread at a time may use it. */
public final class Conditions {
  private record Key(String kind, String subject) {}

  private final Alarms alarms;
  private final int looks;
  private Map<Key, Integer> seen = Map.of();

  /** An alarm is raised once it has been found at so many looks in a row. */
  public Conditions(Alarms alarms, int looks) {
    this.alarms = alarms;
    this.looks = looks;
  }

  /** Takes what one look has found, and clears the rest. */
  public void set(List<Alarm> found) {
    set(found, _ -> false);
  }

  /** The same, where some alarms are raised at the first look. */
  public void set(List<Alarm> found, Predicate<Alarm> atOnce) {
    Map<Key, Integer> next = new HashMap<>();
    for (Alarm alarm : found) {
      Key key = new Key(alarm.kind(), alarm.subject());
      int times = atOnce.test(alarm) ? looks : Math.min(looks, seen.getOrDefault(key, 0) + 1);
      next.put(key, times);
      if (times == looks) {
        alarms.raise(alarm);
      }
    }
    seen.keySet().stream()
        .filter(key -> !next.containsKey(key))
        .forEach(key -> alarms.clear(key.kind, key.subject));
    seen = next;
  }
}
