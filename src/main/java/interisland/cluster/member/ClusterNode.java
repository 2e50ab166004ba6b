package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.DiskRoom;
import interisland.base.store.Keyspace;
import interisland.base.store.Store;
import interisland.cluster.apply.Applier;
import interisland.cluster.apply.FailedEntries;
import interisland.cluster.apply.Proposer;
import interisland.cluster.apply.ReplicatedState;
import interisland.cluster.apply.SkipVotes;
import interisland.cluster.apply.SwappableStore;
import interisland.cluster.apply.Witnesses;
import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.AddressBook;
import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation.Item;
import interisland.cluster.log.Programs;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.log.ReplicatedMachine;
import interisland.cluster.log.SideJournal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's share of its island's log. Build it, give {@link #store} to the machine, and {@link
 * #start}. Any thread may call, and futures end on the state loop.
 */
public final class ClusterNode implements ReplicatedLog {
  /** The largest command. */
  public static final int MAX_COMMAND_BYTES = Proposer.MAX_COMMAND_BYTES;

  private final Member self;
  private final AddressBook addresses;
  private final Environment environment;
  private final CheckpointPolicy policy;
  private final SwappableStore store = new SwappableStore();
  private final Proposer proposer;
  private final long seed;
  private volatile @Nullable Participant participant;
  private SideJournal sideJournal = SideJournal.NONE;
  private Readers readers = Readers.NONE;
  private Programs programs = Programs.NO_OTHERS;
  private BiConsumer<Member, byte[]> noteReader = (_, _) -> {};

  /**
   * Builds a node that is not yet started.
   *
   * @param seeds the members in the config, through whom an empty node finds its island
   */
  public ClusterNode(
      Member self, List<Member> seeds, Environment environment, CheckpointPolicy policy) {
    this.self = self;
    addresses = new AddressBook(self, seeds);
    this.environment = environment;
    this.policy = policy;
    seed = environment.random().nextLong();
    proposer =
        new Proposer(
            self,
            environment,
            this::toLeader,
            new Proposer.Progress() {
              @Override
              public long committed() {
                return ClusterNode.this.committed();
              }

              @Override
              public long applied() {
                return ClusterNode.this.applied();
              }

              @Override
              public boolean isHalted() {
                return started().isHalted();
              }
            });
  }

  public AddressBook addresses() {
    return addresses;
  }

  /** The replicated store. It refuses as UNAVAILABLE until the machine's first restore. */
  public Store store() {
    return store;
  }

  /** Returns at once. The machine is restored as soon as there is a checkpoint to trust. */
  public void start(ReplicatedMachine machine) {
    start(machine, () -> CompletableFuture.completedFuture(status().voters()));
  }

  /**
   * Starts a node whose readers count quorums of their own. As leader it changes the voters only
   * after {@code shownVoters} has given the present ones, so readers are never two changes behind.
   */
  public void start(
      ReplicatedMachine machine, Supplier<CompletableFuture<List<Member>>> shownVoters) {
    store.confineTo(environment.state());
    DataFolder data = new DataFolder(environment.disk());
    ReplicatedState state = new ReplicatedState(data, store, machine);
    SkipVotes votes =
        new SkipVotes(
            readers::confine,
            (showable, vote) -> environment.raft().execute(() -> started().keep(showable, vote)));
    FailedEntries failures =
        new FailedEntries(
            self,
            environment,
            state,
            votes,
            verdict -> toLeader(verdict.encode()),
            () -> started().overruled());
    Witnesses witnesses =
        new Witnesses(
            self,
            environment.state(),
            state,
            votes,
            (to, message) -> started().send(to, message),
            this::hearsMajority);
    Participant created =
        new Participant(
            self,
            addresses,
            environment,
            policy,
            data,
            proposer,
            (comparer, listener) ->
                new Applier(
                    data,
                    environment,
                    policy,
                    state,
                    proposer,
                    failures,
                    comparer,
                    witnesses,
                    listener),
            shownVoters,
            sideJournal,
            readers,
            votes,
            programs,
            seed);
    created.readNotesWith(noteReader);
    participant = created;
    environment.raft().execute(created::start);
  }

  /**
   * Ends once this node, as a voter, has applied an entry that was committed after it started. The
   * value is that entry's position, which is past all that any node had applied at the start.
   */
  public CompletableFuture<Long> joined() {
    return proposer.joined().copy();
  }

  /** Sets the journal that is kept beside the log. Call it before the start. */
  public void countOn(SideJournal journal) {
    sideJournal = journal;
  }

  /** Sets the programs to which the node may hand over. Call it before the start. */
  public void comeWith(Programs packaged) {
    programs = packaged;
  }

  /** Sets the fence through which lookups read the state. Call it before the start. */
  public void serve(Readers fence) {
    readers = fence;
  }

  @Override
  public CompletableFuture<Object> propose(byte[] command) {
    if (command.length > MAX_COMMAND_BYTES) {
      return proposer.refuse(
          new Refusal(
              Refusal.Reason.TOO_LARGE,
              "a change may take at most " + (MAX_COMMAND_BYTES >> 20) + " MiB"));
    }
    return submit(new Item(Item.Kind.COMMAND, command));
  }

  /** Costs a log entry, shared with whatever else is proposed at the time. */
  @Override
  public CompletableFuture<Long> barrier() {
    return submit(new Item(Item.Kind.BARRIER, new byte[0])).thenApply(Long.class::cast);
  }

  @Override
  public CompletableFuture<Void> witnessed(long position) {
    return started().applier().witnesses().await(position);
  }

  @Override
  public void tellLeader(byte[] note) {
    environment.raft().execute(() -> started().tellLeader(note));
  }

  @Override
  public void readNotesWith(BiConsumer<Member, byte[]> reader) {
    noteReader = reader;
  }

  @Override
  public void passLeadTo(Member follower) {
    environment.raft().execute(() -> started().passLeadTo(follower));
  }

  private boolean hearsMajority() {
    ClusterStatus now = status();
    long heard =
        now.peers().stream()
            .filter(peer -> peer.reachable() && now.voters().contains(peer.member()))
            .filter(peer -> peer.condition() == Condition.RUNNING)
            .count();
    return heard >= now.voters().size() / 2;
  }

  @Override
  public Role role() {
    Participant part = participant;
    if (part == null
        || part.condition() != Condition.RUNNING
        || !proposer.isCurrent()
        || !part.status().voters().contains(self)) {
      return Role.CATCHING_UP;
    }
    return part.leads() ? Role.LEADER : Role.FOLLOWER;
  }

  @Override
  public String ownName() {
    return self.name();
  }

  @Override
  public boolean isVoter(String name) {
    return status().voters().stream().anyMatch(voter -> voter.name().equals(name));
  }

  @Override
  public boolean majorityKeepsUp() {
    return started().majorityKeepsUp();
  }

  @Override
  public boolean isAnyTrailing() {
    return started().isAnyTrailing();
  }

  @Override
  public boolean isInDoubt(Keyspace rows) {
    Participant part = participant;
    return part != null && part.dissent().covers(rows);
  }

  @Override
  public long agreements() {
    return started().agreements();
  }

  @Override
  public DiskRoom diskRoom() {
    Participant part = participant;
    return part == null ? DiskRoom.AMPLE : part.status().neededRoom();
  }

  @Override
  public long spareDiskBytes() {
    Participant part = participant;
    return part == null ? Long.MAX_VALUE : part.status().spareBytes();
  }

  @Override
  public boolean isStopped() {
    Participant part = participant;
    return part != null && part.condition() == Condition.STOPPED;
  }

  public ClusterStatus status() {
    return started().status();
  }

  /** As in {@link #status}, but of this moment. Any thread may call. */
  public long committed() {
    return started().applier().committed();
  }

  /** As {@link #committed}. */
  public long applied() {
    return started().applier().applied();
  }

  /** While it stands aside, the node hands the lead to any peer that is ready for it. */
  public void standAside(boolean aside) {
    environment.raft().execute(() -> started().standAside(aside));
  }

  /** The other voters that have caught up, and do not stand aside. */
  public List<Member> readyPeers() {
    return started().readyPeers();
  }

  public boolean hasSlowDisk() {
    return started().hasSlowDisk();
  }

  /** Whether the log's loop has not renewed the {@link #status} for 3 s, as when a sync hangs. */
  public boolean isStuck() {
    Participant part = participant;
    return part != null && part.isStuck();
  }

  /** Makes a running node a voter, once it has caught up. Gives the voters after the change. */
  public CompletableFuture<List<Member>> add(Member member) {
    return changeMembers(null, member);
  }

  /** Removes a voter, running or not, unless that would leave no running majority. */
  public CompletableFuture<List<Member>> remove(String name) {
    return changeMembers(name, null);
  }

  /** Waits until a new node has caught up, and gives it a voter's place. */
  public CompletableFuture<List<Member>> replace(String name, Member member) {
    return changeMembers(name, member);
  }

  /** A checkpoint that holds all that was committed before this call. */
  public CompletableFuture<PinnedCheckpoint> pinCheckpoint() {
    return onStateLoop(
        CompletableFuture.completedFuture(true)
            .thenComposeAsync(started()::pin, environment.raft()));
  }

  /** Has the node check its checkpoint now, and mend it if need be. Any thread may call. */
  public void scrub() {
    environment.raft().execute(started()::scrub);
  }

  /** Leaves the log and closes the stores. A node may as well be killed. */
  public CompletableFuture<Void> close() {
    return CompletableFuture.runAsync(() -> started().close(), environment.raft())
        .thenRunAsync(store::close, environment.state());
  }

  private void toLeader(byte[] operation) {
    started().forward(operation);
  }

  private CompletableFuture<Object> submit(Item item) {
    Participant part = participant;
    if (part == null || part.condition() == Condition.RECOVERING) {
      return proposer.refuse(new Refusal(Refusal.Reason.UNAVAILABLE, "this node is catching up"));
    }
    if (part.condition() == Condition.STOPPED && part.diskNearlyFull()) {
      return proposer.refuse(new Refusal(Refusal.Reason.DISK_FULL, "this node's disk is full"));
    }
    List<Member> voters = part.status().voters();
    if (!voters.isEmpty() && !voters.contains(self)) {
      return proposer.refuse(new Refusal(Refusal.Reason.UNAVAILABLE, "this node is not a member"));
    }
    return proposer.submit(item);
  }

  private CompletableFuture<List<Member>> changeMembers(
      @Nullable String leaving, @Nullable Member joining) {
    return changeMembers(leaving, joining, () -> CompletableFuture.completedFuture(true));
  }

  /** Removes a voter, adds one or does both, unless {@code stillWanted} fails before a step. */
  public CompletableFuture<List<Member>> changeMembers(
      @Nullable String leaving,
      @Nullable Member joining,
      Supplier<CompletableFuture<?>> stillWanted) {
    CompletableFuture<List<Member>> done = new CompletableFuture<>();
    environment.raft().execute(() -> started().changeMembers(leaving, joining, stillWanted, done));
    return onStateLoop(done);
  }

  private <T> CompletableFuture<T> onStateLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, environment.state());
  }

  private Participant started() {
    return requireNonNull(participant, "the node has not been started");
  }
}
