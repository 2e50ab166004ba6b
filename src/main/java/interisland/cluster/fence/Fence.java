package interisland.cluster.fence;

import interisland.base.codec.Sha256;
import interisland.base.time.Loop;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Showable;
import interisland.cluster.state.View;
import interisland.cluster.state.Views;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read fence: a quorum register over log positions, by which no read on any node of an island
 * sees an older view than a read that ended before it began. It needs no leader, and trusts no
 * clock. See docs/design/cluster.md.
 *
 * <p>Any thread may call, except as noted. Futures end on the fence's loop, which should not be the
 * state loop.
 */
public final class Fence implements Views {
  /** The largest query or answer that may be passed between nodes. */
  public static final int MAX_PASSED_BYTES = 8192;

  private static final long BEAT_MS = 100;
  private static final long LONE_BEAT_MS = 1000;
  private static final long RECHECK_MS = 10;

  /** A node whose last note was lost would seem to trail, so it is sent in so many beats. */
  private static final int NOTES_OF_AN_ENTRY = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Fence.class);

  private final Loop loop;
  private final FenceNetwork network;
  private final RandomGenerator random;
  private final Register register;
  private final Knocks knocks;
  private final FenceCodec receivingWire;
  private final AtomicBoolean stepQueued = new AtomicBoolean();
  private final long beatChannel;
  private final long votersChannel;
  private volatile long beats;
  private volatile LongSupplier applied = () -> 0;
  private volatile Consumer<List<PassedQuery>> answerer =
      queries -> queries.forEach(PassedQuery::fail);

  // Guarded by this.
  private byte[] secret = {};
  private String founding = "";

  // The loop owns these.
  private final FenceCodec wire;
  private final Reads reads;
  private final Reads voterReads;
  private final Passing passing;
  private final Passing passingMisses;
  private final DatagramPacker answers;
  private long announced;
  private long announcedEntry;
  private int notesOwed;
  private boolean recheckSet;
  private boolean hasCounted;
  private boolean hasAnswered;

  /** The randomness must differ at each start, as it is what makes an old reply worthless. */
  public Fence(
      Member self,
      Function<Member, String> addresses,
      Loop loop,
      FenceNetwork network,
      RandomGenerator random) {
    this.loop = loop;
    this.network = network;
    this.random = random;
    this.register = new Register(self, addresses, loop::nanos, this::wake);
    this.knocks = new Knocks(network);
    this.receivingWire = new FenceCodec(register);
    this.wire = new FenceCodec(register);
    this.beatChannel = random.nextLong();
    this.votersChannel = ~beatChannel;
    this.reads = new Reads(register, register::mayAnswer, loop, network, random.nextLong());
    this.voterReads = new Reads(register, register::reachesQuorum, loop, network, votersChannel);
    long passingChannel = random.nextLong();
    this.passing = newPassing(passingChannel, true);
    this.passingMisses = newPassing(~passingChannel, false);
    this.answers = new DatagramPacker(FenceMessage.Kind.ANSWERS, loop, network, wire);
    loop.soon(BEAT_MS, this::beatOn);
  }

  private Passing newPassing(long channel, boolean inOrder) {
    var queries = new DatagramPacker(FenceMessage.Kind.QUERIES, loop, network, wire);
    return new Passing(register, loop, queries, channel, inOrder);
  }

  /** Takes what gives, on any thread, the last log entry that this node has applied. */
  public void followLog(LongSupplier lastApplied) {
    applied = lastApplied;
  }

  /** Takes each new view, in order, from the state loop. */
  public void publish(View view) {
    register.add(view);
  }

  /**
   * Refuses all reads until a view past this position is offered, as the earlier ones are wrong.
   * The node still counts in its peers' rounds, which need only its floor.
   */
  public void withhold(long through) {
    register.withhold(through);
  }

  /**
   * From now on, shows only these views, and counts only in rounds that offer one of them. Returns
   * false, and changes nothing, if the floor has already reached a new limit.
   */
  public boolean confine(Showable showable) {
    return register.confine(showable);
  }

  /**
   * Ignores a peer's messages unless their folder follows this one. This node's own messages name
   * the folder that is given for it.
   */
  public void know(Member member, Incarnation folder) {
    register.folders.know(member, folder);
  }

  /** Counts in no round, its own or a peer's, until {@link #regainFloor}. */
  public void loseFloor() {
    register.loseFloor();
  }

  /** Call it once a Raft read, begun after {@link #loseFloor}, has ended. */
  public void regainFloor() {
    register.regainFloor();
  }

  /** Sets or changes the secret that the island's nodes alone know. Call it before any floor. */
  public synchronized void useSecret(byte[] next) {
    secret = next;
    knocks.useSecret(next);
    register.useKey(
        Sha256.newHmac(secret).doFinal(("fence 2 " + founding).getBytes(StandardCharsets.UTF_8)));
  }

  /**
   * The floor for a peer that has started again. Call it once a Raft read, begun after that peer
   * asked, has ended. Empty if this node's views are in doubt.
   */
  public Optional<Floor> floorForPeer(long epoch) {
    return register.floorForPeer(epoch);
  }

  /**
   * Lets a node that has no view yet count in its peers' rounds, and pass its queries to them.
   *
   * @param founding differs between any two histories of log positions that share the secret
   * @param floor a peer's {@link #floorForPeer}, which this process asked for
   */
  public void count(String founding, Floor floor) {
    enter(founding, () -> register.take(floor));
  }

  /**
   * Lets the node count in rounds and answer, with the last view published as its least floor. Call
   * it on the state loop once a Raft read, begun after this process started, has ended.
   *
   * @param founding as for {@link #count}
   */
  public void join(String founding) {
    enter(founding, register::join);
    loop.execute(() -> List.of(reads, voterReads).forEach(Reads::step));
  }

  /** Whether the node has been told to {@link #count} or {@link #join}. */
  public boolean hasEntered() {
    return register.hasEntered();
  }

  private synchronized void enter(String history, Runnable step) {
    founding = history;
    useSecret(secret);
    step.run();
    loop.execute(() -> register.peers().forEach(this::ping));
  }

  /** Rounds for a thread that sends from, and receives on, a socket of its own. */
  public synchronized Rounds newRounds(FenceNetwork socket, Rounds.Listener listener) {
    return new Rounds(register, register::mayAnswer, socket, random.nextLong(), listener);
  }

  /**
   * Takes a datagram from the peer port, on one thread at a time.
   *
   * @return the reply to send to where it came from, if any
   */
  public byte @Nullable [] receive(byte[] datagram) {
    if (Knocks.isOne(datagram)) {
      return knocks.receive(datagram);
    }
    FenceMessage message = register.hasEntered() ? receivingWire.read(datagram) : null;
    if (message == null) {
      return null;
    }
    FencePeer peer = register.hear(message);
    switch (message.kind()) {
      case PROBE -> {
        if (peer != null && !peer.responsive() && message.position() == 0) {
          loop.execute(() -> greet(peer));
        }
        if (!register.counts()) {
          return null;
        }
        // The floor rises first, so a limit that is set meanwhile is either refused or seen here.
        long floor = register.raise(message.position());
        if (message.position() != 0 && !register.showable().contains(message.position())) {
          return null;
        }
        return receivingWire.write(
            FenceMessage.Kind.FLOOR, message.channel(), message.number(), floor);
      }
      case FLOOR -> {
        if (message.channel() == votersChannel) {
          loop.execute(() -> voterReads.receive(message));
        } else if (message.channel() != beatChannel) {
          loop.execute(() -> reads.receive(message));
        } else if (peer != null && beats - message.number() <= 2) {
          register.compare(peer, message.position());
          peer.replied();
          peer.answeredPing(message.number(), loop.nanos());
        }
      }
      case QUERIES -> {
        if (peer != null) {
          loop.execute(() -> answerFor(peer, message));
        }
      }
      case ANSWERS ->
          loop.execute(
              () -> {
                passing.receive(message);
                passingMisses.receive(message);
              });
      case BUILT -> {}
    }
    return null;
  }

  @Override
  public CompletableFuture<View> readAtLeast(long position) {
    return reads.submit(position, false).thenApply(Optional::orElseThrow);
  }

  /** The voters that a read would show. They are given even while the views are withheld. */
  public CompletableFuture<List<Member>> readVoters() {
    return voterReads.submit(0, false).thenApply(view -> view.orElseThrow().voters());
  }

  /** As {@link #read}, but empty if the node lacks the view: then {@link #pass} the query. */
  public CompletableFuture<Optional<View>> readPromptly() {
    return passesAll() || (register.mayAnswer() && register.leftBehind(loop.nanos()))
        ? CompletableFuture.completedFuture(Optional.empty())
        : reads.submit(0, true);
  }

  /** Whether the node has no view yet, and should {@link #pass} each query that it would refuse. */
  public boolean passesAll() {
    return register.passesAll();
  }

  /** Whether a peer is likely to answer the queries for which this node lacks the view. */
  public boolean mayPass() {
    return register.mayAnswer() || passesAll();
  }

  /** Has a peer answer queries. Those that none answers soon fail. */
  public void pass(List<PassedQuery> queries) {
    pass(queries, List.of());
  }

  /** The same, where likely misses, which await their tickets, crowd out none of the lookups. */
  public void pass(List<PassedQuery> lookups, List<PassedQuery> misses) {
    loop.execute(
        () -> {
          passing.pass(lookups);
          passingMisses.pass(misses);
        });
  }

  /**
   * No view is on its way, so the reads that wait for a later one are refused. A node that lacks a
   * view then may not answer until it has caught up.
   */
  public void strand() {
    register.catchUpAgain();
    loop.execute(() -> reads.expire(true));
  }

  /** Sets what answers the queries that peers pass here. It is called on the loop. */
  public void answerPassed(Consumer<List<PassedQuery>> answerer) {
    this.answerer = answerer;
  }

  @Override
  public View latest() {
    return register.latest();
  }

  /**
   * Whether the node may answer. It may not before it has once caught up, as the island has no
   * spare until then, nor once it is so far behind that reads give up. It counts in rounds
   * meanwhile, passes queries on, and serves the reads that can wait.
   */
  @Override
  public boolean mayAnswer() {
    return register.mayAnswer() && !register.catchingUp();
  }

  /**
   * Whether some node applies the log more slowly than another, and would catch up if the log took
   * less. Work that no client waits for should then yield.
   */
  public boolean isAnyTrailing() {
    return register.isAnyTrailing(applied.getAsLong());
  }

  /** From now on these peers, and no others, hold up neither updates nor bulk work. */
  public void excuse(List<Member> members) {
    register.excuse(members);
  }

  /** Whether a peer replies to this node's datagrams. */
  public boolean hears(Member member) {
    return register.peers().stream()
        .anyMatch(peer -> peer.member.equals(member) && peer.responsive());
  }

  /** See {@link Knocks#isAnswered}. */
  public boolean answersKnock(String address, long number) {
    return knocks.isAnswered(address, number);
  }

  /** Whether datagrams go both ways between this node's peer port and that of every other voter. */
  public boolean reachesAll() {
    return register.hasEntered()
        && register.peers().stream().allMatch(peer -> peer.answersPings(beats));
  }

  /** The peers that reply, but have lately left several pings in a hundred unanswered. */
  public List<Member> lossyPeers() {
    return register.peers().stream()
        .filter(peer -> peer.responsive() && peer.losses.isBad())
        .map(peer -> peer.member)
        .toList();
  }

  /** The answer goes to the peer's own address, so a replayed query tells its sender nothing. */
  private void answerFor(FencePeer peer, FenceMessage message) {
    List<PassedQuery> queries = new ArrayList<>();
    for (DatagramPacker.Item item : DatagramPacker.unpack(message)) {
      queries.add(
          new PassedQuery(
              item.bytes(),
              answer -> {
                byte[] sent = answer.length > MAX_PASSED_BYTES ? FenceMessage.NO_BODY : answer;
                answers.add(peer, message.channel(), new DatagramPacker.Item(item.number(), sent));
              }));
    }
    answerer.accept(queries);
  }

  private void wake() {
    if (stepQueued.compareAndSet(false, true)) {
      loop.execute(this::step);
    }
  }

  private void step() {
    stepQueued.set(false);
    if (register.built() > announced) {
      announced = register.built();
      announce();
    }
    noteProgress();
    reads.step();
    voterReads.step();
    long offered = Objects.requireNonNull(register.offer()).view().position();
    if (offered < announced && !recheckSet) {
      recheckSet = true;
      loop.schedule(RECHECK_MS, () -> recheck(offered));
    }
  }

  private void announce() {
    byte[] note = wire.write(FenceMessage.Kind.BUILT, 0, 0, applied.getAsLong());
    for (FencePeer peer : register.peers()) {
      if (peer.responsive()) {
        network.send(peer.address(), note);
      }
    }
  }

  private void announceEntries() {
    long entry = applied.getAsLong();
    notesOwed = entry == announcedEntry ? Math.max(0, notesOwed - 1) : NOTES_OF_AN_ENTRY;
    announcedEntry = entry;
    if (notesOwed > 0 && !register.peers().isEmpty()) {
      announce();
    }
  }

  private void noteProgress() {
    if (!hasCounted && register.counts()) {
      hasCounted = true;
      LOG.info("counts in the read fence");
    }
    if (!hasAnswered && mayAnswer()) {
      hasAnswered = true;
      LOG.info("answers from its own view, at {}", register.built());
    }
  }

  /** An offer that has not moved may be waiting for a lost note, or for a peer that is overdue. */
  private void recheck(long offeredBefore) {
    recheckSet = false;
    register.reconsider();
    long offered = Objects.requireNonNull(register.offer()).view().position();
    for (FencePeer peer : register.peers()) {
      if (offered == offeredBefore && peer.responsive() && peer.built <= offered) {
        peer.reminded();
        ping(peer);
      }
    }
    step();
  }

  private void beatOn() {
    beat();
    boolean alone = register.offer() != null && register.peers().isEmpty();
    loop.soon(alone ? LONE_BEAT_MS : BEAT_MS, this::beatOn);
  }

  @SuppressWarnings({"FutureReturnValueIgnored", "NonAtomicVolatileUpdate"}) // one writer
  private void beat() {
    if (!register.hasEntered()) {
      return;
    }
    register.beat();
    beats++;
    noteProgress();
    announceEntries();
    for (FencePeer peer : register.peers()) {
      if (peer.beat() || FencePeer.isRegular(beats)) {
        ping(peer);
      }
    }
    Register.Offer offer = register.offer();
    if (offer != null && offer.quorum().spansChange()) {
      readVoters(); // seals the change while the old members are still there
    }
    reads.expire(false);
    voterReads.expire(false);
    passing.expire(loop.nanos());
    passingMisses.expire(loop.nanos());
  }

  /** Finds out at once that a silent peer is back, but at most once a beat. */
  private void greet(FencePeer peer) {
    if (peer.greetedAt != beats) {
      peer.greetedAt = beats;
      ping(peer);
    }
  }

  private void ping(FencePeer peer) {
    network.send(
        peer.address(),
        wire.write(FenceMessage.Kind.PROBE, beatChannel, beats, 0, register.folders.all()));
  }
}
