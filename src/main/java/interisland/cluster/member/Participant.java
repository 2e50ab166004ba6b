package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.cluster.apply.Applier;
import interisland.cluster.apply.Comparer;
import interisland.cluster.apply.Proposer;
import interisland.cluster.apply.Provenance;
import interisland.cluster.apply.Return;
import interisland.cluster.apply.SkipVotes;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.CheckpointStore;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.Enrolment;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Programs;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.log.Showable;
import interisland.cluster.log.SideJournal;
import interisland.cluster.message.Dissent;
import interisland.cluster.message.PeerInbox;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftClock;
import interisland.cluster.raft.RaftDriver;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the log, on the raft loop. It runs Raft only over a folder that it trusts.
 *
 * <pre>
 * STOPPED    -> RUNNING     the folder is sound, and is the one that it last ran on
 * STOPPED    -> RECOVERING  it is empty, damaged, a copy or another member's
 * RUNNING    -> RECOVERING  a peer remembers more of this node than the folder does
 * RUNNING    -> RECOVERING  its state is not the majority's, or is damaged for a second time
 * RUNNING    -> STOPPED     the disk failed; tried again once it has room
 * RECOVERING -> RUNNING     a fresh checkpoint has replaced the folder
 * </pre>
 */
final class Participant
    implements RaftDriver.Owner, Applier.Listener, MessageRouter.Node, Refills.Node {
  private static final int TICK_MS = 500;

  private static final int REGREET_MS = 125;
  private static final int RETRY_TICKS = 4;
  private static final int MAX_REREAD_TICKS = 120;

  /**
   * How long a diverged member waits before it leaves the log. This is over twice {@link
   * Peers#FRESH_MS}, so two diverged members hear of each other and do not leave at once.
   */
  private static final int LEAVE_TICKS = 3;

  /** How many entries a majority may have yet to apply while long work goes on. */
  private static final int LEAD_ENTRIES = 24;

  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

  private final Member self;
  private final Environment environment;
  private final DataFolder data;
  private final Proposer proposer;
  private final Readers readers;
  private final SkipVotes votes;
  private final FloorExchange floors;
  private final Applier applier;
  private final Dissent dissent = new Dissent(this::withhold);
  private final Stall stall = new Stall();
  private final Comparer comparer;
  private final Scrubber scrubber;
  private final FolderOpener opener;
  private final DiskSpace space;
  private final EffectExchange effects;
  private final Programs programs;
  private final FormatSwitch formats;
  private final MessageRouter router;
  private final RandomGenerator random;
  private final RaftClock clock;
  private final Peers peers;
  private final CheckpointStore checkpoints;
  private final CheckpointSender sender;
  private final MemberChanges changes;
  private final CatchUp catchUp;
  private final Refills refills;
  private final StatusReporter standing;
  private final Alarms alarms;

  private volatile Condition condition = Condition.STOPPED;
  private volatile long leadsFrom = Long.MAX_VALUE;
  private volatile long appliedByMajority;
  private volatile @Nullable Member leader;
  private volatile List<Member> readyPeers = List.of();
  private volatile BiConsumer<Member, byte[]> noteReader = (_, _) -> {};

  private @Nullable Running running;
  private int term;

  private long ticks;
  private long retryTick;
  private long leaveTick;

  /** When to read again a folder that seemed damaged, since a failed read may pass. */
  private long rereadTick = Long.MAX_VALUE;

  private int rereadPause = RETRY_TICKS;

  private boolean closed;
  private boolean standsAside;
  private boolean checkpointFails;

  /** A process that has had nothing to do with a leader has no floor that it could lose. */
  private boolean metLeader;

  /** Whether damage has been met since the folder began. */
  private boolean damagedBefore;

  /** What is wrong with the state, until the node has left the log to be refilled. */
  private @Nullable String astray;

  /** The last position of a state that was given up as wrong. The state loop owns it. */
  private long wrongThrough = -1;

  Participant(
      Member self,
      AddressBook addresses,
      Environment environment,
      CheckpointPolicy policy,
      DataFolder data,
      Proposer proposer,
      BiFunction<Comparer, Applier.Listener, Applier> applier,
      Supplier<CompletableFuture<List<Member>>> shownVoters,
      SideJournal sideJournal,
      Readers readers,
      SkipVotes votes,
      Programs programs,
      long seed) {
    this.self = self;
    this.environment = environment;
    this.data = data;
    this.proposer = proposer;
    this.readers = readers;
    this.votes = votes;
    random = new SplittableRandom(seed);
    clock = new RaftClock(environment.raft());
    peers = new Peers(self, addresses, environment, readers::know);
    floors =
        new FloorExchange(self, environment.raft(), peers, proposer, readers, random.nextLong());
    checkpoints = new CheckpointStore(data, environment);
    sender =
        new CheckpointSender(
            environment, peers, this::pin, () -> applier().undisputedBarrier(), this::scrub);
    changes =
        new MemberChanges(
            self, peers, readers, environment.raft(), random, this::toLeader, shownVoters);
    catchUp = new CatchUp(data, policy, environment, peers, this::report, this::install);
    standing = new StatusReporter(self, environment, peers, checkpoints);
    alarms = environment.alarms();
    Provenance provenance = new Provenance(data);
    comparer =
        new Comparer(self, environment, peers, provenance, dissent, this::outvoted, this::reapply);
    this.applier = applier.apply(comparer, this);
    scrubber = new Scrubber(data, environment, this.applier, this::pin);
    opener = new FolderOpener(self, data, peers, sideJournal, scrubber);
    Reclaimer reclaimer = new Reclaimer(environment, this.applier.store(), this::pinNew);
    space =
        new DiskSpace(
            environment, policy, peers, standing, checkpoints, this.applier.effects(), reclaimer);
    effects = new EffectExchange(self, peers, this.applier, checkpoints, catchUp, provenance);
    this.programs = programs;
    refills =
        new Refills(
            this,
            self,
            environment,
            random,
            data,
            peers,
            standing,
            proposer,
            this.applier,
            provenance,
            checkpoints,
            sideJournal,
            catchUp,
            effects,
            programs);
    formats = new FormatSwitch(self, peers, alarms, programs);
    router =
        new MessageRouter(
            this,
            environment,
            random,
            peers,
            standing,
            this.applier,
            comparer,
            catchUp,
            refills,
            sender,
            changes,
            floors,
            effects,
            formats);
  }

  Applier applier() {
    return applier;
  }

  /** Any thread may call this and the methods down to {@link #status}. */
  @Override
  public Condition condition() {
    return condition;
  }

  boolean diskNearlyFull() {
    return standing.diskNearlyFull();
  }

  long agreements() {
    return comparer.agreements();
  }

  Dissent dissent() {
    return dissent;
  }

  /** Whether this node leads, and has applied all that earlier leaders committed. */
  @Override
  public boolean leads() {
    return applier.applied() >= leadsFrom && !applier.hasSwitched();
  }

  /** A node that is returning waits for a leader's effects, even where its log is committed. */
  boolean isHalted() {
    return condition != Condition.RUNNING || (leader == null && applier.isReturning());
  }

  boolean majorityKeepsUp() {
    return appliedByMajority >= applier.applied() - LEAD_ENTRIES;
  }

  boolean isAnyTrailing() {
    return readers.isAnyTrailing();
  }

  List<Member> readyPeers() {
    return readyPeers;
  }

  boolean hasSlowDisk() {
    return clock.staysSlow();
  }

  boolean isStuck() {
    return condition == Condition.RUNNING && standing.isOld();
  }

  /** Sends an operation on its way to the log. A follower's caller does so itself. */
  void forward(byte[] operation) {
    Member to = leader;
    if (to == null || to.equals(self)) {
      environment.raft().execute(() -> toLeader(new PeerMessage.Forward(operation)));
    } else {
      peers.send(to, new PeerMessage.Forward(operation));
    }
  }

  ClusterStatus status() {
    return standing.status();
  }

  void start() {
    guarded(() -> data.clearScratchBut(data.incoming()));
    new PeerInbox(self, environment, peers, this::guarded, router::handle).listen(this::hungUp);
    guarded(this::tick);
    environment.raft().repeat(TICK_MS, () -> guarded(this::tick));
    // Replies to the first greeting may go into connections that the peers have yet to renew.
    for (int delayMs = REGREET_MS;
        delayMs < TICK_MS && condition == Condition.RECOVERING;
        delayMs += REGREET_MS) {
      environment.raft().schedule(delayMs, () -> guarded(this::report));
    }
  }

  void close() {
    closed = true;
    stop(Condition.STOPPED);
  }

  void toLeader(PeerMessage message) {
    Member to = leader != null ? leader : peers.claimedLeader();
    metLeader |= to != null;
    if (self.equals(to)) {
      guarded(() -> router.handle(self, message));
    } else if (to != null) {
      peers.send(to, message);
    }
  }

  void tellLeader(byte[] note) {
    Member to = leader;
    if (to != null && !to.equals(self) && formats.runsOurProgram(to)) {
      peers.send(to, new PeerMessage.Note(note));
    }
  }

  void readNotesWith(BiConsumer<Member, byte[]> reader) {
    noteReader = reader;
  }

  @Override
  public void told(Member follower, byte[] note) {
    noteReader.accept(follower, note);
  }

  void passLeadTo(Member follower) {
    guarded(
        () -> {
          if (running != null) {
            running.raft().stepAside(each -> each.equals(follower) && peers.hasReturned(each));
          }
        });
  }

  void standAside(boolean aside) {
    standsAside = aside;
    guarded(
        () -> {
          report();
          yieldLead();
        });
  }

  /** A node that has yet to catch up does none of a leader's work, such as running the link. */
  private void yieldLead() {
    if (running != null && shunsLead()) {
      running.raft().stepAside(peers::hasReturned);
    }
  }

  /** See {@link SkipVotes.Keeper}. */
  void keep(Showable showable, Operation.@Nullable Verdict vote) {
    guarded(
        () -> {
          if (running != null) {
            running.log().setShowable(showable);
            running.log().sync();
            if (vote != null) {
              forward(vote.encode());
            }
          }
        });
  }

  void changeMembers(
      @Nullable String leaving,
      @Nullable Member joining,
      Supplier<CompletableFuture<?>> stillWanted,
      CompletableFuture<List<Member>> done) {
    // A replacement depends on the format, which a node learns from its state.
    boolean tooEarly = leaving != null && joining != null && applier.applied() == 0;
    changes.begin(
        random.nextLong(),
        tooEarly ? List.of() : standing.voters(raft()),
        leaving,
        joining,
        stillWanted,
        done);
  }

  /** See {@link Refills#pin}. */
  CompletableFuture<PinnedCheckpoint> pin(boolean fresh) {
    return refills.pin(fresh);
  }

  void scrub() {
    scrubber.hurry();
  }

  private CompletableFuture<PinnedCheckpoint> pinNew() {
    return refills.pinNew();
  }

  @Override
  public @Nullable RaftDriver raft() {
    return running == null ? null : running.raft();
  }

  private @Nullable LogStore log() {
    return running == null ? null : running.log();
  }

  @Override
  public long logBase() {
    return requireNonNull(running).log().base();
  }

  @Override
  public boolean isAstray() {
    return astray != null;
  }

  @Override
  public void send(Member to, PeerMessage message) {
    peers.send(to, message);
  }

  @Override
  public long applied() {
    return applier.applied();
  }

  @Override
  public boolean shunsLead() {
    return standsAside || applier.isReturning();
  }

  @Override
  public boolean wouldLead(Member peer) {
    return peers.hasReturned(peer);
  }

  @Override
  public boolean hasRoom(Member member) {
    return standing.hasRoom(member);
  }

  @Override
  public boolean mayCountFor(Member peer) {
    return requireNonNull(running).mayCountFor(peer);
  }

  @Override
  public boolean mayElect() {
    return requireNonNull(running).mayElect();
  }

  @Override
  public void stepped() {
    Running run = requireNonNull(running);
    RaftDriver driver = run.raft();
    appliedByMajority = driver.appliedByMajority();
    applier.commit(driver.committed());
    floors.takeIfDue(driver);
    if (driver.term() != term || !Objects.equals(driver.leader(), leader)) {
      term = driver.term();
      leader = driver.leader();
      leadsFrom = driver.isLeader() ? driver.last() : Long.MAX_VALUE;
      if (leader != null) {
        metLeader = true;
        LOG.info("{} leads in term {}", leader.name(), term);
        run.metLeader();
        environment.raft().execute(() -> guarded(() -> endWaits(run)));
        environment.state().execute(proposer::resend);
        floors.ask(driver);
        applier.onReturn(Return::askAgain);
      }
      report();
    }
  }

  private void endWaits(Running accepted) {
    if (accepted.equals(running)) {
      accepted.endWaits();
    }
  }

  @Override
  public void cutOff() {
    if (stall.mayPass(environment.raft().nanos()) && readers.reachesAll()) {
      return;
    }
    environment
        .state()
        .execute(
            () -> {
              if (proposer.isCurrent() && applier.applied() >= applier.committed()) {
                proposer.giveUp("this node is cut off from its island's leader; try another");
                readers.strand();
              }
            });
  }

  @Override
  public void cannotHear(Member follower) {
    if (leads()) {
      peers.send(follower, new PeerMessage.Unheard());
    }
  }

  @Override
  public void forgot() {
    outdated("lacks entries that this node acknowledged to the leader");
  }

  @Override
  public void outdated(String why) {
    if (metLeader) {
      floors.lose();
    }
    distrust(why);
  }

  /**
   * Gives up a state that holds the effects of a skipped entry. Call it on the state loop before
   * another view is made, since the peers would help to show that view.
   */
  void overruled() {
    wrongThrough = Long.MAX_VALUE;
    readers.withhold(wrongThrough);
    String why = "holds the effects of a log entry that its island gave up";
    environment.raft().execute(() -> guarded(() -> leaveAstray(why)));
  }

  private void outvoted(String why) {
    if (astray == null) {
      leaveTick = ticks + 1 + LEAVE_TICKS;
    }
    astray = why;
    withhold();
    guarded(this::leaveIfAstray);
  }

  private void withhold() {
    boolean all = astray != null || dissent.coversZones();
    environment.state().execute(() -> readers.withhold(all ? Long.MAX_VALUE : wrongThrough));
  }

  private void reapply() {
    Runnable first = dissent.coversZones() ? this::giveUpViews : () -> {};
    var _ = checkpoints.pinAtLeast(0).thenAccept(pin -> applier.reapply(pin, first));
  }

  /** On the state loop. The fence keeps the views that it has, and takes none a second time. */
  private void giveUpViews() {
    wrongThrough = Math.max(wrongThrough, applier.applied());
    environment.raft().execute(this::withhold);
  }

  /**
   * Takes a node with a wrong state out of the log, once the other members are a majority that can
   * refill it. Until then the island needs this node's log.
   */
  private void leaveIfAstray() {
    if (astray == null) {
      return;
    }
    NodeAlarm.ASTRAY.report(alarms, self, astray);
    if (condition == Condition.RECOVERING
        || (ticks >= leaveTick && standing.othersAreAMajority())) {
      leaveAstray("has a state that " + astray);
      report();
    } else if (running != null) {
      running.raft().stepAside();
    }
  }

  private void leaveAstray(String why) {
    astray = null;
    distrust(why);
    environment.state().execute(() -> wrongThrough = applier.applied());
    comparer.endDispute();
    withhold();
  }

  @Override
  public void removed() {
    guarded(() -> requireNonNull(running).restartRaft());
  }

  @Override
  public void failed(RuntimeException cause) {
    LOG.debug("leaving the log", cause);
    if (cause instanceof DamagedException) {
      if (damagedBefore && standing.othersAreAMajority()) {
        awaitCheckpointOrReread("is damaged (" + cause.getMessage() + ")");
        return;
      }
      damagedBefore = true;
    }
    NodeAlarm.DISK_FAILED.raise(alarms, self, cause.getMessage());
    retryTick = ticks + RETRY_TICKS;
    stop(Condition.STOPPED);
  }

  @Override
  public void failed(LogStore source, RuntimeException cause) {
    if (source.equals(log())) {
      failed(cause);
    }
  }

  @Override
  public void checkpointed(Checkpoint sealed, long logBytes) {
    if (running == null || sealed.position() <= checkpoints.position()) {
      data.discard(sealed.folder(), environment.background());
      return;
    }
    guarded(
        () -> {
          Checkpoint published = data.publish(sealed);
          applier.published(published);
          checkpoints.add(published, logBytes);
          NodeAlarm.CHECKPOINT_FAILED.clear(alarms, self);
          checkpointFails = false;
          space.trimLog(log(), raft());
        });
  }

  @Override
  public void wantsEffects(long after) {
    if (running != null) {
      effects.ask(after, running.raft());
    }
  }

  @Override
  public void checkpointFailed(RuntimeException cause) {
    checkpointFails = true;
    NodeAlarm.CHECKPOINT_FAILED.raise(alarms, self, cause.getMessage());
    checkpoints.failWaiters(
        cause instanceof DamagedException
            ? new Refusal(
                Refusal.Reason.UNAVAILABLE,
                cause.getMessage() + "; the gateway now tries to mend it. Try again in a minute")
            : new Refusal(Refusal.Reason.DISK_FULL, "no checkpoint: " + cause.getMessage()));
  }

  private void guarded(Runnable work) {
    try {
      if (!closed) {
        work.run();
      }
    } catch (UncheckedIOException e) {
      failed(e);
    }
  }

  private void tick() {
    ticks++;
    space.measure();
    if (condition == Condition.STOPPED && ticks >= retryTick && mayStart()) {
      open();
    } else if (ticks >= rereadTick && peers.claimedLeader() == null && !catchUp.isFetching()) {
      rereadPause = Math.min(2 * rereadPause, MAX_REREAD_TICKS);
      stop(Condition.STOPPED);
      open();
    }
    if (running != null) {
      running.tickWaits();
      floors.ask(running.raft());
    }
    yieldLead();
    catchUp.tick();
    if (leader != null && !catchUp.isFetching()) {
      applier.onReturn(Return::tick);
    }
    space.limitEffects();
    LogStore source = log();
    if (source != null) {
      scrubber.tick(checkpoints.bytes(), damage -> failed(source, damage));
    }
    leaveIfAstray();
    comparer.tick(standing.voters(raft()));
    compareIfDue();
    refills.recover();
    space.makeRoom(log(), raft());
    if (running != null) {
      running.tickStamp();
    }
    sender.tick();
    changes.tick(standing.voters(raft()));
    report();
    if (running != null) {
      switchIfDue(running.raft());
    }
  }

  private void switchIfDue(RaftDriver driver) {
    boolean fit =
        astray == null
            && !comparer.isDisputed()
            && !standing.ownDiskNearlyFull()
            && !checkpointFails
            && programs.newestTakesPeers().getAsBoolean();
    formats.tick(driver.voters(), proposer.isCurrent(), fit);
    if (leads()) {
      formats.proposeIfReady(driver, applier.store());
    } else if (programs.isAnothers(checkpoints.format()) && formats.isOwnTurn(driver.voters())) {
      handOver(checkpoints.format());
    }
  }

  @Override
  public void handOver(int format) {
    LOG.info("the program of format {} takes over", format);
    close();
    programs.handOver().accept(format);
  }

  /**
   * Whether to try opening the folder. A node that has never joined answers nothing, so it may try
   * even when its disk is short of room.
   */
  private boolean mayStart() {
    return standing.hasRoomToStart() || !proposer.joined().isDone();
  }

  private void compareIfDue() {
    RaftDriver raft = raft();
    if (raft == null || !leads()) {
      return;
    }
    Operation.Compare slice =
        raft.voters().size() == 1
            ? comparer.leftAlone()
            : comparer.due(applier.applied(), raft.last());
    if (slice != null) {
      raft.append(slice.encode());
    }
  }

  private void open() {
    switch (opener.open(retryTick > 0, !standing.ownDiskNearlyFull())) {
      case FolderOpener.Trusted(LogStore opened, Checkpoint checkpoint) -> run(opened, checkpoint);
      case FolderOpener.Untrusted(NodeAlarm alarm, String why) -> awaitCheckpoint(alarm, why);
      case FolderOpener.Damaged(String why) -> awaitCheckpointOrReread(why);
    }
  }

  private void run(LogStore opened, Checkpoint checkpoint) {
    if (programs.isAnothers(checkpoint.format())) {
      opened.close();
      handOver(checkpoint.format());
      return;
    }
    try {
      running = load(opened, checkpoint);
    } catch (UncheckedIOException e) {
      opened.close();
      throw e;
    }
    running.start();
  }

  private Running load(LogStore opened, Checkpoint checkpoint) {
    checkpoints.reset(checkpoint);
    data.logTwin().keep(opened, self, checkpoint.manifest().mark(), checkpoints::position);
    votes.recall(opened.showable());
    opened.setOwner(self.name());
    Enrolment.record(environment.disk(), self);
    opened.track(applier::applied);
    Restamper restamper =
        new Restamper(
            opened,
            environment,
            peers,
            random,
            () -> data.logTwin().check(opened, checkpoints.position()),
            this::failed);
    if (retryTick > 0) {
      // What failed may have been a read of older entries, which a start does not check.
      opened.dropThrough(checkpoints.position());
    }
    comparer.reset(checkpoints.position());
    applier.load(opened, checkpoint, checkpoints.pin(checkpoint));
    condition = Condition.RUNNING;
    rereadPause = RETRY_TICKS;
    NodeAlarm.DISK_FAILED.clear(alarms, self);
    NodeAlarm.UNTRUSTED_FOLDER.clear(alarms, self);
    return new Running(
        self,
        environment,
        peers,
        opened,
        restamper,
        () -> new RaftDriver(self, opened, environment.raft(), clock, random.nextLong(), this));
  }

  private void stop(Condition next) {
    condition = next;
    rereadTick = Long.MAX_VALUE;
    leadsFrom = Long.MAX_VALUE;
    leader = null;
    NodeAlarm.FIRST_START.clear(alarms, self);
    Running ended = running;
    running = null;
    if (ended != null) {
      ended.stop();
    }
    applier.unload();
    peers.detach();
    sender.endAll();
    checkpoints.failWaiters(new Refusal(Refusal.Reason.UNAVAILABLE, "this node has left the log"));
    if (ended != null) {
      ended.log().close();
    }
  }

  private void distrust(String why) {
    awaitCheckpoint(why);
    try {
      data.distrust();
    } catch (UncheckedIOException e) {
      LOG.warn("could not mark the data folder as old: {}", e.getMessage());
    }
  }

  /**
   * The damage may be a fault that passes, and may have struck those who were to send the state.
   */
  private void awaitCheckpointOrReread(String why) {
    awaitCheckpoint(why);
    rereadTick = ticks + rereadPause;
  }

  private void awaitCheckpoint(String why) {
    awaitCheckpoint(NodeAlarm.UNTRUSTED_FOLDER, why);
  }

  private void awaitCheckpoint(NodeAlarm alarm, String why) {
    stop(Condition.RECOVERING);
    NodeAlarm.DISK_FAILED.clear(alarms, self);
    alarm.raise(alarms, self, why);
  }

  private void install(Checkpoint copy, @Nullable Incarnation name) {
    guarded(() -> refills.install(copy, name));
  }

  @Override
  public void reopen(long position, boolean refilled) {
    LOG.info("installed the checkpoint at {}", position);
    damagedBefore &= !refilled;
    stop(Condition.STOPPED);
    open();
    report();
  }

  private void hungUp(Member peer) {
    if (running != null) {
      running.raft().suspect(peer);
    }
  }

  @Override
  public void report() {
    standing.report(
        condition,
        astray != null,
        shunsLead(),
        comparer.doubt(),
        raft(),
        term,
        leader,
        applier.applied(),
        ReplicatedMachine.NEWEST_FORMAT);
    readyPeers = standing.status().voters().stream().filter(peers::hasReturned).toList();
    readers.excuse(standing.status().voters().stream().filter(peers::standsAside).toList());
    if (standing.isUnlisted()) {
      readers.strand();
    }
  }
}
