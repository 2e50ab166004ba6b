package interisland.cluster.member;

import interisland.cluster.log.Environment;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.message.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The wait of a newly founded folder that may be its member's second. The first may have saved
 * updates with peers that are now down, so this one helps to elect nobody until it has heard every
 * member. It may follow a leader that the others elect. The raft loop owns it.
 */
final class FirstStart {
  /** Gateways that start together raise no alarm. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Member self;
  private final Environment environment;
  private final Peers peers;
  private final LogStore log;
  private final List<Member> unheard;
  private final long begunNanos;
  private long until;

  FirstStart(Member self, Environment environment, Peers peers, LogStore log) {
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.log = log;
    until = log.awaitsAllUntil();
    unheard = new ArrayList<>(until == 0 ? List.of() : log.latestVoters());
    unheard.remove(self);
    begunNanos = environment.raft().nanos();
  }

  /** Whether the node may take part in elections. */
  boolean isOver() {
    if (until != 0) {
      unheard.removeIf(peers::hasAccepted);
      if (unheard.isEmpty() || environment.clock().now() > until) {
        end();
      }
    }
    return until == 0;
  }

  void tick() {
    if (!isOver() && environment.raft().nanos() - begunNanos > QUIET_NANOS) {
      NodeAlarm.FIRST_START.raise(
          environment.alarms(),
          self,
          unheard.stream().map(Member::name).collect(Collectors.joining(", ")));
    }
  }

  void end() {
    if (until != 0) {
      until = 0;
      log.awaitAllUntil(0);
      log.sync();
      NodeAlarm.FIRST_START.clear(environment.alarms(), self);
    }
  }
}
