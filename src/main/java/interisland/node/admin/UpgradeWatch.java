package interisland.node.admin;

import interisland.base.health.Alarms.Alarm;
import interisland.cluster.raft.ClusterStatus;
import interisland.cluster.raft.ReplicatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the members that have long kept the island at an older format. One thread at a time. */
final class UpgradeWatch {
  /** Time to upgrade nine gateways one by one, or to try the new version on the first. */
  static final Duration PATIENCE = Duration.ofHours(1);

  private Map<String, Long> holdingSince = Map.of();

  List<Alarm> look(ClusterStatus status, long realMs) {
    Map<String, Long> holding = new HashMap<>();
    List<Alarm> found = new ArrayList<>();
    for (ClusterStatus.Peer peer : status.peers()) {
      if (status.format() < ReplicatedMachine.NEWEST_FORMAT
          && status.voters().contains(peer.member())
          && !(peer.reachable() && peer.reads() >= ReplicatedMachine.NEWEST_FORMAT)) {
        String name = peer.member().name();
        long since = holdingSince.getOrDefault(name, realMs);
        holding.put(name, since);
        if (realMs - since >= PATIENCE.toMillis()) {
          found.add(new Alarm("upgrade-held", name, cause(peer, status.format())));
        }
      }
    }
    holdingSince = holding;
    return found;
  }

  private static String cause(ClusterStatus.Peer peer, int format) {
    return "it %s, which keeps the island at format %d, without much of what this version adds. %s it, or run `interisland member remove %s`"
        .formatted(
            peer.reachable() ? "runs an earlier version" : "is not heard",
            format,
            peer.reachable() ? "Upgrade" : "Upgrade and start",
            peer.member().name());
  }
}
