package interisland.health;

import interisland.health.Alarms.Alarm;
import java.util.List;

/** Alarms that one judge works out afresh each time it looks. One thread at a time may use it. */
public final class Conditions {
  private final Alarms alarms;
  private List<Alarm> raised = List.of();

  public Conditions(Alarms alarms) {
    this.alarms = alarms;
  }

  /** Raises these, and clears the others that it had raised. */
  public void set(List<Alarm> found) {
    for (Alarm old : raised) {
      if (found.stream()
          .noneMatch(now -> now.kind().equals(old.kind()) && now.subject().equals(old.subject()))) {
        alarms.clear(old.kind(), old.subject());
      }
    }
    found.forEach(alarm -> alarms.raise(alarm.kind(), alarm.subject(), alarm.cause()));
    raised = found;
  }
}
