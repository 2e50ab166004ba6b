package interisland.cluster.raft;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.health.Alarms;
import interisland.base.health.Refusal;
import interisland.base.store.DamagedException;
import interisland.base.store.UnwritableException;
import interisland.cluster.raft.ClusterStatus.Condition;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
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
 * any        -> (ended)     the folder has gone to the next program; see {@link Switch}
 * </pre>
 *
 * A fresh checkpoint follows an entry that was proposed after this node fell silent. A majority
 * committed that entry without it, so the checkpoint holds all that it may have acknowledged, and
 * no vote that it has forgotten can still elect a leader who lacks any of that.
 */
final class Participant implements RaftDriver.Owner, Applier.Listener, Switch.Owner {
  private static final int TICK_MS = 500;

  private static final int RETRY_TICKS = 4;

  /** Over twice {@link Peers#FRESH_MS}, so that of two who would leave, one hears the other. */
  private static final int LEAVE_TICKS = 3;

  private static final long MAX_EFFECT_BYTES = 1L << 30;

  /** How many entries a majority may have yet to apply while long work goes on. */
  private static final int LEAD_ENTRIES = 24;

  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

  private final Member self;
  private final Environment around;
  private final CheckpointPolicy policy;
  private final DataFolder data;
  private final Proposer proposer;
  private final SideJournal sideJournal;
  private final LongConsumer withholder;
  private final Runnable stranded;
  private final Applier applier;
  private final Provenance provenance;
  private final Dissent dissent = new Dissent(this::withhold);
  private final Comparer comparer;
  private final Scrubber scrubber;
  private final Reclaimer reclaimer;
  private final RandomGenerator random;
  private final RaftClock clock;
  private final Peers peers;
  private final CheckpointStore shelf;
  private final CheckpointSender sender;
  private final MemberChanges changes;
  private final CatchUp catchUp;
  private final StatusReporter standing;
  private final Alarms alarms;
  private final IntSupplier format;

  /** All null on a node that has no next program. */
  private final @Nullable Successor successor;

  private final @Nullable SwitchTrial trial;
  private final @Nullable Switch switching;

  private volatile Condition condition = Condition.STOPPED;
  private volatile long leadsFrom = Long.MAX_VALUE;
  private volatile long appliedByMajority;
  private volatile @Nullable Member leader;

  private @Nullable LogStore log;
  private @Nullable RaftDriver raft;
  private @Nullable Restamper restamper;
  private int term;

  private long ticks;
  private long retryTick;
  private long leaveTick;

  /** For a folder that was vouched for, until it has a leader. */
  private @Nullable Objections objections;

  private boolean closed;

  /** Whether damage has been met since the folder began. */
  private boolean damagedBefore;

  /** What is wrong with the state, until the node has left the log to be refilled. */
  private @Nullable String astray;

  /** The last position of a state that was given up as wrong. The state loop owns it. */
  private long wrongThrough = -1;

  Participant(
      Member self,
      List<Member> seeds,
      Environment around,
      CheckpointPolicy policy,
      DataFolder data,
      Proposer proposer,
      BiFunction<Comparer, Applier.Listener, Applier> applier,
      Supplier<CompletableFuture<List<Member>>> shownVoters,
      SideJournal sideJournal,
      @Nullable Successor successor,
      LongConsumer withholder,
      Runnable stranded,
      IntSupplier format,
      long seed) {
    this.self = self;
    this.around = around;
    this.policy = policy;
    this.data = data;
    this.format = format;
    this.proposer = proposer;
    this.sideJournal = sideJournal;
    this.withholder = withholder;
    this.stranded = stranded;
    random = new SplittableRandom(seed);
    clock = new RaftClock(around.raft());
    peers = new Peers(self, seeds, around);
    shelf = new CheckpointStore(data, around);
    sender = new CheckpointSender(around, peers, this::pin, this::scrub);
    changes =
        new MemberChanges(self, peers, around.raft(), random, this::toLeader, shownVoters, format);
    catchUp =
        new CatchUp(data, around, peers, (copy, fresh) -> guarded(() -> install(copy, fresh)));
    standing =
        new StatusReporter(
            self,
            around,
            peers,
            shelf,
            successor == null ? ReplicatedMachine.NEWEST_FORMAT : Successor.FORMAT);
    this.successor = successor;
    Conversions conversions =
        successor == null ? null : new Conversions(data, around, successor, random);
    trial = conversions == null ? null : new SwitchTrial(self, around, peers, shelf, conversions);
    switching = conversions == null ? null : new Switch(self, around, peers, conversions, this);
    alarms = around.alarms();
    provenance = new Provenance(data, format);
    comparer =
        new Comparer(
            self, around, peers, provenance, dissent, format, this::outvoted, this::reapply);
    this.applier = applier.apply(comparer, this);
    scrubber = new Scrubber(data, around, this.applier, this::pin);
    reclaimer = new Reclaimer(around, this.applier.store(), this::pinNew);
  }

  Applier applier() {
    return applier;
  }

  /** Any thread may call this and the next seven. */
  @Override
  public Condition condition() {
    return condition;
  }

  boolean diskNearlyFull() {
    return standing.diskNearlyFull();
  }

  Dissent dissent() {
    return dissent;
  }

  /** Whether this node leads, and has applied all that earlier leaders committed. */
  boolean leads() {
    return applier.applied() >= leadsFrom;
  }

  /** A node that is returning waits for a leader's effects, even where its log is committed. */
  boolean isHalted() {
    return condition != Condition.RUNNING || (leader == null && applier.isReturning());
  }

  boolean majorityKeepsUp() {
    return appliedByMajority >= applier.applied() - LEAD_ENTRIES;
  }

  /** Sends an operation on its way to the log. A follower's caller does so itself. */
  void forward(byte[] operation) {
    Member to = leader;
    if (to == null || to.equals(self)) {
      around.raft().execute(() -> toLeader(new PeerMessage.Forward(operation)));
    } else {
      peers.send(to, new PeerMessage.Forward(operation));
    }
  }

  ClusterStatus status() {
    return standing.status();
  }

  void start() {
    guarded(data::clearScratch);
    new PeerInbox(self, around, peers, this::guarded, this::handle, this::peerSwitched)
        .listen(this::hungUp);
    guarded(this::tick);
    around.raft().repeat(TICK_MS, () -> guarded(this::tick));
  }

  void close() {
    closed = true;
    stop(Condition.STOPPED);
  }

  void toLeader(PeerMessage message) {
    Member to = leader != null ? leader : peers.claimedLeader();
    if (self.equals(to)) {
      guarded(() -> handle(self, message));
    } else if (to != null) {
      peers.send(to, message);
    }
  }

  void changeMembers(
      @Nullable String leaving, @Nullable Member joining, CompletableFuture<List<Member>> done) {
    // A replacement depends on the format, which a node learns from its state.
    boolean tooEarly = leaving != null && joining != null && applier.applied() == 0;
    changes.begin(
        random.nextLong(), tooEarly ? List.of() : standing.voters(raft), leaving, joining, done);
  }

  /** Pins the newest checkpoint; if fresh, one past an entry that is committed after this call. */
  CompletableFuture<PinnedCheckpoint> pin(boolean fresh) {
    if (!fresh) {
      return shelf.pinAtLeast(0);
    }
    return sideJournal
        .gather()
        .get()
        .thenCompose(_ -> pinNew())
        .whenCompleteAsync((_, _) -> {}, around.raft());
  }

  void scrub() {
    scrubber.hurry();
  }

  private CompletableFuture<PinnedCheckpoint> pinNew() {
    return proposer
        .submit(new Operation.Item(Operation.Item.Kind.BARRIER, new byte[0]))
        .whenCompleteAsync((_, _) -> {}, around.raft())
        .thenCompose(
            position -> {
              if (condition != Condition.RUNNING) {
                throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node has left the log");
              }
              return checkpoint((Long) position);
            });
  }

  @Override
  public CompletableFuture<PinnedCheckpoint> checkpoint(long position) {
    applier.requestCheckpoint(position);
    return shelf.pinAtLeast(position);
  }

  /** Any thread may call. */
  String switchAwaits() {
    return applier.finalEntry() == null
        ? SwitchReadiness.awaited(self, status())
        : SwitchReadiness.UNDER_WAY;
  }

  CompletableFuture<List<Member>> trySwitch() {
    if (trial == null) {
      throw new Refusal(
          Refusal.Reason.CONFLICT,
          self.name() + " has no later version to switch to; install its package first");
    }
    if (condition != Condition.RUNNING) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up");
    }
    if (isSwitchOrdered()) {
      return CompletableFuture.completedFuture(List.of());
    }
    SwitchReadiness.require(self, status());
    return trial.call(
        status().voters(),
        () -> proposer.submit(new Operation.Item(Operation.Item.Kind.BARRIER, SwitchTrial.MARK)));
  }

  private boolean isSwitchOrdered() {
    return applier.applied() > 0 && SwitchStage.of(applier.store()) != SwitchStage.OPEN;
  }

  @Override
  public void trialCalled(
      Member caller, long position, CompletableFuture<Map<String, Long>> digest) {
    if (trial != null && condition == Condition.RUNNING) {
      trial.begin(caller, position, digest, this::checkpoint);
    }
  }

  @Override
  public void reachedFinalEntry() {
    if (switching == null) {
      NodeAlarm.NO_SUCCESSOR.raise(alarms, self, null);
    } else {
      guarded(switching::advance);
    }
  }

  private void peerSwitched(Switched answer) {
    if (switching == null) {
      NodeAlarm.NO_SUCCESSOR.report(alarms, self, null);
    } else {
      switching.heard(answer);
    }
  }

  @Override
  public boolean isAstray() {
    return astray != null;
  }

  @Override
  public @Nullable Mark finalEntry() {
    return applier.finalEntry();
  }

  @Override
  public long checkpointed() {
    return shelf.position();
  }

  @Override
  public CompletableFuture<Map<String, Long>> digest() {
    return applier.digestFinalState();
  }

  @Override
  public void agreed(long position) {
    // A node that has restarted can open no session now, and needs none to know the newest view.
    around.state().execute(() -> proposer.joined().complete(position));
  }

  @Override
  public void handOver(@Nullable Checkpoint converted, String mark) {
    guarded(
        () -> {
          stop(Condition.STOPPED);
          data.handOver(converted, mark, random.nextLong());
          leaveToSuccessor();
        });
  }

  private void leaveToSuccessor() {
    if (successor == null) {
      NodeAlarm.NO_SUCCESSOR.raise(alarms, self, null);
    } else {
      closed = true;
      successor.takeOver();
    }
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
  public boolean hasRoom(Member member) {
    return standing.hasRoom(member);
  }

  @Override
  public boolean mayCountFor(Member peer) {
    return objections == null || objections.allow(peer, around.raft().nanos());
  }

  @Override
  public void stepped() {
    RaftDriver driver = requireNonNull(raft);
    appliedByMajority = driver.appliedByMajority();
    applier.commit(driver.committed());
    if (driver.term() != term || !Objects.equals(driver.leader(), leader)) {
      term = driver.term();
      leader = driver.leader();
      leadsFrom = driver.isLeader() ? driver.last() : Long.MAX_VALUE;
      if (leader != null) {
        LOG.info("{} leads in term {}", leader.name(), term);
        if (objections != null) {
          objections = null;
          around.raft().execute(() -> guarded(this::endVouching));
        }
        around.state().execute(proposer::resend);
        applier.onReturn(Return::askAgain);
      }
      report();
    }
  }

  private void endVouching() {
    if (log != null && objections == null) {
      log.setVouched(false);
    }
  }

  @Override
  public void cutOff() {
    around
        .state()
        .execute(
            () -> {
              if (proposer.isCurrent() && applier.applied() >= applier.committed()) {
                proposer.giveUp("this node is cut off from its island's leader; try another");
                stranded.run();
              }
            });
  }

  @Override
  public void cannotHear(Member follower) {
    if (leads() && format.getAsInt() > 3) {
      peers.send(follower, new PeerMessage.Unheard());
    }
  }

  @Override
  public void forgot() {
    distrust("lacks entries that this node acknowledged to the leader");
  }

  void overruled() {
    guarded(() -> leaveAstray("holds the effects of a log entry that its island gave up"));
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
    around.state().execute(() -> withholder.accept(all ? Long.MAX_VALUE : wrongThrough));
  }

  private void reapply() {
    var _ = shelf.pinAtLeast(0).thenAccept(applier::reapply);
  }

  /** While the others have no majority to refill it, the island needs this node's log. */
  private void leaveIfAstray() {
    if (astray == null) {
      return;
    }
    NodeAlarm.ASTRAY.report(alarms, self, astray);
    if (condition == Condition.RECOVERING
        || (ticks >= leaveTick && standing.othersAreAMajority())) {
      leaveAstray("has a state that " + astray);
      report();
    } else if (raft != null) {
      raft.stepAside();
    }
  }

  private void leaveAstray(String why) {
    astray = null;
    distrust(why);
    around.state().execute(() -> wrongThrough = applier.applied());
    comparer.endDispute();
    withhold();
  }

  @Override
  public void removed() {
    guarded(this::startRaft);
  }

  @Override
  public void failed(RuntimeException cause) {
    LOG.debug("leaving the log", cause);
    if (cause instanceof LaterFormatException && successor != null) {
      // The folder has lost its mark.
      guarded(
          () -> {
            stop(Condition.STOPPED);
            data.markAsSuccessors();
            leaveToSuccessor();
          });
      return;
    }
    if (cause instanceof DamagedException) {
      if (damagedBefore && standing.othersAreAMajority()) {
        awaitCheckpoint("is damaged (" + cause.getMessage() + ")");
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
    if (source.equals(log)) {
      failed(cause);
    }
  }

  @Override
  public void checkpointed(Checkpoint sealed, long logBytes) {
    if (log == null || sealed.position() <= shelf.position()) {
      data.discard(sealed.folder(), around.background());
      return;
    }
    guarded(
        () -> {
          Checkpoint published = data.publish(sealed);
          applier.published(published);
          shelf.add(published, logBytes);
          NodeAlarm.CHECKPOINT_FAILED.clear(alarms, self);
          trimLog();
        });
  }

  @Override
  public void wantsEffects(long after) {
    if (self.equals(leader) || format.getAsInt() < 2) {
      applier.onReturn(Return::end);
    } else if (leader != null) {
      peers.send(leader, new PeerMessage.WantEffects(after, catchUp.wantsShortcut()));
    }
  }

  @Override
  public void checkpointFailed(RuntimeException cause) {
    NodeAlarm.CHECKPOINT_FAILED.raise(alarms, self, cause.getMessage());
    shelf.failWaiters(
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
    standing.measureDisk();
    shelf.allowSpare(!standing.wantsRoom());
    if (condition == Condition.STOPPED && ticks >= retryTick && mayStart()) {
      open();
    }
    if (objections != null) {
      objections.look(around.raft().nanos());
    }
    if (trial != null && switching != null) {
      trial.tick();
      switching.tick();
    }
    if (closed) {
      return;
    }
    catchUp.tick();
    if (leader != null && !catchUp.isFetching()) {
      applier.onReturn(Return::tick);
    }
    applier
        .effects()
        .keep(
            standing.ownDiskNearlyFull()
                ? 0
                : Math.clamp(shelf.bytes(), policy.keptLogBytes() / 2, MAX_EFFECT_BYTES),
            shelf.position());
    LogStore source = log;
    if (source != null) {
      scrubber.tick(shelf.bytes(), damage -> failed(source, damage));
    }
    leaveIfAstray();
    comparer.tick(standing.voters(raft));
    compareIfDue();
    recover();
    makeRoom();
    if (restamper != null) {
      restamper.tick(applier.applied());
    }
    sender.tick();
    changes.tick(standing.voters(raft));
    report();
  }

  /** A node that has never joined answers nothing, so it loses nothing by a try. */
  private boolean mayStart() {
    return standing.hasRoomToStart() || !proposer.joined().isDone();
  }

  private void makeRoom() {
    if (raft != null && standing.wantsRoom()) {
      reclaimer.tick(requireNonNull(log).store(), shelf.bytesToWrite());
    }
    if (standing.ownDiskNearlyFull()) {
      trimLog();
      around.state().execute(applier.effects()::trim);
      if (raft != null && standing.majorityHasRoom(raft.voters())) {
        raft.stepAside();
      }
    }
  }

  private void compareIfDue() {
    if (raft == null || !leads()) {
      return;
    }
    if (raft.voters().size() == 1) {
      comparer.leftAlone();
    } else if (format.getAsInt() > 2) {
      Operation.Compare slice = comparer.due(applier.applied(), raft.last());
      if (slice != null) {
        raft.append(slice.encode());
      }
    }
  }

  private void open() {
    // Otherwise a quota, a read-only disk or a wrong owner would pass for damage.
    data.checkWritable();
    data.finishReplacing();
    if (data.isSuccessors()) {
      leaveToSuccessor();
      return;
    }
    DataFolder.Contents contents;
    try {
      if (data.isEmpty()) {
        awaitCheckpoint("is empty");
        return;
      }
      peers.setCluster(data.newestCheckpoint().manifest().cluster());
      contents = retryTick > 0 ? data.open() : data.openQuickly();
      if (retryTick > 0 && !standing.ownDiskNearlyFull()) {
        contents = data.withLogRewritten(contents);
      }
      scrubber.opened();
    } catch (UnwritableException e) {
      throw e;
    } catch (MalformedException | UncheckedIOException e) {
      if (data.mendCheckpoint() || data.dropDamagedCheckpoint()) {
        open();
      } else {
        awaitCheckpoint("is damaged (" + e.getMessage() + ")");
      }
      return;
    }
    LogStore opened = contents.log();
    log = opened;
    peers.recall(opened);
    if (!opened.mayBelongTo(self)) {
      awaitCheckpoint("is another member's");
      return;
    }
    if (data.isRefuted() || !opened.stamp().isIntact(around.disk())) {
      awaitCheckpoint("is not the one that it last ran on");
      return;
    }
    Optional<String> damage = sideJournal.damage().get();
    if (damage.isPresent()) {
      awaitCheckpoint(NodeAlarm.DAMAGED_JOURNAL, damage.get());
      return;
    }
    opened.setOwner(self.name());
    restamper = new Restamper(opened, around, peers, random, this::failed);
    shelf.reset(contents.checkpoint());
    if (retryTick > 0) {
      // What failed may have been a read of older entries, which a start does not check.
      opened.dropThrough(shelf.position());
    }
    comparer.reset(shelf.position());
    applier.load(opened, contents.checkpoint(), shelf.pin(contents.checkpoint()));
    condition = Condition.RUNNING;
    NodeAlarm.DISK_FAILED.clear(alarms, self);
    NodeAlarm.UNTRUSTED_FOLDER.clear(alarms, self);
    objections = opened.isVouched() ? new Objections(peers, opened.latestVoters()) : null;
    startRaft();
  }

  private void startRaft() {
    raft = new RaftDriver(self, requireNonNull(log), around.raft(), clock, random.nextLong(), this);
    raft.start();
  }

  private void stop(Condition next) {
    condition = next;
    leadsFrom = Long.MAX_VALUE;
    leader = null;
    objections = null;
    if (raft != null) {
      raft.stop();
      raft = null;
    }
    if (restamper != null) {
      restamper.stop();
      restamper = null;
    }
    applier.unload();
    peers.detach();
    sender.endAll();
    shelf.failWaiters(new Refusal(Refusal.Reason.UNAVAILABLE, "this node has left the log"));
    if (log != null) {
      log.close();
      log = null;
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

  private void awaitCheckpoint(String why) {
    awaitCheckpoint(NodeAlarm.UNTRUSTED_FOLDER, why);
  }

  private void awaitCheckpoint(NodeAlarm alarm, String why) {
    stop(Condition.RECOVERING);
    NodeAlarm.DISK_FAILED.clear(alarms, self);
    alarm.raise(alarms, self, why);
  }

  private void recover() {
    Member source = condition == Condition.RECOVERING ? peers.claimedLeader() : null;
    if (source != null) {
      catchUp.from(source, new PeerMessage.Fetch(random.nextLong(), true));
    }
  }

  private void install(Checkpoint copy, boolean fresh) {
    if (fresh && condition == Condition.RECOVERING) {
      provenance.copying();
      data.refill(copy, random.nextLong());
      damagedBefore = false;
    } else if (!fresh
        && raft != null
        && copy.position() > (proposer.isCurrent() ? raft.committed() : reached())) {
      provenance.copying();
      data.publish(copy);
    } else {
      return;
    }
    LOG.info("installed the checkpoint at {}", copy.position());
    stop(Condition.STOPPED);
    open();
    report();
  }

  private void hungUp(Member peer) {
    if (raft != null) {
      raft.suspect(peer);
    }
  }

  private void handle(Member from, PeerMessage message) {
    RaftDriver driver = raft;
    switch (message) {
      case PeerMessage.Hello hello when !peers.confirms(hello.yours()) ->
          distrust("is older than " + from.name() + " remembers");
      case PeerMessage.Hello hello -> {
        if (standing.voters(driver).contains(from)) {
          comparer.greeted(from, hello.doubt());
        }
        recover();
      }
      case PeerMessage.Offer offer -> catchUp.offered(offer);
      case PeerMessage.Chunk chunk -> catchUp.received(chunk);
      case PeerMessage.ChangeRefused refusal -> changes.refused(refusal);
      case PeerMessage.Noted reply -> changes.noted(reply, standing.voters(driver));
      case PeerMessage.Progress progress when trial != null && progress.trial() ->
          trial.heard(from, progress);
      case PeerMessage.Progress progress when switching != null -> switching.heard(from, progress);
      case PeerMessage.AskApplied ask ->
          around.state().execute(() -> applier.witnesses().heard(from, ask));
      case PeerMessage.HasApplied reply ->
          around.state().execute(() -> applier.witnesses().heard(from, reply));
      default -> {
        if (driver != null) {
          handleRunning(from, message, driver);
        }
      }
    }
  }

  private void handleRunning(Member from, PeerMessage message, RaftDriver driver) {
    switch (message) {
      case PeerMessage.Raft(byte[] bytes) -> driver.receive(from, bytes);
      case PeerMessage.Unheard _ -> driver.unheardBy(from);
      case PeerMessage.Forward(byte[] operation) -> driver.append(operation);
      case PeerMessage.Behind(long base) when driver.committed() < base ->
          catchUp.from(from, new PeerMessage.Fetch(random.nextLong(), false));
      case PeerMessage.WantEffects want -> peers.send(from, answer(want));
      case PeerMessage.EffectFrames(long after, byte[] frames) -> {
        if (frames.length > 0 && applier.isReturning()) {
          provenance.copying();
        }
        applier.onReturn(way -> way.received(after, frames));
      }
      case PeerMessage.Shortcut(long checkpoint)
          when applier.isReturning() && catchUp.wantsShortcut() && reached() < checkpoint ->
          catchUp.from(from, new PeerMessage.Fetch(random.nextLong(), false));
      case PeerMessage.Fetch request when astray == null -> sender.fetch(from, request);
      case PeerMessage.Read read -> sender.read(from, read);
      case PeerMessage.Unsound(long transfer) -> sender.unsound(from, transfer);
      case PeerMessage.Digest digest -> comparer.heard(from, digest);
      case PeerMessage.RollCall(long nonce) -> peers.send(from, new PeerMessage.Present(nonce));
      case PeerMessage.Present(long nonce) -> changes.present(from, nonce);
      case PeerMessage.Change change when driver.isLeader() && isSwitchOrdered() ->
          changes.refuse(from, change.request(), Proposer.SWITCHING);
      case PeerMessage.AskNoted ask when leads() ->
          changes.asked(from, ask, driver, applier.store());
      case PeerMessage.Change change when driver.isLeader() ->
          changes.asked(from, change, driver, requireNonNull(log).base());
      default -> {}
    }
  }

  private PeerMessage answer(PeerMessage.WantEffects want) {
    if (comparer.isDisputed() || astray != null) {
      // The node must hear of the doubt before it answers clients.
      report();
      // A node that applies the log itself can settle who is right.
      return new PeerMessage.EffectFrames(want.after(), new byte[0]);
    }
    EffectLog effects = applier.effects();
    return want.mayFetch() && want.after() < shelf.position() && effects.isTooFarBack(want.after())
        ? new PeerMessage.Shortcut(shelf.position())
        : new PeerMessage.EffectFrames(want.after(), effects.read(want.after()));
  }

  private void trimLog() {
    if (log != null) {
      long needed = peers.lowestCommitted(standing.voters(raft), log.base());
      log.dropThrough(
          shelf.droppable(standing.ownDiskNearlyFull() ? 0 : policy.keptLogBytes(), needed));
    }
  }

  /** How far the state is, or will be once the checkpoint has been restored. */
  private long reached() {
    return Math.max(applier.applied(), shelf.position());
  }

  private void report() {
    standing.report(
        condition,
        astray != null,
        comparer.doubt(),
        raft,
        term,
        leader,
        applier.applied(),
        format.getAsInt());
  }
}
