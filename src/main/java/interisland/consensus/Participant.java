package interisland.consensus;

import static java.util.Objects.requireNonNull;

import interisland.codec.MalformedException;
import interisland.consensus.ClusterStatus.Condition;
import interisland.health.Refusal;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in the log, on the raft loop. It runs Raft only over a folder that it trusts.
 *
 * <pre>
 * STOPPED    -> RUNNING     the folder is sound, and is the one that it last ran on
 * STOPPED    -> RECOVERING  it is empty, damaged or a copy
 * RUNNING    -> RECOVERING  a peer remembers more of this node than the folder does
 * RUNNING    -> STOPPED     the disk failed; tried again once it has room
 * RECOVERING -> RUNNING     a fresh checkpoint has replaced the folder
 * </pre>
 *
 * A fresh checkpoint follows an entry that was proposed after this node fell silent. A majority
 * committed that entry without it, so the checkpoint holds all that it may have acknowledged, and
 * no vote that it has forgotten can still elect a leader who lacks any of that.
 */
final class Participant implements RaftDriver.Owner, Applier.Listener {
  private static final int TICK_MS = 500;
  private static final int STAMP_TICKS = 2;
  private static final int RETRY_TICKS = 4;
  private static final long MAX_INBOX_BYTES = 32 << 20;

  /** Clients are refused below this, plus room for two checkpoints. */
  private static final long RESERVE_BYTES = 256 << 20;

  /** A stopped node starts again above this. */
  private static final long RESUME_BYTES = 64 << 20;

  private static final String DISK_FAILED = "disk-failed";
  private static final String DISK_NEARLY_FULL = "disk-nearly-full";
  private static final String UNTRUSTED = "untrusted-folder";
  private static final String CHECKPOINT_FAILED = "checkpoint-failed";
  private static final String NOT_A_MEMBER = "not-a-member";
  private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

  private final Member self;
  private final Surroundings around;
  private final CheckpointPolicy policy;
  private final DataFolder data;
  private final Proposer proposer;
  private final Applier applier;
  private final RandomGenerator random;
  private final RaftClock clock;
  private final Peers peers;
  private final CheckpointShelf shelf;
  private final CheckpointSender sender;
  private final MemberChanges changes;
  private final AtomicLong inboxBytes = new AtomicLong();

  private volatile Condition condition = Condition.STOPPED;
  private volatile boolean diskNearlyFull;
  private volatile long leadsFrom = Long.MAX_VALUE;
  private volatile ClusterStatus status =
      new ClusterStatus("", Condition.STOPPED, 0, null, 0, 0, 0, false, List.of(), List.of());

  private @Nullable LogStore log;
  private @Nullable RaftDriver raft;
  private @Nullable CheckpointFetch fetch;
  private @Nullable Member leader;
  private int term;
  private boolean ownDiskNearlyFull;
  private long stampedAppends;
  private long ticks;
  private long retryTick;
  private boolean closed;

  Participant(
      Member self,
      List<Member> seeds,
      Surroundings around,
      CheckpointPolicy policy,
      DataFolder data,
      Proposer proposer,
      Function<Applier.Listener, Applier> applier,
      long seed) {
    this.self = self;
    this.around = around;
    this.policy = policy;
    this.data = data;
    this.proposer = proposer;
    random = new SplittableRandom(seed);
    clock = new RaftClock(around.raft());
    peers = new Peers(self, seeds, around);
    shelf = new CheckpointShelf(data, around);
    sender = new CheckpointSender(around, peers, this::pin, this::failed);
    changes = new MemberChanges(self, peers, this::toLeader);
    this.applier = applier.apply(this);
  }

  Applier applier() {
    return applier;
  }

  /** Any thread may call this and the next three. */
  Condition condition() {
    return condition;
  }

  boolean diskNearlyFull() {
    return diskNearlyFull;
  }

  /** Whether this node leads, and has applied all that earlier leaders committed. */
  boolean leads() {
    return applier.applied() >= leadsFrom;
  }

  ClusterStatus status() {
    return status;
  }

  void start() {
    guarded(data::clearScratch);
    around
        .network()
        .listen(
            bytes -> {
              if (inboxBytes.get() < MAX_INBOX_BYTES) {
                inboxBytes.addAndGet(bytes.length);
                around
                    .raft()
                    .execute(
                        () -> {
                          inboxBytes.addAndGet(-bytes.length);
                          guarded(() -> receive(bytes));
                        });
              }
            });
    guarded(this::tick);
    around.raft().repeat(TICK_MS, () -> guarded(this::tick));
  }

  void close() {
    closed = true;
    stop(Condition.STOPPED);
  }

  void toLeader(Message message) {
    Member to = leader != null ? leader : peers.claimedLeader();
    if (self.equals(to)) {
      guarded(() -> handle(self, message));
    } else if (to != null) {
      peers.send(to, message);
    }
  }

  void changeMembers(
      @Nullable String leaving, @Nullable Member joining, CompletableFuture<List<Member>> done) {
    changes.begin(random.nextLong(), voters(), leaving, joining, done);
  }

  /** Pins the newest checkpoint; if fresh, one past an entry that is committed after this call. */
  CompletableFuture<PinnedCheckpoint> pin(boolean fresh) {
    if (!fresh) {
      return shelf.pinAtLeast(0);
    }
    return proposer
        .submit(new Operation.Item(Operation.Item.Kind.BARRIER, new byte[0]))
        .whenCompleteAsync((_, _) -> {}, around.raft())
        .thenCompose(
            position -> {
              if (condition != Condition.RUNNING) {
                throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node has left the log");
              }
              applier.requestCheckpoint((Long) position);
              return shelf.pinAtLeast((Long) position);
            });
  }

  @Override
  public void send(Member to, Message message) {
    peers.send(to, message);
  }

  @Override
  public void stepped() {
    RaftDriver driver = requireNonNull(raft);
    applier.commit(driver.committed());
    if (driver.term() != term || !Objects.equals(driver.leader(), leader)) {
      term = driver.term();
      leader = driver.leader();
      leadsFrom = driver.isLeader() ? driver.last() : Long.MAX_VALUE;
      if (leader != null) {
        LOG.info("{} leads in term {}", leader.name(), term);
        around.state().execute(proposer::resend);
      }
      report();
    }
  }

  @Override
  public void forgot() {
    distrust("the leader holds its acknowledgement of entries that are not in it");
  }

  @Override
  public void removed() {
    guarded(this::startRaft);
  }

  @Override
  public void failed(RuntimeException cause) {

    LOG.debug("leaving the log", cause);
    around
        .alarms()
        .raise(
            DISK_FAILED,
            self.name(),
            "it takes no part in the log until its disk works and has room: " + cause.getMessage());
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
      shelf.discard(sealed.folder());
      return;
    }
    guarded(
        () -> {
          Checkpoint published = data.publish(sealed);
          applier.published(published);
          shelf.add(published, logBytes);
          around.alarms().clear(CHECKPOINT_FAILED, self.name());
          trimLog();
        });
  }

  @Override
  public void checkpointFailed(RuntimeException cause) {
    String why = "a checkpoint could not be written: " + cause.getMessage();
    around.alarms().raise(CHECKPOINT_FAILED, self.name(), why);
    shelf.failWaiters(new Refusal(Refusal.Reason.DISK_FULL, why));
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
    long free = around.disk().freeBytes();
    ownDiskNearlyFull = free < RESERVE_BYTES + 2 * shelf.bytesToWrite();
    alarm(
        ownDiskNearlyFull,
        DISK_NEARLY_FULL,
        "it has " + (free >> 20) + " MiB free, and refuses updates and new tickets");
    if (condition == Condition.STOPPED && ticks >= retryTick && free >= RESUME_BYTES) {
      open();
    }
    if (fetch != null) {
      fetch.tick();
    }
    recover();
    if (ownDiskNearlyFull) {
      trimLog();
    }
    if (ticks % STAMP_TICKS == 0) {
      restamp();
    }
    sender.tick();
    changes.tick(voters());
    report();
  }

  private void open() {
    if (data.isEmpty()) {
      awaitCheckpoint("it is empty");
      return;
    }
    DataFolder.Contents contents;
    try {
      peers.setCluster(data.newestCheckpoint().manifest().cluster());
      contents = data.open();
    } catch (MalformedException | UncheckedIOException e) {
      awaitCheckpoint("it is damaged (" + e.getMessage() + ")");
      return;
    }
    LogStore opened = contents.log();
    log = opened;
    if (!opened.stamp().isIntact(around.disk())) {
      awaitCheckpoint("it is not the one that this node last ran on");
      return;
    }
    Incarnation incarnation = opened.start(random.nextLong());
    Stamp.create(around.disk(), opened.stamp().number() + 1).apply(around.disk(), opened);
    stampedAppends = 0;
    peers.attach(opened, incarnation);
    shelf.reset(contents.checkpoint());
    if (retryTick > 0) {
      // What failed may have been a read of older entries, which a start does not check.
      opened.dropThrough(shelf.position());
    }
    applier.load(opened, contents.checkpoint());
    condition = Condition.RUNNING;
    around.alarms().clear(DISK_FAILED, self.name());
    around.alarms().clear(UNTRUSTED, self.name());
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
    if (raft != null) {
      raft.stop();
      raft = null;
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
    stop(Condition.RECOVERING);
    around.alarms().clear(DISK_FAILED, self.name());
    around
        .alarms()
        .raise(
            UNTRUSTED,
            self.name(),
            "the node cannot count on "
                + around.disk().root()
                + ": "
                + why
                + ". It waits for a majority of the other members to send it their state");
  }

  private void recover() {
    Member source = condition == Condition.RECOVERING ? peers.claimedLeader() : null;
    if (source != null) {
      fetchFrom(source, true);
    }
  }

  private void fetchFrom(Member source, boolean fresh) {
    if (fetch != null || ticks < retryTick) {
      return;
    }
    LOG.info("fetching a checkpoint from {}", source.name());
    Path folder = data.newScratch("incoming");
    fetch =
        new CheckpointFetch(
            source, new Message.Fetch(random.nextLong(), fresh), folder, around, peers);
    fetch
        .result()
        .whenComplete(
            (copy, failure) -> {
              fetch = null;
              if (failure == null) {
                guarded(() -> install(copy, fresh));
              } else {
                LOG.warn("no checkpoint came from {}: {}", source.name(), failure.getMessage());
                retryTick = ticks + RETRY_TICKS;
              }
              shelf.discard(folder);
            })
        .exceptionally(
            failure -> {
              LOG.debug("a fetch ended", failure);
              return null;
            });
  }

  private void install(Checkpoint copy, boolean fresh) {
    if (fresh && condition == Condition.RECOVERING) {
      data.begin(copy, random.nextLong());
    } else if (!fresh && raft != null && copy.position() > raft.committed()) {
      data.publish(copy);
    } else {
      return;
    }
    LOG.info("installed the checkpoint at {}", copy.position());
    stop(Condition.STOPPED);
    open();
    report();
  }

  private void receive(byte[] bytes) {
    try {
      Envelope envelope = Envelope.decode(bytes);
      if (peers.admit(envelope)) {
        handle(envelope.sender(), envelope.message());
      }
    } catch (MalformedException e) {
      around
          .alarms()
          .raise(
              "peer-protocol", self.name(), "a peer's message cannot be read: " + e.getMessage());
    }
  }

  private void handle(Member from, Message message) {
    RaftDriver driver = raft;
    switch (message) {
      case Message.Hello hello when !peers.confirms(hello.yours()) ->
          distrust(from.name() + " remembers a later start of this node");
      case Message.Hello _ -> recover();
      case Message.Offer offer when fetch != null -> fetch.offered(offer);
      case Message.Chunk chunk when fetch != null -> fetch.received(chunk);
      case Message.ChangeRefused refusal -> changes.refused(refusal);
      default -> {
        if (driver != null) {
          handleRunning(from, message, driver);
        }
      }
    }
  }

  private void handleRunning(Member from, Message message, RaftDriver driver) {
    switch (message) {
      case Message.Raft(byte[] bytes) -> driver.receive(from, bytes);
      case Message.Forward(byte[] operation) -> driver.append(operation);
      case Message.Behind(long base) when driver.committed() < base -> fetchFrom(from, false);
      case Message.Fetch request -> sender.fetch(from, request);
      case Message.Read read -> sender.read(from, read);
      case Message.Unsound(long transfer) -> sender.unsound(from, transfer);
      case Message.Change change when driver.isLeader() -> {
        String reason = changes.decide(change, driver, requireNonNull(log).base());
        if (reason != null && from.equals(self)) {
          changes.refused(new Message.ChangeRefused(change.request(), reason));
        } else if (reason != null) {
          peers.send(from, new Message.ChangeRefused(change.request(), reason));
        }
      }
      default -> {}
    }
  }

  /** Keeps what running peers still need, unless the disk is short. */
  private void trimLog() {
    if (log == null) {
      return;
    }
    long through = shelf.droppable(ownDiskNearlyFull ? 0 : policy.keptLogBytes());
    List<Member> voters = voters();
    for (Map.Entry<Member, Message.Hello> peer : peers.running().entrySet()) {
      long committed = peer.getValue().committed();
      if (!ownDiskNearlyFull && voters.contains(peer.getKey()) && committed >= log.base()) {
        through = Math.min(through, committed);
      }
    }
    log.dropThrough(through);
  }

  /** Once the log has grown, a copy made before must no longer pass for it. */
  private void restamp() {
    LogStore stamped = log;
    if (stamped == null || stamped.appends() == stampedAppends) {
      return;
    }
    stampedAppends = stamped.appends();
    Stamp.create(around.disk(), stamped.stamp().number() + 1).apply(around.disk(), stamped);
  }

  /** The newest committed voters known, which a node outside the log learns from greetings. */
  private List<Member> voters() {
    List<Member> voters = raft == null ? status.voters() : raft.voters();
    long committed = raft == null ? 0 : raft.committed();
    for (Message.Hello hello : peers.running().values()) {
      if (hello.committed() > committed) {
        committed = hello.committed();
        voters = hello.voters();
      }
    }
    return voters;
  }

  /** Tells peers, the operator and the other loops how this node stands. */
  private void report() {
    List<Member> voters = voters();
    long committed = raft == null ? 0 : raft.committed();
    boolean leading = raft != null && raft.isLeader();
    List<Member> ownVoters = raft == null ? List.of() : raft.voters();
    peers.greet(
        voters,
        yours ->
            new Message.Hello(condition, leading, ownDiskNearlyFull, committed, ownVoters, yours));
    Message.Hello leaders = leader == null ? null : peers.current(leader);
    diskNearlyFull = ownDiskNearlyFull || (leaders != null && leaders.diskNearlyFull());
    alarm(
        !voters.isEmpty() && !voters.contains(self),
        NOT_A_MEMBER,
        "it is not among its island's members at " + self.address() + "; add it, or stop it");
    status =
        new ClusterStatus(
            peers.cluster() == 0 ? "" : HexFormat.of().toHexDigits(peers.cluster()),
            condition,
            term,
            leader == null ? null : leader.name(),
            committed,
            applier.applied(),
            shelf.position(),
            ownDiskNearlyFull,
            voters,
            peers.status(voters));
  }

  private void alarm(boolean raised, String kind, String cause) {
    if (raised) {
      around.alarms().raise(kind, self.name(), cause);
    } else {
      around.alarms().clear(kind, self.name());
    }
  }
}
