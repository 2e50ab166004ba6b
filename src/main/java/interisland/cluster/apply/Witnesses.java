package interisland.cluster.apply;

import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Finds out how far a majority has applied the log as this node did. An entry that this node alone
 * has applied may yet fail on the others, and be skipped. The state loop owns it.
 */
public final class Witnesses {
  private record Waiter(long position, CompletableFuture<Void> done) {}

  private static final int TICK_MS = 200;

  /** Peers that are heard may take any time, as they may be behind a long command. */
  private static final int PATIENCE_TICKS = 15;

  private final Member self;
  private final Loop loop;
  private final ReplicatedState state;
  private final SkipVotes votes;
  private final BiConsumer<Member, PeerMessage> send;
  private final BooleanSupplier hearsMajority;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Map<Member, Long> reached = new HashMap<>();

  /** The position that each peer waits to hear of. */
  private final Map<Member, Long> owed = new LinkedHashMap<>();

  private long asked;
  private boolean ticking;
  private int lonelyTicks;

  public Witnesses(
      Member self,
      Loop loop,
      ReplicatedState state,
      SkipVotes votes,
      BiConsumer<Member, PeerMessage> send,
      BooleanSupplier hearsMajority) {
    this.self = self;
    this.loop = loop;
    this.state = state;
    this.votes = votes;
    this.send = send;
    this.hearsMajority = hearsMajority;
  }

  /** See {@link ReplicatedLog#witnessed}. */
  public CompletableFuture<Void> await(long position) {
    if (position <= through()) {
      return CompletableFuture.completedFuture(null);
    }
    Waiter waiter = new Waiter(position, new CompletableFuture<>());
    waiters.add(waiter);
    if (waiters.size() == 1) {
      ask(position);
    }
    return waiter.done();
  }

  public void heard(Member from, PeerMessage.AskApplied ask) {
    owed.put(from, ask.position());
    applied();
  }

  public void heard(Member from, PeerMessage.HasApplied reply) {
    if (reply.lastSkipped() > state.lastSkipped()) {
      // The peer has skipped an entry that may have been applied here.
      return;
    }
    reached.merge(from, reply.position(), Math::max);
    settle();
  }

  private void settle() {
    long through = through();
    List<Waiter> due = waiters.stream().filter(each -> each.position() <= through).toList();
    waiters.removeIf(each -> each.position() <= through);
    if (asked <= through && !waiters.isEmpty()) {
      ask(waiters.stream().mapToLong(Waiter::position).max().orElseThrow());
    }
    due.forEach(waiter -> waiter.done().complete(null));
  }

  /** The state has moved on. */
  void applied() {
    long position = Math.min(state.mark().position(), ownLimit());
    owed.entrySet()
        .removeIf(
            each -> {
              boolean due = each.getValue() <= position;
              if (due) {
                send.accept(
                    each.getKey(), new PeerMessage.HasApplied(position, state.lastSkipped()));
              }
              return due;
            });
  }

  /** The state is about to be replaced. */
  void restoring() {
    reached.clear();
    fail("this node is catching up");
  }

  /** A node is no witness of an entry that it has voted to skip, or that its island skipped. */
  private long ownLimit() {
    return Math.min(votes.showable().limit(), state.overruled()) - 1;
  }

  private long through() {
    List<Member> voters = state.mark().voters();
    return voters.stream()
        .map(voter -> voter.equals(self) ? ownLimit() : reached.getOrDefault(voter, 0L))
        .sorted(Comparator.reverseOrder())
        .skip(voters.size() / 2)
        .findFirst()
        .orElse(0L);
  }

  private void ask(long position) {
    asked = position;
    state.mark().voters().stream()
        .filter(voter -> !voter.equals(self))
        .forEach(voter -> send.accept(voter, new PeerMessage.AskApplied(position)));
    if (!ticking) {
      ticking = true;
      loop.schedule(TICK_MS, this::tick);
    }
  }

  /** A message may have been lost, or the voters may have changed. */
  private void tick() {
    ticking = false;
    lonelyTicks = waiters.isEmpty() || hearsMajority.getAsBoolean() ? 0 : lonelyTicks + 1;
    if (lonelyTicks > PATIENCE_TICKS) {
      fail("this node cannot reach a majority of its island");
    } else if (!waiters.isEmpty()) {
      ask(asked);
      settle();
    }
  }

  private void fail(String why) {
    lonelyTicks = 0;
    List<Waiter> all = List.copyOf(waiters);
    waiters.clear();
    Refusal refusal = new Refusal(Refusal.Reason.UNAVAILABLE, why);
    all.forEach(waiter -> waiter.done().completeExceptionally(refusal));
  }
}
