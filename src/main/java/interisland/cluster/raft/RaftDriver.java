package interisland.cluster.raft;

import interisland.base.time.Loop;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.message.PeerMessage;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of MicroRaft over a log, on the raft loop. Whatever changes the log from outside stops
 * the driver and starts another.
 */
@SuppressWarnings("FutureReturnValueIgnored") // outcomes are read from the log, and senders retry
public final class RaftDriver implements RaftNodeExecutor, Transport {
  /**
   * The driver's owner. It has stopped when it reports anything but {@link #stepped}, {@link
   * #cutOff} or {@link #cannotHear}.
   */
  public interface Owner {
    void send(Member to, PeerMessage message);

    long applied();

    /** Whether the node would only hand the lead on, as while it catches up after its start. */
    boolean shunsLead();

    /** Whether a peer has just said that it does not shun the lead. */
    boolean wouldLead(Member peer);

    /** Whether a member's disk has room for it to lead. */
    boolean hasRoom(Member member);

    /** Whether this node's vote and log may count yet, in a peer's election or in its own. */
    boolean mayCountFor(Member peer);

    /** Whether this node may help to elect a leader. If not, it may still follow one. */
    boolean mayElect();

    /** The commit position, the leader or the voters may have changed. */
    void stepped();

    /** The others go on under a leader that this node cannot hear or reach. */
    void cutOff();

    /** This node leads, and hears a majority but not this follower. */
    void cannotHear(Member follower);

    /** The log lacks entries that this node acknowledged to the present leader. */
    void forgot();

    /**
     * Catching up, this node has passed an earlier removal of itself, and moved the horizon there.
     */
    void removed();

    void failed(RuntimeException cause);
  }

  /** The last append or acknowledgement that went to a peer. */
  private record Said(Gist gist, long nanos) {}

  private record Gist(int term, long last, long committed) {}

  /**
   * In {@link RaftClock}'s time: 0.4 s of silence for an election. {@link Elections} times the
   * heartbeats.
   */
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(4)
          .setLeaderElectionTimeoutMillis(1200)

          // Below 20 it keeps one entry behind a snapshot. With more, a snapshot soon after a start
          // moves the head of its ring backwards, over entries that are gone.
          .setCommitCountToTakeSnapshot(16)
          // Room for the first entries of many terms, should none of them commit.
          .setMaxPendingLogEntryCount(4096)
          .setAppendEntriesRequestBatchSize(31)
          .setRaftNodeReportPublishPeriodSecs(36_000)
          .build();

  private static final int MAX_UNCOMMITTED_ENTRIES = 64;
  private static final int MAX_ENTRIES_FROM_DISK = 256;
  private static final long QUIET_NANOS = 50_000_000;

  private static final long BEAT_JITTER_MS = 20;

  /** MicroRaft sends an append again after four. */
  private static final int BACKOFF_ROUNDS_A_BEAT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(RaftDriver.class);

  private final LogStore log;
  private final Loop loop;
  private final RaftClock clock;
  private final Random random;
  private final Owner owner;
  private final RaftStorage storage;
  private final RaftNodeImpl node;
  private final RaftState state;
  private final Elections elections;
  private final Map<RaftEndpoint, Said> lastSaid = new HashMap<>();
  private final Followers followers = new Followers();
  private final OneWayCuts cuts;
  private final SlowVoters slow;

  private long appliedByMajority = Long.MAX_VALUE;
  private @Nullable Runnable backoffRound;
  private @Nullable Runnable newestAppend;
  private boolean fatal;
  private boolean inStep;
  private boolean stopped;

  public RaftDriver(Member self, LogStore log, Loop loop, RaftClock clock, long seed, Owner owner) {
    this.log = log;
    this.loop = loop;
    this.clock = clock;
    this.owner = owner;
    random = new Random(seed);
    cuts = new OneWayCuts(loop.nanos());
    slow = new SlowVoters(clock, silenceMillis());
    storage = new RaftStorage(log, loop, clock);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP)
                .setRestoredState(RaftModels.restore(self, log))
                .setConfig(CONFIG)
                .setExecutor(this)
                .setTransport(this)
                .setStore(storage)
                .setStateMachine(storage)
                .setRaftNodeReportListener(
                    report ->
                        fatal |=
                            report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE)
                .setRandom(random)
                .setClock(clock)
                .build();
    state = node.state();
    elections =
        new Elections(
            node,
            clock,
            slow,
            (delayMs, task) -> loop.schedule(delayMs, () -> step(task)),
            owner::shunsLead);
  }

  public void start() {
    node.start();
  }

  public void stop() {
    stopped = true;
  }

  public int term() {
    return state.term();
  }

  public @Nullable Member leader() {
    return state.leader() == null ? null : RaftModels.member(state.leader());
  }

  public boolean isLeader() {
    return state.leaderState() != null;
  }

  public long committed() {
    return state.lastApplied();
  }

  public long last() {
    return state.log().lastLogOrSnapshotIndex();
  }

  public List<Member> voters() {
    return RaftModels.members(state.committedGroupMembers().getVotingMembers());
  }

  /** Appends an encoded operation, if this node leads and is not too far ahead of its followers. */
  public void append(byte[] operation) {
    if (isLeader() && last() - committed() < MAX_UNCOMMITTED_ENTRIES) {
      node.replicate(operation);
    }
  }

  /**
   * Appends a change of voters, unless one is under way, or a hand-over is. MicroRaft would let the
   * successor be removed, and then fail on it.
   */
  public void change(List<Member> voters, Member changed) {
    if (state.leadershipTransferState() == null) {
      node.replicate(RaftModels.change(new Operation.Voters(voters, changed)));
    }
  }

  /** Asks a voter to take over as leader. */
  public void handOver(Member successor) {
    node.transferLeadership(RaftModels.endpoint(successor));
  }

  /** Hands over to any other voter that could lead at once, if this node leads. */
  public void stepAside() {
    stepAside(_ -> true);
  }

  /** Hands over to a voter that passes the test and could lead at once, if this node leads. */
  public void stepAside(Predicate<Member> better) {
    if (isLeader()) {
      voters().stream()
          .filter(better)
          .filter(this::couldLead)
          .findFirst()
          .ifPresent(this::handOver);
    }
  }

  /** A follower has started again. A leader would otherwise wait out its pause for a silent one. */
  public void resumeWith(Member member) {
    RaftEndpoint endpoint = RaftModels.endpoint(member);
    execute(
        () -> {
          FollowerState follower =
              isLeader() ? state.leaderState().getFollowerStateOrNull(endpoint) : null;
          if (follower != null) {
            follower.resetRequestBackoff();
            node.sendAppendEntriesRequest(endpoint);
          }
        });
  }

  /** See {@link Elections#suspect}. */
  public void suspect(Member peer) {
    elections.suspect(peer);
  }

  public void receive(Member sender, byte[] bytes) {
    RaftCodec.Hinted hinted = RaftCodec.decode(sender, bytes);
    slow.heard(sender, hinted.message(), hinted.syncMicros());
    if (hinted.message() instanceof AppendEntriesRequest
        && sender.equals(leader())
        && clock.isDiskSlow()) {
      takeUnlessOvertaken(() -> take(sender, hinted));
    } else {
      take(sender, hinted);
    }
  }

  /**
   * A leader repeats an append, with any new entries, until it is answered. A slow disk that synced
   * each would fall ever further behind, so of those that have queued only the last is taken.
   */
  private void takeUnlessOvertaken(Runnable append) {
    newestAppend = append;
    loop.execute(
        () -> {
          if (append.equals(newestAppend) && !stopped) {
            newestAppend = null;
            append.run();
          }
        });
  }

  private void take(Member sender, RaftCodec.Hinted hinted) {
    RaftMessage message = hinted.message();
    if (sender.equals(leader())) {
      cuts.heardLeader(loop.nanos());
    }
    if (elections.showsCut(sender, message)) {
      owner.cutOff();
    }
    if (message instanceof AppendEntriesRequest
        && message.getTerm() >= term()
        && hinted.hint() > last()) {
      stop();
      owner.forgot();
    } else if ((isPreVote(message) || owner.mayCountFor(sender))
        && (message instanceof AppendEntriesRequest || owner.mayElect())
        && elections.admits(sender, message)) {
      node.handle(
          message instanceof AppendEntriesFailureResponse refusal
              ? skipBack(refusal, hinted.hint())
              : message);
      if (message instanceof AppendEntriesSuccessResponse && isLeader()) {
        heard(sender, new Followers.Fitness(hinted.hint(), hinted.syncMicros()));
      }
    }
  }

  /** A peer says that it leads, and cannot hear this node. */
  public void unheardBy(Member peer) {
    if (peer.equals(leader()) && cuts.isBelieved(loop.nanos())) {
      owner.cutOff();
    }
  }

  private void tellUnheard() {
    if (stopped || !isLeader()) {
      return;
    }
    Map<Member, Long> replied = new LinkedHashMap<>();
    for (Member voter : voters()) {
      FollowerState follower =
          state.leaderState().getFollowerStateOrNull(RaftModels.endpoint(voter));
      if (follower != null) {
        replied.put(voter, follower.responseTimestamp());
      }
    }
    OneWayCuts.unheard(replied, silenceMillis()).forEach(owner::cannotHear);
  }

  private static boolean isPreVote(RaftMessage message) {
    return message instanceof PreVoteRequest || message instanceof PreVoteResponse;
  }

  /** See {@link Followers#appliedByMajority}. */
  public long appliedByMajority() {
    // No follower is heard again once the last has been removed.
    boolean alone = state.committedGroupMembers().getVotingMembers().size() == 1;
    return alone ? Long.MAX_VALUE : appliedByMajority;
  }

  private void heard(Member follower, Followers.Fitness fitness) {
    followers.heard(follower, fitness, loop.nanos());
    appliedByMajority = followers.appliedByMajority(voters());
    Member successor =
        followers.successor(
            fitness(), committed(), each -> couldLead(each) && owner.wouldLead(each), loop.nanos());
    if (successor != null) {
      LOG.info("handing over to {}, as this node is much slower", successor.name());
      handOver(successor);
    }
  }

  private Followers.Fitness fitness() {
    return new Followers.Fitness(owner.applied(), 1 + clock.usualSyncNanos() / 1000);
  }

  private boolean couldLead(Member member) {
    FollowerState follower =
        state.leaderState().getFollowerStateOrNull(RaftModels.endpoint(member));
    return follower != null
        && follower.matchIndex() >= committed() - MAX_UNCOMMITTED_ENTRIES
        && clock.millis() - follower.responseTimestamp() < silenceMillis()
        && owner.hasRoom(member);
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (RaftModels.isPhantom(target)
        || elections.withholds(message)
        || saysNothingNew(target, message)) {
      return;
    }
    elections.sent(RaftModels.member(target), message);
    storage.attempt(
        () -> {
          RaftMessage sent =
              message instanceof InstallSnapshotRequest request
                  ? fromDisk(target, request)
                  : message;
          Followers.Fitness own = fitness();
          long hint = sent instanceof AppendEntriesSuccessResponse ? own.applied() : committed();
          if (sent instanceof AppendEntriesRequest) {
            hint = state.leaderState().getFollowerState(target).matchIndex();
          } else if (!isPreVote(sent)) {
            storage.flush();
          }
          if (storage.failure() == null) {
            owner.send(
                RaftModels.member(target),
                new PeerMessage.Raft(
                    RaftCodec.encode(new RaftCodec.Hinted(sent, hint, own.syncMicros()))));
          }
        });
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public void execute(Runnable task) {
    if (inStep) {
      submit(task);
    } else {
      step(task);
    }
  }

  @Override
  public void submit(Runnable task) {
    loop.execute(() -> step(task));
  }

  /** MicroRaft's own jitter is too small at our speed to break a tie between candidates. */
  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    if (task instanceof LeaderBackoffResetTask) {
      backoffRound = task;
      return;
    }
    if (task instanceof HeartbeatTask) {
      loop.schedule(
          clock.realMillis(elections.untilBeat()) + random.nextLong(BEAT_JITTER_MS),
          () -> {
            countBackoff();
            step(() -> beat(task));
            tellUnheard();
          });
      return;
    }
    long millis = clock.realMillis(Elections.delay(task, unit.toMillis(delay)));
    awaitTimer(task, millis + random.nextLong(millis / 3 + 1), 1);
  }

  private void awaitTimer(Runnable task, long millis, int timeouts) {
    loop.schedule(
        millis,
        () -> {
          if (task instanceof LeaderElectionTimeoutTask && elections.awaitsSlowVote(timeouts)) {
            awaitTimer(task, millis, timeouts + 1);
          } else {
            step(task);
          }
        });
  }

  /** MicroRaft's own task has a leader step down as soon as a majority is silent. */
  private void beat(Runnable task) {
    if (elections.outlastsStall()) {
      node.broadcastAppendEntriesRequest();
      schedule(task, 0, TimeUnit.SECONDS);
    } else {
      task.run();
    }
  }

  /** Appends that go unanswered are timed by the heartbeat, as a timer would cost two wake-ups. */
  private void countBackoff() {
    for (int i = 0; i < BACKOFF_ROUNDS_A_BEAT && backoffRound != null; i++) {
      Runnable round = backoffRound;
      backoffRound = null;
      step(round);
    }
  }

  private static long silenceMillis() {
    return TimeUnit.SECONDS.toMillis(CONFIG.getLeaderHeartbeatTimeoutSecs());
  }

  private void step(Runnable task) {
    if (stopped) {
      return;
    }
    inStep = true;
    try {
      clock.millis();
      task.run();
    } finally {
      inStep = false;
    }
    if (node.getStatus() == RaftNodeStatus.TERMINATED && !fatal) {
      storage.attempt(
          () -> log.setHorizon(new Mark(committed(), log.termAt(committed()), voters())));
    }
    RuntimeException failure = storage.failure();
    if (failure != null || fatal) {
      stop();
      owner.failed(
          failure != null ? failure : new IllegalStateException("MicroRaft stopped on an error"));
    } else if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      stop();
      owner.removed();

    } else {
      owner.stepped();
    }
  }

  /**
   * Whether a message only repeats a recent one: a heartbeat or a second notice of a commit, or the
   * reply to either. Nobody waits for one that has no flow number.
   */
  private boolean saysNothingNew(RaftEndpoint target, RaftMessage message) {
    Gist gist;
    long flow;
    if (message instanceof AppendEntriesSuccessResponse success) {
      gist = new Gist(success.getTerm(), success.getLastLogIndex(), -1);
      flow = success.getFlowControlSequenceNumber();
    } else if (message instanceof AppendEntriesRequest append) {
      gist =
          new Gist(
              append.getTerm(),
              append.getPreviousLogIndex() + append.getLogEntries().size(),
              append.getCommitIndex());
      flow = append.getFlowControlSequenceNumber();
    } else {
      return false;
    }
    Said last = lastSaid.get(target);
    long now = loop.nanos();
    if (flow == 0 && last != null && last.gist().equals(gist) && now - last.nanos() < QUIET_NANOS) {
      return true;
    }
    lastSaid.put(target, new Said(gist, now));
    return false;
  }

  /** MicroRaft would step back one entry a round trip; a follower's committed entries all match. */
  private RaftMessage skipBack(AppendEntriesFailureResponse refusal, long committed) {
    FollowerState follower =
        isLeader() ? state.leaderState().getFollowerStateOrNull(refusal.getSender()) : null;
    if (follower == null
        || refusal.getTerm() != term()
        || refusal.getExpectedNextIndex() != follower.nextIndex()) {
      return refusal;
    }
    follower.nextIndex(
        Math.min(follower.nextIndex(), Math.max(committed, follower.matchIndex()) + 2));
    return RaftCodec.failure(
        refusal.getSender(), term(), follower.nextIndex(), refusal.getFlowControlSequenceNumber());
  }

  /**
   * Serves a follower that is behind MicroRaft's memory from the log on disk, if that reaches. A
   * silent one is sent no entries until it answers, or a dead one would cost a megabyte each try.
   */
  private RaftMessage fromDisk(RaftEndpoint target, InstallSnapshotRequest request) {
    FollowerState follower = state.leaderState().getFollowerState(target);
    long previous = follower.nextIndex() - 1;
    List<LogEntry> entries = new ArrayList<>();
    if (previous < log.base()) {
      previous = log.base();
      owner.send(RaftModels.member(target), new PeerMessage.Behind(previous));
    } else if (clock.millis() - follower.responseTimestamp() < silenceMillis()) {
      AtomicLong bytes = new AtomicLong();
      log.scanFrom(
          previous + 1,
          record ->
              record.position() <= committed()
                  && entries.add(RaftModels.entry(record))
                  && entries.size() < MAX_ENTRIES_FROM_DISK
                  && bytes.addAndGet(record.operation().length) < RaftCodec.APPEND_BYTES);
    }
    return RaftCodec.append(request.getSender(), request.getTerm())
        .setPreviousLogIndex(previous)
        .setPreviousLogTerm(log.termAt(previous))
        .setLogEntries(entries)
        .setCommitIndex(committed())
        .setFlowControlSequenceNumber(request.getFlowControlSequenceNumber())
        .build();
  }
}
