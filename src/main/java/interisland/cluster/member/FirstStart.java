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
 *
 * <p>No clock shortens the wait, since one that shows the time of the founding may be wrong.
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
  private boolean waits;

  FirstStart(Member self, Environment environment, Peers peers, LogStore log) {
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.log = log;
    waits = log.awaitsAll();
    unheard = new ArrayList<>(waits ? log.latestVoters() : List.of());
    unheard.remove(self);
    begunNanos = environment.raft().nanos();
  }

  /** Whether the node may take part in elections. */
  boolean isOver() {
    unheard.removeIf(peers::hasAccepted);
    if (unheard.isEmpty()) {
      end();
    }
    return !waits;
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
    if (waits) {
      waits = false;
      log.setAwaitsAll(false);
      log.sync();
      NodeAlarm.FIRST_START.clear(environment.alarms(), self);
    }
  }
}
