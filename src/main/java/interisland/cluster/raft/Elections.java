package interisland.cluster.raft;

import interisland.cluster.log.Member;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Mends MicroRaft's elections, so that they begin as soon as the leader is known to be gone, and
 * end at the first try on a slow machine too. Times are {@link RaftClock}'s.
 */
final class Elections {
  /** Runs a task as a step of the driver, after a real delay. */
  interface Timer {
    void schedule(long delayMs, Runnable task);
  }

  private static final long BEAT_MILLIS = 1000;

  /** Each heartbeat wakes every node, which is most of an idle island's work. */
  private static final long IDLE_BEAT_MILLIS = 1700;

  /** For an idle leader with no other member. */
  private static final long LONE_BEAT_MILLIS = 10_000;

  /** Within {@link RaftClock}'s longest step. */
  private static final long LOOK_MILLIS = 1300;

  /** A peer may hear a leader that has stopped for a little longer than this node did. */
  private static final long OUTHEARD_MILLIS = 2000;

  private static final long NEVER = Long.MAX_VALUE;
  private static final long FIRST_TURN_MS = 3;
  private static final long TURN_MS = 20;
  private static final long LAST_TURNS_MS = 120;

  /** How long a leader outlasts the silence of followers that could elect no other. */
  private static final long STALL_MILLIS = 9000;

  /** A candidate that gives up before a slow voter has replied only makes that vote worthless. */
  private static final int CANDIDATES_PATIENCE = 3;

  private final RaftNodeImpl node;
  private final RaftState state;
  private final RaftClock clock;
  private final Timer timer;
  private final SlowVoters slow;
  private final BooleanSupplier shunsLead;
  private final Member self;
  private @Nullable Member formerLeader;
  private int yieldedInTerm = -1;
  private long yieldsUntil;
  private boolean standsLast;
  private long leaderHeardAt;
  private long lastAtBeat;

  /** Since when peers have refused this node's pre-votes for a leader that it does not hear. */
  private long outheardSince = NEVER;

  Elections(
      RaftNodeImpl node, RaftClock clock, SlowVoters slow, Timer timer, BooleanSupplier shunsLead) {
    this.shunsLead = shunsLead;
    this.node = node;
    this.state = node.state();
    this.clock = clock;
    this.timer = timer;
    this.slow = slow;
    self = RaftModels.member(state.localEndpoint());
  }

  /**
   * If the peer is the leader, takes its heartbeats for overdue now. The voters stand in turn, so
   * that they do not split the vote. Those who still hear the leader refuse, as in any pre-vote.
   * One that shuns the lead stands last, since it would only hand over again.
   */
  void suspect(Member peer) {
    if (!leads(peer)) {
      return;
    }
    formerLeader = peer;
    clock.skip(TimeUnit.SECONDS.toMillis(node.getConfig().getLeaderHeartbeatTimeoutSecs()));
    int turn =
        RaftModels.members(state.committedGroupMembers().getVotingMembers()).stream()
            .filter(voter -> !voter.equals(peer))
            .toList()
            .indexOf(self);
    if (shunsLead.getAsBoolean()) {
      // MicroRaft's own timer may start a pre-vote sooner.
      standsLast = true;
      timer.schedule(LAST_TURNS_MS, () -> standsLast = false);
    }
    if (turn >= 0) {
      timer.schedule(
          FIRST_TURN_MS + turn * TURN_MS + (shunsLead.getAsBoolean() ? LAST_TURNS_MS : 0),
          () -> {
            if (leads(peer) && node.isLeaderHeartbeatTimeoutElapsed()) {
              node.leader(null);
              node.runPreVote();
            }
          });
    }
  }

  /** Hears of each message that arrives, and says whether MicroRaft is to have it. */
  boolean admits(Member sender, RaftMessage message) {
    if (message instanceof AppendEntriesRequest && message.getTerm() >= state.term()) {
      leaderHeardAt = clock.millis();
    }
    if (message instanceof PreVoteRequest && message.getTerm() > state.term()) {
      suspect(sender); // a leader that stands again has stepped down
    }
    if (message instanceof PreVoteResponse && message.getTerm() > state.term() + 1) {
      // MicroRaft ignores this term. The node with the longer log would then never get a vote from
      // the node with the later term, nor give it one.
      node.getExecutor().execute(() -> node.toFollower(message.getTerm()));
      return false;
    }
    return switch (message) {
      case PreVoteResponse _ -> mayLead() && clock.millis() >= yieldsUntil;
      case VoteResponse _ -> mayLead();
      default -> true;
    };
  }

  /**
   * Hears of each message that arrives, and says whether it shows that the others go on under a
   * leader whom this node cannot hear. A pre-vote that is refused for a short log has a later term.
   */
  boolean showsCut(Member sender, RaftMessage message) {
    if (state.leader() != null) {
      outheardSince = NEVER;
    } else if (message instanceof PreVoteResponse response
        && !response.isGranted()
        && response.getTerm() == state.term()) {
      outheardSince = Math.min(outheardSince, clock.millis());
      // A voter with a slow disk is slow both to send heartbeats and to miss them.
      return slow.isSlow(sender)
          ? !slow.isInTime(sender, outheardSince)
          : clock.millis() - outheardSince >= OUTHEARD_MILLIS;
    }
    return false;
  }

  /** Whether a message must stay here, since it is not yet this node's turn to stand. */
  boolean withholds(RaftMessage message) {
    return standsLast && message instanceof PreVoteRequest;
  }

  /**
   * Whether this node leads, and should go on though a majority may be silent. That is so if the
   * followers that it has heard lately are too few to elect another, or if slow disks explain the
   * silence.
   */
  boolean outlastsStall() {
    LeaderState leading = state.leaderState();
    if (leading == null) {
      return false;
    }
    long lately =
        state.remoteVotingMembers().stream()
            .map(leading::getFollowerState)
            .filter(follower -> clock.millis() - follower.responseTimestamp() < STALL_MILLIS)
            .count();
    int needed = state.leaderElectionQuorumSize() - 1;
    return mayLead() && ((lately > 0 && lately == needed) || awaitsSlowFollowers(leading, needed));
  }

  private boolean awaitsSlowFollowers(LeaderState leading, int needed) {
    List<Member> inTime =
        RaftModels.members(state.remoteVotingMembers()).stream()
            .filter(
                voter ->
                    slow.isInTime(
                        voter,
                        leading.getFollowerState(RaftModels.endpoint(voter)).responseTimestamp()))
            .toList();
    return inTime.size() >= needed && inTime.stream().anyMatch(slow::isSlow);
  }

  /** Whether this node stands, and should not give its term up after so many timeouts. */
  boolean awaitsSlowVote(int timeouts) {
    return state.role() == RaftRole.CANDIDATE
        && RaftModels.members(state.remoteVotingMembers()).stream()
            .anyMatch(voter -> slow.mayYetVote(voter, state.term(), timeouts));
  }

  /**
   * Hears of each message that leaves. Two voters that grant each other's pre-votes would split the
   * vote, so the later in name yields. It does so once a term, as the other may be deaf.
   */
  void sent(Member target, RaftMessage message) {
    if (message instanceof PreVoteResponse response
        && response.isGranted()
        && target.name().compareTo(self.name()) < 0
        && !target.equals(formerLeader)
        && yieldedInTerm != state.term()) {
      yieldedInTerm = state.term();
      yieldAWhile();
    } else if (message instanceof VoteResponse vote && vote.isGranted()) {
      yieldAWhile(); // as Raft asks, and MicroRaft does not
    }
  }

  private void yieldAWhile() {
    yieldsUntil = clock.millis() + 2 * node.getConfig().getLeaderElectionTimeoutMillis();
  }

  /** How long until a leader sends heartbeats, or a follower looks whether they are overdue. */
  long untilBeat() {
    if (state.leaderState() != null) {
      boolean idle = lastAtBeat == state.log().lastLogOrSnapshotIndex();
      lastAtBeat = state.log().lastLogOrSnapshotIndex();
      return !idle
          ? BEAT_MILLIS
          : state.remoteMembers().isEmpty() ? LONE_BEAT_MILLIS : IDLE_BEAT_MILLIS;
    }
    long overdueAt =
        leaderHeardAt + TimeUnit.SECONDS.toMillis(node.getConfig().getLeaderHeartbeatTimeoutSecs());
    long left = overdueAt - clock.millis();
    return left > 0 ? Math.min(left, LOOK_MILLIS) : BEAT_MILLIS;
  }

  /** How long one of MicroRaft's timers is to wait, given how long it asked to. */
  static long delay(Runnable task, long millis) {
    return task instanceof LeaderElectionTimeoutTask ? CANDIDATES_PATIENCE * millis : millis;
  }

  private boolean leads(Member peer) {
    return RaftModels.endpoint(peer).equals(state.leader());
  }

  /**
   * MicroRaft counts a candidate's own vote even when its log holds its removal, as does that of a
   * node which is catching up to be added again. It could then lead with a log that is too short.
   */
  private boolean mayLead() {
    return state.effectiveGroupMembers().isVotingMember(state.localEndpoint());
  }
}
