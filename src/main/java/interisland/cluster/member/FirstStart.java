package interisland.cluster.member;

import interisland.base.time.AgreedTime;
import interisland.base.time.MissionClock;
import interisland.cluster.log.Environment;
import interisland.cluster.log.FirstWait;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * The wait of a newly founded folder that may be its member's second. The first may have saved
 * updates with peers that are now down, so this one helps to elect nobody until it has heard every
 * member. It may follow a leader that the others elect. The raft loop owns it.
 *
 * <p>A folder that was founded in its epoch's first moments is nobody's second. Only its own clock
 * says so, and so that counts only if the clocks of a majority agree with it.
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
  private final List<Member> voters;
  private final Set<Member> agreeing = new HashSet<>();
  private FirstWait wait;

  FirstStart(Member self, Environment environment, Peers peers, LogStore log) {
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.log = log;
    wait = log.firstWait();
    voters = waits() ? log.latestVoters() : List.of();
    unheard = new ArrayList<>(voters);
    agreeing.add(self);
    unheard.remove(self);
    begunNanos = environment.raft().nanos();
  }

  /** Whether the node may take part in elections. */
  boolean isOver() {
    if (waits()) {
      unheard.removeIf(peers::hasAccepted);
      if (unheard.isEmpty() || (hasLapsed() && agreeing.size() > voters.size() / 2)) {
        end();
      }
    }
    return !waits();
  }

  private boolean waits() {
    return wait.until() != 0;
  }

  private boolean hasLapsed() {
    return wait.hasLapsed(environment.clock(), environment.raft().nanos());
  }

  /** A question that was held up can only make the asker's clock seem slower than it is. */
  void asked(Member peer, PeerMessage.AskClock ask) {
    MissionClock clock = environment.clock();
    if (Math.abs(clock.now() - ask.now()) <= clock.during(AgreedTime.TOLERANCE_MS)) {
      peers.send(peer, new PeerMessage.ClockAgrees());
    }
  }

  void clockAgrees(Member peer) {
    if (voters.contains(peer)) {
      agreeing.add(peer);
    }
  }

  void tick() {
    if (isOver()) {
      return;
    }
    if (hasLapsed()) {
      PeerMessage ask = new PeerMessage.AskClock(environment.clock().now());
      voters.stream()
          .filter(each -> !agreeing.contains(each))
          .forEach(each -> peers.send(each, ask));
    }
    if (environment.raft().nanos() - begunNanos > QUIET_NANOS) {
      NodeAlarm.FIRST_START.raise(
          environment.alarms(),
          self,
          unheard.stream().map(Member::name).collect(Collectors.joining(", ")));
    }
  }

  void end() {
    if (waits()) {
      wait = FirstWait.NONE;
      log.setFirstWait(wait);
      log.sync();
      NodeAlarm.FIRST_START.clear(environment.alarms(), self);
    }
  }
}
