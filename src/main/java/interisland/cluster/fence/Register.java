package interisland.cluster.fence;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.cluster.log.Floor;
import interisland.cluster.log.Member;
import interisland.cluster.log.Showable;
import interisland.cluster.state.View;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's part of the quorum register: its floor, the views that it has built, and the one that
 * its rounds offer. Any thread may call; while nothing changes, no call takes the lock.
 *
 * <p>The floor and the offer never go down. The offer is at or above the floor unless the node has
 * yet to build such a view. Which view is offered is otherwise a matter of speed, not of safety.
 */
final class Register {
  /** How long the floor may be above the newest view before queries go to a peer. */
  private static final long BEHIND_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A starting node that trails its peers by less has caught up. They may never wait for it. */
  private static final long NEARLY_LEVEL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** On an island of up to four, a refill needs every other member. */
  private static final int MAX_PEERS_ALL_ASKED = 3;

  /** As long as a read waits for a view. It is in beats, so that a pause does not count. */
  private static final int MAX_BEATS_BEHIND = 50;

  private static final int MAX_VIEWS = 4096;
  private static final long NOT_BEHIND = Long.MIN_VALUE;

  record Offer(View view, Quorum quorum) {}

  private record Change(long position, List<Member> before) {}

  final long selfId;
  final int selfPlace;
  final SenderFolders folders;

  private final String self;
  private final Function<Member, String> addresses;
  private final LongSupplier clock;
  private final Runnable moved;
  private final NavigableMap<Long, View> views = new TreeMap<>();
  private final Patience patience = new Patience();
  private final Deque<Change> unsealed = new ArrayDeque<>();
  private List<List<Member>> offeredEarlier = List.of();
  private long lastChange;
  private boolean compared;
  private @Nullable FirstFloor first;
  private Overdue earlierFloor = new Overdue(NEARLY_LEVEL_NANOS);

  // An earlier floor, and for how many beats the node has lacked its view. The fence loop owns
  // them.
  private long chased;
  private int beatsBehind;

  /** The newest view, while it is past the limit of {@link #showable}. */
  private @Nullable View held;

  private volatile @Nullable View latest;
  private volatile @Nullable Offer offer;
  private volatile List<FencePeer> peers = List.of();
  private volatile byte[] key = {};
  private volatile boolean entered;
  private volatile boolean counts;
  private volatile boolean floorLost;
  private volatile long floor;
  private volatile long withheldThrough = -1;
  private volatile Showable showable = Showable.ALL;
  private volatile long awaited;
  private volatile long sealed;
  private volatile long behindSince = NOT_BEHIND;
  private volatile boolean caughtUp;

  /** The task runs, under the lock, when there is a new view or a new offer. */
  Register(Member self, Function<Member, String> addresses, LongSupplier clock, Runnable moved) {
    this.self = self.name();
    this.addresses = addresses;
    this.selfId = FencePeer.idOf(self.name());
    this.selfPlace = FencePeer.placeOf(addresses.apply(self));
    this.folders = new SenderFolders(self);
    this.clock = clock;
    this.moved = moved;
  }

  synchronized void add(View view) {
    View before = latest;
    if (offer == null || before == null) {
      latest = view;
      return;
    }
    if (view.position() <= before.position()) {
      return;
    }
    if (view.position() >= showable.limit()) {
      held = view;
      return;
    }
    if (floor < showable.least() && view.position() >= showable.least()) {
      // The peers learn from this floor that their earlier views are of no more use.
      floor = view.position();
    }
    latest = view;
    views.put(view.position(), view);
    patience.built(view.position(), clock.getAsLong());
    if (views.size() > MAX_VIEWS) {
      views.pollFirstEntry();
    }
    if (!view.voters().equals(before.voters())) {
      lastChange = view.position();
      unsealed.add(new Change(view.position(), before.voters()));
      view.voters().stream().filter(member -> !member.name().equals(self)).forEach(this::peer);
    }
    reconsider();
    moved.run();
  }

  /** See {@link Fence#confine}. */
  synchronized boolean confine(Showable next) {
    if (next.limit() < showable.limit() && floor >= next.limit()) {
      return false;
    }
    showable = next;
    View waiting = held;
    held = null;
    if (waiting != null) {
      add(waiting);
    }
    return true;
  }

  Showable showable() {
    return showable;
  }

  void useKey(byte[] islandKey) {
    key = islandKey;
  }

  /** See {@link Fence#floorForPeer}. */
  synchronized Optional<Floor> floorForPeer(long epoch) {
    View newest = latest();
    Offer current = offer;
    // A former voter would not be asked for its floor, and a silent one gives none. The asker may
    // be silent.
    boolean lowerWillDo =
        current != null
            && current.view().position() >= lastChange
            && unsealed.isEmpty()
            && peers.stream().filter(peer -> !peer.responsive()).count() <= 1;
    long least = (lowerWillDo ? requireNonNull(current).view() : newest).position();
    return floorLost || isWithheld(newest) || showable.awaitsRuling()
        ? Optional.empty()
        : Optional.of(new Floor(epoch, newest.position(), least, newest.voters()));
  }

  /** Begins to gather the first floor, unless the node has joined meanwhile. */
  synchronized void take(Floor given) {
    if (!entered) {
      first = new FirstFloor(self, given);
      raise(given.least());
      enter(given.voters());
      countIfSure();
    }
  }

  /** Counts a beat. A node that has waited too long for the others' floors takes the high one. */
  void beat() {
    if (!counts) {
      synchronized (this) {
        if (first != null && first.isOverdueAfterBeat()) {
          raise(first.enough());
          counts = true;
        }
      }
    }
    if (built() >= chased) {
      chased = floor;
      beatsBehind = 0;
    } else if (++beatsBehind >= MAX_BEATS_BEHIND) {
      catchUpAgain();
    }
  }

  /** If the node is behind, it is {@link #catchingUp} until it is nearly level, as at its start. */
  synchronized void catchUpAgain() {
    if (caughtUp && behindSince != NOT_BEHIND) {
      caughtUp = false;
      earlierFloor = new Overdue(NEARLY_LEVEL_NANOS);
    }
  }

  private void countIfSure() {
    if (first != null && first.isSure(floor)) {
      counts = true;
    }
  }

  private void enter(List<Member> voters) {
    if (!entered) {
      voters.stream()
          .filter(member -> !member.name().equals(self))
          .forEach(member -> peer(member).giveUp());
      entered = true;
    }
  }

  /**
   * From now on the node also has rounds of its own, which offer the newest view or a later one.
   */
  synchronized void join() {
    View view = latest();
    raise(view.position());
    enter(view.voters());
    counts = true;
    if (offer == null) {
      sealed = Math.max(sealed, view.position());
      views.put(view.position(), view);
      peers = peers.stream().filter(peer -> isVoter(view, peer)).toList();
      offer = new Offer(view, new Quorum(self, view.voters(), List.of(), this::peer));
      reconsider();
    }
  }

  void loseFloor() {
    floorLost = true;
  }

  synchronized void regainFloor() {
    raise(latest().position());
    floorLost = false;
  }

  /** Raises the floor to at least a position, and returns the floor. */
  long raise(long position) {
    if (position > floor) {
      synchronized (this) {
        floor = Math.max(floor, position);
        reconsider();
      }
    }
    return floor;
  }

  /** Notes that a read waits for a position to be offered. The fence loop calls it. */
  void await(long position) {
    if (position > awaited) {
      awaited = position;
    }
  }

  /** Takes the floor that a peer gave when pinged, by which a node knows that it has caught up. */
  void compare(FencePeer peer, long peersFloor) {
    raise(peersFloor);
    if (!caughtUp) {
      synchronized (this) {
        if (first != null) {
          first.heard(peer.member);
          countIfSure();
        }
        compared = true;
        earlierFloor.add(floor, clock.getAsLong());
        reconsider();
      }
    }
  }

  /** Notes that the nodes of every membership replaced up to this position can no longer answer. */
  void seal(long position) {
    if (position > sealed) {
      synchronized (this) {
        sealed = Math.max(sealed, position);
        reconsider();
      }
    }
  }

  /**
   * Whether a message has a peer's name, but was written elsewhere than at that peer's address, or
   * from an earlier folder. Two machines that counted as one member could make two majorities.
   */
  boolean isImpostor(FenceMessage message, int place) {
    boolean named = false;
    for (FencePeer peer : peers) {
      if (peer.id == message.sender()) {
        if (FencePeer.placeOf(peer.address()) == place
            && (!message.kind().namesFolder()
                || folders.admits(peer, message.body(), peers.size() > MAX_PEERS_ALL_ASKED))) {
          return false;
        }
        named = true;
      }
    }
    return named;
  }

  /** Takes in what any message says of its sender. Returns the sender, if it is a peer. */
  @Nullable FencePeer hear(FenceMessage message) {
    seal(message.sealed());
    for (FencePeer peer : peers) {
      if (peer.id == message.sender()) {
        if (peer.hasView == (message.built() == FenceMessage.NO_VIEW)) {
          peer.hasView = message.built() != FenceMessage.NO_VIEW;
        }
        if (message.built() > peer.built || message.applied() > peer.applied) {
          advance(peer, message);
        }
        return peer;
      }
    }
    return null;
  }

  private synchronized void advance(FencePeer peer, FenceMessage message) {
    peer.built = Math.max(peer.built, message.built());
    peer.applied = Math.max(peer.applied, message.applied());
    peer.movedAt = clock.getAsLong();
    patience.reached(peer.applied, peer.movedAt);
    reconsider();
  }

  /** Moves the offer as far as the floor demands and the peers allow. */
  synchronized void reconsider() {
    Offer old = offer;
    if (old == null) {
      return;
    }
    long now = clock.getAsLong();
    Map.Entry<Long, View> next = views.ceilingEntry(Math.max(floor, builtWidely(now)));
    View view = next == null ? latest() : next.getValue();
    views.headMap(view.position()).clear();
    behindSince = floor <= built() ? NOT_BEHIND : behindSince == NOT_BEHIND ? now : behindSince;
    if (compared && !caughtUp) {
      long trailed = earlierFloor.at(now);
      caughtUp = built() >= (trailed == 0 ? floor : trailed);
    }

    unsealed.removeIf(change -> change.position() <= sealed);
    List<List<Member>> earlier =
        unsealed.isEmpty()
            ? List.of()
            : unsealed.stream()
                .filter(change -> change.position() <= view.position())
                .map(Change::before)
                .toList();
    if (earlier.isEmpty()) {
      sealed = Math.max(sealed, view.position());
    }
    if (!view.voters().equals(old.quorum().voters) || !earlier.equals(offeredEarlier)) {
      offeredEarlier = earlier;
      offer = new Offer(view, new Quorum(self, view.voters(), earlier, this::peer));
      if (unsealed.isEmpty()) {
        peers =
            peers.stream().filter(peer -> isVoter(view, peer) || isVoter(latest(), peer)).toList();
      }
      moved.run();
    } else if (view.position() != old.view().position()) {
      offer = new Offer(view, old.quorum());
      moved.run();
    }
  }

  /** The highest position built by a majority, and by every peer that is worth waiting for. */
  private long builtWidely(long now) {
    List<Member> voters = latest().voters();
    long[] positions = new long[voters.size()];
    long slowest = built();
    for (int i = 0; i < positions.length; i++) {
      if (voters.get(i).name().equals(self)) {
        positions[i] = built();
      } else {
        FencePeer peer = peer(voters.get(i));
        positions[i] = peer.built;
        if (patience.waitsFor(peer, awaited, now)) {
          slowest = Math.min(slowest, peer.built);
        }
      }
    }
    Arrays.sort(positions);
    return positions.length == 0
        ? slowest
        : Math.min(slowest, positions[(positions.length - 1) / 2]);
  }

  synchronized void excuse(List<Member> members) {
    patience.excuse(members);
  }

  /** See {@link Fence#isAnyTrailing}. */
  synchronized boolean isAnyTrailing(long applied) {
    return offer != null
        && patience.isAnyTrailing(Math.max(applied, built()), peers, clock.getAsLong());
  }

  private static boolean isVoter(View view, FencePeer peer) {
    return view.voters().contains(peer.member);
  }

  private FencePeer peer(Member member) {
    for (FencePeer peer : peers) {
      if (peer.member.equals(member)) {
        return peer;
      }
    }
    FencePeer added = new FencePeer(member, addresses);
    peers = Stream.concat(Stream.of(added), peers.stream()).toList();
    return added;
  }

  /** Whether the node knows its peers and their key. */
  boolean hasEntered() {
    return entered;
  }

  /** Whether this node's floor is sure, so that it may reply to rounds. */
  boolean counts() {
    return counts && !floorLost;
  }

  /** Null until the node has joined. */
  @Nullable Offer offer() {
    return offer;
  }

  View latest() {
    View view = latest;
    if (view == null) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node is still starting");
    }
    return view;
  }

  /** The newest view's position. Those that a node passes on its way back do not count. */
  long built() {
    return offer == null ? FenceMessage.NO_VIEW : latest().position();
  }

  /** A position up to which each replaced membership has been shut out by its nodes' floors. */
  long sealed() {
    return sealed;
  }

  byte[] key() {
    return key;
  }

  List<FencePeer> peers() {
    return peers;
  }

  boolean mayAnswer() {
    Offer current = offer;
    return current != null && !isWithheld(current.view()) && reachesQuorum();
  }

  /** Whether the node has a floor and no view yet, and a peer could answer its queries. */
  boolean passesAll() {
    return offer == null
        && entered
        && withheldThrough != Long.MAX_VALUE
        && peers.stream().anyMatch(FencePeer::takesQueries);
  }

  boolean isWithheld(View view) {
    return view.position() <= withheldThrough || view.position() >= showable.limit();
  }

  /** Whether a round could end, even if its view is withheld. */
  boolean reachesQuorum() {
    Offer current = offer;
    return current != null && !floorLost && current.quorum().withinReach();
  }

  void withhold(long through) {
    withheldThrough = through;
  }

  /** Whether the node is behind, and has been ever since it started or fell far behind. */
  boolean catchingUp() {
    return !caughtUp && behindSince != NOT_BEHIND;
  }

  boolean leftBehind(long now) {
    long since = behindSince;
    return since != NOT_BEHIND && now - since >= BEHIND_NANOS;
  }
}
