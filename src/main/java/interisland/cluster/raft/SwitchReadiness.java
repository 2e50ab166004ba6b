package interisland.cluster.raft;

import interisland.base.health.Refusal;
import org.jspecify.annotations.Nullable;

/** Says what an island needs before it can be ordered to switch. */
final class SwitchReadiness {
  static final String UNDER_WAY =
      "it is switching to the new version, and takes no updates or new tickets until a majority of its gateways has converted the same final state. If this lasts, start any member that is down";

  private SwitchReadiness() {}

  /** For the alarm of an island that has yet to get the order. */
  static String awaited(Member self, ClusterStatus status) {
    String obstacle = obstacle(self, status);
    return "it still runs version 0.4, "
        + (obstacle == null
            ? "and all its gateways have the new package. Run `interisland upgrade`"
            : "because " + obstacle + ". Then run `interisland upgrade`");
  }

  static void require(Member self, ClusterStatus status) {
    String obstacle = obstacle(self, status);
    if (obstacle != null) {
      throw new Refusal(Refusal.Reason.CONFLICT, obstacle + ". Nothing has changed");
    }
  }

  private static @Nullable String obstacle(Member self, ClusterStatus status) {
    if (!status.voters().contains(self)) {
      return self.name() + " is not among its members. Ask one that is";
    }
    for (ClusterStatus.Peer peer : status.peers()) {
      String name = peer.member().name();
      if (!status.voters().contains(peer.member())) {
        continue;
      }
      if (!peer.reachable()) {
        return name + " is not heard. Start it on the new package, or remove it";
      }
      if (peer.reads() < Successor.FORMAT) {
        return name + " lacks the new package. Install that, and restart it";
      }
      if (peer.condition() != ClusterStatus.Condition.RUNNING) {
        return name + " is catching up. Wait for it";
      }
    }
    return status.format() < ReplicatedMachine.NEWEST_FORMAT
        ? "its data is not yet in the last format of 0.4. Wait a few seconds"
        : null;
  }
}
