package interisland.cluster.apply;

import interisland.cluster.log.ClusterStatus;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.NodeAlarm;
import interisland.cluster.log.Operation;
import interisland.cluster.message.Dissent;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.message.StateDigest;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node's state is its peers'. Now and then the leader logs an {@link
 * Operation.Compare}. At that entry each node takes a snapshot, digests a slice of it in the
 * background, and tells the other voters. The raft loop owns it, except as noted.
 */
public final class Comparer {
  /** The pause is this many times what a digest takes, but within these bounds. */
  private record Pace(int factor, long leastSeconds) {
    long pauseNanos(long digestNanos) {
      return Math.clamp(
          factor * digestNanos,
          TimeUnit.SECONDS.toNanos(leastSeconds),
          TimeUnit.MINUTES.toNanos(10));
    }
  }

  private static final Pace BUSY = new Pace(200, 5);
  private static final Pace IDLE = new Pace(2000, 30);

  /** The log is idle while it has fewer new entries than this. */
  private static final int IDLE_ENTRIES = 16;

  /** The others' digests may settle a dispute, so they get this long to come. */
  private static final long DISPUTE_MS = 4000;

  /** Checks of whole zones take at most a tenth of the time. */
  private static final int REST_PER_CHECK = 9;

  private static final int KEPT_COMPARISONS = 8;
  private static final Logger LOG = LoggerFactory.getLogger(Comparer.class);

  /** A digest of this node's. */
  private record Own(Mark at, Operation.Compare slice, int turns, StateDigest digest, long nanos) {}

  private final Member self;
  private final Environment environment;
  private final Peers peers;
  private final Provenance provenance;
  private final Dissent dissent;
  private final Consumer<String> astray;
  private final Runnable reapply;
  private final NavigableMap<Long, Comparison> comparisons = new TreeMap<>();
  private @Nullable Own own;
  private Operation.Compare nextSlice = new Operation.Compare(0, List.of());
  private long digestNanos;
  private long ignoredThrough;
  private long proposedAfter;
  private boolean disputed;
  private boolean checking;

  /** Whether a comparison has confirmed the state since it was opened. */
  private boolean confirmed;

  private long nextCheckNanos;
  private final AtomicLong agreements = new AtomicLong();

  /** The digest for which the log was applied again in this dispute, if it was. */
  private volatile @Nullable Own doubted;

  // The state loop writes these.
  private volatile @Nullable ReplicatedState state;
  private volatile long comparedAt;
  private volatile long comparedNanos;
  private volatile boolean someoneCame;
  private volatile boolean digesting;

  /**
   * @param astray hears in what this node differs, each time that it is outvoted
   * @param reapply makes the state again, from the checkpoint and the log
   */
  public Comparer(
      Member self,
      Environment environment,
      Peers peers,
      Provenance provenance,
      Dissent dissent,
      Consumer<String> astray,
      Runnable reapply) {
    this.reapply = reapply;
    this.self = self;
    this.environment = environment;
    this.peers = peers;
    this.provenance = provenance;
    this.dissent = dissent;
    this.astray = astray;
    comparedNanos = environment.raft().nanos();
    nextCheckNanos = comparedNanos;
  }

  /** The state may have been replaced by a checkpoint at this position. */
  public void reset(long position) {
    ignoredThrough = position;
    proposedAfter = 0;
    own = null;
    confirmed = false;
  }

  /** Whether a peer differs from this node, and nothing has said yet who is right. */
  public boolean isDisputed() {
    return disputed || !dissent.isEmpty();
  }

  /** A member that knows its own state to be wrong, or has lost it, puts no other in doubt. */
  public void tick(List<Member> voters) {
    dissent.drop(this::hasYielded);
    dissent.giveBack(member -> !voters.contains(member));
  }

  /** What the greetings are to say. Borrowed doubts are left out, or they would never end. */
  public PeerMessage.@Nullable Doubt doubt() {
    Set<String> parts = dissent.seen();
    return parts.isEmpty() ? null : new PeerMessage.Doubt(parts, nextSlice);
  }

  /**
   * Until its state is confirmed, a node doubts what a voter doubts. Should it lead, it has that
   * voter's slice compared, since agreement on another would end the dispute.
   */
  public void greeted(Member voter, PeerMessage.@Nullable Doubt doubt) {
    if (doubt == null || confirmed || hasYielded(voter)) {
      dissent.borrow(voter, Set.of());
      return;
    }
    dissent.borrow(voter, doubt.parts());
    if (dissent.seen().isEmpty()) {
      nextSlice = doubt.slice();
    }
  }

  /**
   * This node is the only voter left, so no comparison will come that could end a dispute. The
   * member that was removed may have been the right one, so the state is made again.
   *
   * @return an entry that gives the new state a view, if there was a dispute
   */
  public Operation.@Nullable Compare leftAlone() {
    if (!dissent.seen().isEmpty()) {
      applyAgain();
    }
    own = null;
    if (!isDisputed()) {
      return null;
    }
    ignoredThrough = Math.max(ignoredThrough, comparisons.isEmpty() ? 0 : comparisons.lastKey());
    endDispute();
    return nextSlice;
  }

  /** In how many comparisons a majority has had this node's digest. Any thread may call. */
  public long agreements() {
    return agreements.get();
  }

  private boolean hasYielded(Member member) {
    PeerMessage.Hello hello = peers.current(member);
    return hello != null
        && (hello.leaving() || hello.condition() == ClusterStatus.Condition.RECOVERING);
  }

  /** For the leader: the entry that is to follow the last one now, if any. */
  public Operation.@Nullable Compare due(long applied, long last) {
    long now = environment.raft().nanos();
    Pace pace = applied - comparedAt < IDLE_ENTRIES ? IDLE : BUSY;
    if (digesting
        || applied <= proposedAfter
        || (!someoneCame && now - comparedNanos < pace.pauseNanos(digestNanos))) {
      return null;
    }
    proposedAfter = last;
    return nextSlice;
  }

  /** On the state loop, after each entry. A node that has just come is compared at once. */
  void applied(ReplicatedState state, ReplicatedState.Outcome outcome) {
    if (outcome instanceof ReplicatedState.Opened) {
      someoneCame = true;
    } else if (outcome instanceof ReplicatedState.Compared(Operation.Compare slice)) {
      this.state = state;
      Mark at = state.mark();
      someoneCame = false;
      comparedAt = at.position();
      comparedNanos = environment.state().nanos();
      Own again = doubted;
      if (!digesting && (again == null || at.position() >= again.at().position())) {
        Supplier<StateDigest> work = state.beginDigest(slice);
        int turns = state.digestTurns();
        digesting = true;
        environment.background().execute(() -> digest(at, slice, turns, work));
      }
    }
  }

  private void digest(Mark at, Operation.Compare slice, int turns, Supplier<StateDigest> work) {
    long start = environment.raft().nanos();
    try {
      StateDigest digest = work.get();
      Own made = new Own(at, slice, turns, digest, environment.raft().nanos() - start);
      environment.raft().execute(() -> tell(made));
    } catch (UncheckedIOException e) {
      // The store has been replaced, or has reported its damage.
      LOG.debug("no digest at {}", at.position(), e);
    } finally {
      digesting = false;
    }
  }

  private void tell(Own made) {
    long position = made.at().position();
    Own first = doubted;
    if (first != null
        && first.at().position() == position
        && !first.digest().parts().equals(made.digest().parts())) {
      NodeAlarm.REAPPLIED.report(environment.alarms(), self, position);
    }
    if (position <= ignoredThrough) {
      return;
    }
    LOG.debug("digested the state at {} in {} µs", position, made.nanos() / 1000);
    // One slow digest, such as a new process's first, says little about the next.
    digestNanos = own == null ? 0 : Math.min(own.nanos(), made.nanos());
    own = made;
    PeerMessage.Digest message =
        new PeerMessage.Digest(
            position, provenance.copied(made.slice(), made.turns()), made.digest().parts());
    made.at().voters().stream()
        .filter(voter -> !voter.equals(self))
        .forEach(voter -> peers.send(voter, message));
    heard(self, message);
    environment.raft().schedule(DISPUTE_MS, () -> judge(position, true));
  }

  public void heard(Member from, PeerMessage.Digest digest) {
    comparisons.computeIfAbsent(digest.position(), _ -> new Comparison()).add(from, digest);
    if (comparisons.size() > KEPT_COMPARISONS) {
      comparisons.pollFirstEntry();
    }
    judge(digest.position(), false);
  }

  private void judge(long position, boolean late) {
    Comparison comparison = comparisons.get(position);
    if (own == null || own.at().position() != position || comparison == null) {
      return;
    }
    Comparison.Finding finding = comparison.judge(self, own.at().voters());
    String differences = String.join(", ", comparison.differences());
    weigh(comparison, finding, own.at().voters(), late);
    // What differs is compared again until it has mended, and the rest of the state in its turn.
    Set<String> held = new HashSet<>(dissent.parts());
    held.addAll(comparison.differences());
    nextSlice =
        finding == Comparison.Finding.NONE
            ? own.slice()
            : own.digest().nextHolding(own.slice(), held);
    String detail = differences + " at log entry " + position;
    switch (finding) {
      case ASTRAY, LOST_TIE -> {
        if (finding == Comparison.Finding.LOST_TIE) {
          provenance.lostTie();
        }
        goAstray("differs from the other members' in " + detail);
        endDispute();
      }
      case AGREES -> {
        agreements.addAndGet(late ? 1 : 0);
        if (comparison.confirms(self, own.at().voters())) {
          provenance.confirm(own.slice(), own.digest().next(), own.turns());
          confirmed = true;
          endDispute();
        } else if (late && dissent.isEmpty()) {
          endDispute();
        } else if (late && !disputed) {
          disputed = true;
          NodeAlarm.MEMBERS_DIFFER.raise(
              environment.alarms(), self, String.join(", ", new TreeSet<>(held)));
        }
      }
      case DISPUTED, COPIES_DECIDE -> {
        disputed = true;
        boolean lacksVotes = late && !comparison.hasAllOfSeveral(own.at().voters());
        if ((finding == Comparison.Finding.COPIES_DECIDE || lacksVotes)
            && comparison.differences().contains(StateDigest.MACHINE)) {
          checkSelf(position);
        }
        if (late) {
          NodeAlarm.MEMBERS_DIFFER.raise(environment.alarms(), self, detail);
          boolean settles =
              finding == Comparison.Finding.DISPUTED && comparison.canBreakTie(own.at().voters());
          if (!settles && !comparison.differences().contains(StateDigest.MACHINE)) {
            applyAgain();
          }
        }
      }
      case NONE -> {}
    }
  }

  private void weigh(
      Comparison comparison, Comparison.Finding finding, List<Member> voters, boolean late) {
    Map<Member, Set<String>> differing = comparison.dissentFrom(self);
    boolean outvoted = finding == Comparison.Finding.AGREES && late;
    dissent.drop(
        member ->
            !voters.contains(member)
                || (comparison.hasSpoken(member) && (outvoted || !differing.containsKey(member))));
    boolean open =
        finding == Comparison.Finding.DISPUTED || finding == Comparison.Finding.COPIES_DECIDE;
    if (open && late) {
      differing.keySet().removeIf(this::hasYielded);
      dissent.add(differing);
    }
  }

  /**
   * Checks this node's zones against their own hashes, which may show who is wrong where votes
   * cannot.
   */
  private void checkSelf(long position) {
    ReplicatedState checked = state;
    long start = environment.raft().nanos();
    if (checked == null || checking || start - nextCheckNanos < 0) {
      return;
    }
    checking = true;
    var _ =
        CompletableFuture.supplyAsync(checked::beginSelfCheck, environment.state())
            .thenApplyAsync(BooleanSupplier::getAsBoolean, environment.background())
            .whenCompleteAsync(
                (sound, _) -> {
                  long now = environment.raft().nanos();
                  checking = false;
                  nextCheckNanos = now + (now - start) * REST_PER_CHECK;
                  if (Boolean.FALSE.equals(sound) && position > ignoredThrough) {
                    goAstray("does not fit its zones' own hashes after log entry " + position);
                  } else if (Boolean.TRUE.equals(sound)) {
                    long waitMs = DISPUTE_MS + TimeUnit.NANOSECONDS.toMillis(now - start);
                    environment.raft().schedule(waitMs, () -> applyZonesAgain(position));
                  }
                },
                environment.raft());
  }

  /**
   * Zones are made again only once a peer has had time to fail its own check. Its fault may come
   * from a checkpoint, and this node's checkpoint may have the same.
   */
  private void applyZonesAgain(long position) {
    if (position > ignoredThrough && dissent.seen().contains(StateDigest.MACHINE)) {
      applyAgain();
    }
  }

  /**
   * Makes the state again from the log. Hashes show only some faults, but a fault seldom strikes
   * twice in the same way.
   */
  private void applyAgain() {
    if (doubted == null && own != null) {
      doubted = own;
      reapply.run();
    }
  }

  private void goAstray(String why) {
    own = null;
    astray.accept(why);
  }

  public void endDispute() {
    doubted = null;
    disputed = false;
    dissent.drop(_ -> true);
    dissent.giveBack(_ -> true);
    NodeAlarm.MEMBERS_DIFFER.clear(environment.alarms(), self);
  }
}
