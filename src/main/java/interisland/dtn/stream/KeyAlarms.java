package interisland.dtn.stream;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.base.health.FadingAlarms;
import interisland.dtn.link.custody.Transit;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Judges packets that do not open. A custodian may hold one until its key has been retired, and its
 * source sends it again, so those are no cause for alarm unless they keep coming. The state loop
 * owns it.
 */
final class KeyAlarms {
  private static final AlarmKind KIND = AlarmKind.UNKNOWN_KEY;
  private static final long PATIENCE_MS = Duration.ofDays(1).toMillis();

  /** A packet this long after the last one begins a new spell. */
  private static final long GAP_MS = Duration.ofDays(7).toMillis();

  private record Spell(long first, long last) {}

  private final Alarms alarms;
  private final FadingAlarms fading;
  private final Map<String, Spell> late = new HashMap<>();

  KeyAlarms(Alarms alarms) {
    this.alarms = alarms;
    fading = new FadingAlarms(alarms, KIND, Transit.QUIET_MS);
  }

  void opened(String from) {
    late.remove(from);
    alarms.clear(KIND, from);
  }

  void underUnknownKey(String from, long now) {
    fading.raise(from, "its messages do not open with the keys listed here", now);
  }

  void underRetiredKey(String from, long now) {
    Spell before = late.get(from);
    long first = before == null || Math.abs(now - before.last) > GAP_MS ? now : before.first;
    late.put(from, new Spell(first, now));
    if (now - first > PATIENCE_MS) {
      fading.raise(from, "its messages keep coming under a key that was retired", now);
    }
  }

  /** The packet that did not open may be the last that an idle correspondent sends. */
  void clearOld(long now) {
    fading.clearOld(now);
  }
}
