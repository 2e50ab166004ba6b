package interisland.dtn.link;

import interisland.base.health.AlarmKind;
import interisland.base.health.Alarms;
import interisland.dtn.link.frame.LinkVersion;
import interisland.dtn.link.routing.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Names the neighbours whose frames are of another {@link LinkVersion}. Nothing crosses such a
 * link, so the alarm lasts until the neighbour is understood, or leaves. The link loop owns it.
 */
final class VersionAlarms {
  private static final AlarmKind KIND = AlarmKind.LINK_VERSION;

  /** A bundle agent may deliver a neighbour's old bundles among its new ones. */
  private static final long STRAGGLING_MS = 600_000;

  private final Alarms alarms;
  private final Map<String, Long> understoodAt = new HashMap<>();
  private final Set<String> raised = new HashSet<>();

  VersionAlarms(Alarms alarms) {
    this.alarms = alarms;
  }

  void heard(String neighbour, int version, long now) {
    if (version == LinkVersion.NUMBER) {
      understoodAt.put(neighbour, now);
      if (raised.remove(neighbour)) {
        alarms.clear(KIND, neighbour);
      }
      return;
    }
    Long understood = understoodAt.get(neighbour);
    if ((understood == null || Math.abs(now - understood) > STRAGGLING_MS)
        && raised.add(neighbour)) {
      alarms.raise(
          KIND,
          neighbour,
          "it speaks version %d of the links and this party version %d, so nothing passes between them. Messages wait. Run `interisland upgrade` %s"
              .formatted(
                  version,
                  LinkVersion.NUMBER,
                  version < LinkVersion.NUMBER ? "at " + neighbour : "here"));
    }
  }

  void forgetAllBut(Topology topology) {
    for (String neighbour : List.copyOf(raised)) {
      if (!topology.knows(neighbour)) {
        raised.remove(neighbour);
        alarms.clear(KIND, neighbour);
      }
    }
  }
}
