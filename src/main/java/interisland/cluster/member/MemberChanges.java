package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.base.health.Refusal;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.cluster.apply.ReplaceNotes;
import interisland.cluster.log.Member;
import interisland.cluster.log.Members;
import interisland.cluster.log.Operation;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes voters, one at a time, from any node. A node to be added has already fetched a
 * checkpoint of its own accord, so it never holds up a quorum for long. The raft loop owns it.
 */
final class MemberChanges {
  /** How long an order may wait for a leader, or for the new node to show itself. */
  private static final int PATIENCE_TICKS = 60;

  /** How long an order that is no longer wanted waits to see if its first step was made. */
  private static final int LAST_TICKS = 4;

  /** One is sent at each tick. */
  private static final int MOST_KNOCKS = 30;

  /** One step of an order. */
  record Step(Member member, boolean add) {
    boolean isDoneIn(List<Member> voters) {
      return voters.contains(member) == add;
    }
  }

  private static final class Order {
    final long id;
    final List<Step> all;
    final Deque<Step> steps;
    final CompletableFuture<List<Member>> done;

    /** The refusal for a replacement that can only be a repeat, should the log not know it. */
    final @Nullable Refusal unlessNoted;

    /** A replacement takes no step until the log has it. */
    Operation.@Nullable Replacing unnoted;

    /** Fails once its giver has given up. It is asked until a step is made. */
    final Supplier<CompletableFuture<?>> stillWanted;

    /** Whether the leader has been asked for a step. */
    boolean asked;

    boolean unwanted;
    int ticks;

    Order(
        long id,
        List<Step> steps,
        Operation.@Nullable Replacing unnoted,
        @Nullable Refusal unlessNoted,
        Supplier<CompletableFuture<?>> stillWanted,
        CompletableFuture<List<Member>> done) {
      this.stillWanted = stillWanted;
      this.unnoted = unnoted;
      this.unlessNoted = unlessNoted;
      this.id = id;
      all = List.copyOf(steps);
      this.steps = new ArrayDeque<>(steps);
      this.done = done;
    }
  }

  /** What the leader has learned since a request first reached it. */
  private static final class Hearing {
    final PeerMessage.Change change;
    final long nonce;
    final Set<Member> present = new HashSet<>();
    boolean shown;
    int knocks;

    Hearing(PeerMessage.Change change, long nonce) {
      this.change = change;
      this.nonce = nonce;
    }
  }

  private final Member self;
  private final Peers peers;
  private final Readers readers;
  private final Consumer<PeerMessage> toLeader;
  private final Loop loop;
  private @Nullable Order order;
  private final Supplier<CompletableFuture<List<Member>>> shownVoters;
  private final RandomGenerator random;

  /** On the leader: the latest request of each asker. */
  private final Map<Member, Hearing> hearings = new HashMap<>();

  MemberChanges(
      Member self,
      Peers peers,
      Readers readers,
      Loop loop,
      RandomGenerator random,
      Consumer<PeerMessage> toLeader,
      Supplier<CompletableFuture<List<Member>>> shownVoters) {
    this.loop = loop;
    this.random = random;
    this.shownVoters = shownVoters;
    this.self = self;
    this.peers = peers;
    this.readers = readers;
    this.toLeader = toLeader;
  }

  /** Takes an order to remove the named voter, to add a member, or both. */
  void begin(
      long id,
      List<Member> voters,
      @Nullable String leaving,
      @Nullable Member joining,
      Supplier<CompletableFuture<?>> stillWanted,
      CompletableFuture<List<Member>> done) {
    Member old =
        voters.stream().filter(voter -> voter.name().equals(leaving)).findAny().orElse(null);
    Operation.Replacing note =
        leaving != null && joining != null ? new Operation.Replacing(leaving, joining) : null;
    Refusal mistake = leaving == null ? null : mistake(voters, leaving, old, joining);
    if (order != null) {
      done.completeExceptionally(
          new Refusal(Refusal.Reason.CONFLICT, "another change of members is under way"));
    } else if (voters.isEmpty()) {
      done.completeExceptionally(
          new Refusal(Refusal.Reason.UNAVAILABLE, "this node has not reached its island yet"));
    } else if (old != null
        && joining != null
        && voters.stream()
            .anyMatch(
                stays -> !stays.equals(old) && !stays.equals(joining) && clash(stays, joining))) {
      // The step that adds would find this too, but it may come after the removal.
      done.completeExceptionally(new Refusal(Refusal.Reason.CONFLICT, clashOf(joining)));
    } else if (mistake != null && (note == null || note.joining().equals(old))) {
      done.completeExceptionally(mistake);
    } else {
      List<Step> steps = new ArrayList<>();
      if (old != null) {
        steps.add(new Step(old, false));
      }
      if (joining != null) {
        steps.add(
            old != null && addsFirst(voters, old, joining) ? 0 : steps.size(),
            new Step(joining, true));
      }
      order = new Order(id, steps, note, mistake, stillWanted, done);
      advance(voters);
    }
  }

  /** What is wrong with an order, unless it repeats a replacement. */
  private static @Nullable Refusal mistake(
      List<Member> voters, String leaving, @Nullable Member old, @Nullable Member joining) {
    if (old == null) {
      return new Refusal(Refusal.Reason.NOT_FOUND, leaving + " is not a member");
    }
    return joining != null && voters.contains(joining)
        ? new Refusal(
            Refusal.Reason.CONFLICT,
            joining.name()
                + " is already a member; a node with an empty folder catches up by itself")
        : null;
  }

  /**
   * A member that runs is the spare until the new one votes. One that is down goes first, as it
   * would raise the majority, and so does one whose name, address or seat the new one needs.
   */
  private boolean addsFirst(List<Member> voters, Member old, Member joining) {
    return voters.size() == 1
        || (isRunning(old) && !clash(old, joining) && voters.size() < Members.MAX_VOTERS);
  }

  private static String clashOf(Member joining) {
    return "a member already has the name or address of " + joining.name();
  }

  private boolean clash(Member one, Member other) {
    return one.name().equals(other.name()) || peers.addressOf(one).equals(peers.addressOf(other));
  }

  void tick(List<Member> voters) {
    hearings.keySet().removeIf(asker -> !asker.equals(self) && peers.current(asker) == null);
    Order now = order;
    if (now != null && ++now.ticks > PATIENCE_TICKS) {
      Member awaited = awaited(now);
      fail(
          awaited == null
              ? new Refusal(
                  Refusal.Reason.UNAVAILABLE,
                  "the island did not commit the change in time; check its members and try again")
              : new Refusal(
                  Refusal.Reason.CONFLICT,
                  awaited.name()
                      + " is not running at "
                      + awaited.address()
                      + "; start it with an empty data folder first"));
    }
    advance(voters);
  }

  void refused(PeerMessage.ChangeRefused refusal) {
    if (order != null && order.id == refusal.request()) {
      fail(new Refusal(Refusal.Reason.CONFLICT, refusal.reason()));
    }
  }

  void noted(PeerMessage.Noted reply, List<Member> voters) {
    Order now = order;
    if (now == null || now.id != reply.request() || now.unnoted == null) {
      return;
    }
    if (reply.found()) {
      now.unnoted = null;
      advance(voters);
    } else if (now.unlessNoted != null) {
      fail(now.unlessNoted);
    }
  }

  void confirmed(PeerMessage.CurrentVoters reply) {
    Order now = order;
    if (now == null || now.id != reply.request() || !now.steps.isEmpty()) {
      return;
    }
    now.all.stream().filter(step -> !step.isDoneIn(reply.voters())).forEach(now.steps::add);
    if (now.steps.isEmpty()) {
      order = null;
      now.done.complete(reply.voters());
    } else {
      advance(reply.voters());
    }
  }

  /** On a node that takes itself for the leader. It replies once a new entry is committed. */
  void asked(
      Member asker, PeerMessage.AskVoters ask, RaftDriver raft, CompletableFuture<?> committed) {
    var _ =
        committed.thenRunAsync(
            () -> {
              var reply = new PeerMessage.CurrentVoters(ask.request(), raft.voters());
              if (asker.equals(self)) {
                confirmed(reply);
              } else {
                peers.send(asker, reply);
              }
            },
            loop);
  }

  /** On a leader that has applied what earlier ones committed. The asker repeats its question. */
  void asked(Member asker, PeerMessage.AskNoted ask, RaftDriver raft, Store store) {
    PeerMessage.Noted reply =
        new PeerMessage.Noted(ask.request(), ReplaceNotes.has(store, ask.order()));
    if (!reply.found() && ask.begins()) {
      raft.append(ask.order().encode());
    } else if (asker.equals(self)) {
      noted(reply, raft.voters());
    } else {
      peers.send(asker, reply);
    }
  }

  /** On the leader: makes a change, or tells the asker why it is not safe. */
  void asked(Member asker, PeerMessage.Change change, RaftDriver raft, long logBase) {
    String reason = decide(asker, change, raft, logBase);
    if (reason != null && asker.equals(self)) {
      refused(new PeerMessage.ChangeRefused(change.request(), reason));
    } else if (reason != null) {
      peers.send(asker, new PeerMessage.ChangeRefused(change.request(), reason));
    }
  }

  void present(Member member, long nonce) {
    hearings.values().stream()
        .filter(hearing -> hearing.nonce == nonce)
        .forEach(hearing -> hearing.present.add(member));
  }

  private @Nullable String decide(
      Member asker, PeerMessage.Change change, RaftDriver raft, long logBase) {
    List<Member> voters = new ArrayList<>(raft.voters());
    Member member = change.member();
    if (!voters.equals(change.voters())) {
      return null;
    }
    if (change.add()) {
      if (voters.stream().anyMatch(voter -> clash(voter, member))) {
        return clashOf(member);
      }
      if (voters.size() == Members.MAX_VOTERS) {
        return "an island has at most " + Members.MAX_VOTERS + " members";
      }
      PeerMessage.Hello hello = peers.running().get(member);
      if (hello == null || hello.committed() < logBase) {
        peers.send(member, new PeerMessage.Behind(logBase));
        return null;
      }
      voters.add(member);
    } else {
      voters.remove(member);
    }
    if (voters.stream().filter(this::isRunning).count() <= voters.size() / 2) {
      return "the change would leave no running majority";
    }
    Hearing hearing = hearings.get(asker);
    if (hearing == null || !hearing.change.equals(change)) {
      hearing = new Hearing(change, random.nextLong());
      hearings.put(asker, hearing);
    }
    // Every lookup may need the new member's word, which comes by UDP.
    boolean counts = !change.add() || readers.answersKnock(peers.addressOf(member), hearing.nonce);
    if (!counts && ++hearing.knocks > MOST_KNOCKS) {
      return "%s answers no datagram at %s. Let UDP reach its peer port, and give it this island's island_secret"
          .formatted(member.name(), peers.addressOf(member));
    }
    if (isCleared(hearing, voters) && counts) {
      hearings.remove(asker);
      if (member.equals(self)) {
        // A node whose log holds its own removal cannot be elected, yet the others might need that
        // log. So a leader leaves its removal to its successor.
        voters.stream().filter(hearing.present::contains).findFirst().ifPresent(raft::handOver);
      } else {
        raft.change(voters, member);
      }
    }
    return null;
  }

  /**
   * Whether readers have reached the present voters, and a majority of the next have answered since
   * the order came. A greeting proves less: it may be a dead node's last. If not, asks again.
   */
  private boolean isCleared(Hearing hearing, List<Member> next) {
    hearing.present.add(self);
    hearing.present.removeIf(member -> !isRunning(member));
    if (hearing.shown
        && next.stream().filter(hearing.present::contains).count() > next.size() / 2) {
      return true;
    }
    next.stream()
        .filter(member -> !hearing.present.contains(member))
        .forEach(member -> peers.send(member, new PeerMessage.RollCall(hearing.nonce)));
    var _ =
        shownVoters
            .get()
            .thenAcceptAsync(
                shown ->
                    hearing.shown |= Set.copyOf(shown).equals(Set.copyOf(hearing.change.voters())),
                loop);
    return false;
  }

  private void advance(List<Member> voters) {
    Order now = order;
    if (now == null) {
      return;
    }
    while (!now.steps.isEmpty() && now.steps.getFirst().isDoneIn(voters)) {
      now.steps.removeFirst();
      now.ticks = 0;
    }
    // An order never stops halfway.
    if (now.steps.size() < now.all.size()) {
      step(now, voters);
    } else if (!now.unwanted) {
      CompletableFuture<?> wanted = now.stillWanted.get();
      var _ =
          wanted.whenCompleteAsync(
              (_, why) -> begin(now, voters, why), wanted.isDone() ? Runnable::run : loop);
    }
  }

  private void begin(Order judged, List<Member> voters, @Nullable Throwable unwanted) {
    if (!judged.equals(order) || judged.steps.size() < judged.all.size()) {
      return;
    }
    if (unwanted == null) {
      step(judged, voters);
    } else if (judged.asked) {
      judged.unwanted = true;
      judged.ticks = PATIENCE_TICKS - LAST_TICKS;
    } else {
      fail(unwanted);
    }
  }

  private void step(Order now, List<Member> voters) {
    Member awaited = awaited(now);
    if (now.unnoted != null && (awaited == null || now.unlessNoted != null)) {
      toLeader.accept(new PeerMessage.AskNoted(now.id, now.unnoted, now.unlessNoted == null));
    } else if (now.steps.isEmpty()) {
      // This node's list may be old, so only the leader's word ends an order.
      toLeader.accept(new PeerMessage.AskVoters(now.id));
    } else if (awaited == null) {
      now.asked = true;
      toLeader.accept(
          new PeerMessage.Change(
              now.id, voters, now.steps.getFirst().member(), now.steps.getFirst().add()));
    } else if (peers.current(awaited) != null && peers.claimedLeader() != null) {
      now.ticks = 0;
    }
  }

  /** The member to be added, while it is not ready. */
  private @Nullable Member awaited(Order of) {
    return of.steps.stream()
        .filter(step -> step.add() && !isRunning(step.member()))
        .map(Step::member)
        .findFirst()
        .orElse(null);
  }

  private boolean isRunning(Member member) {
    return member.equals(self) || peers.running().containsKey(member);
  }

  private void fail(Throwable why) {
    requireNonNull(order).done.completeExceptionally(why);
    order = null;
  }
}
