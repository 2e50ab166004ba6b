package interisland.cluster.fence;

import interisland.base.health.Refusal;
import interisland.base.time.Loop;
import interisland.cluster.state.View;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Reads that end in futures, gathered into shared rounds. The fence loop owns it. */
final class Reads {
  private static final int MAX_WAITING = 100_000;

  /** How long a read waits for this node to build a view that others have shown. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a read waits for its position to be offered; a very large change takes seconds. */
  private static final long OFFER_NANOS = TimeUnit.SECONDS.toNanos(60);

  /**
   * One caller's read.
   *
   * @param prompt whether it ends empty, rather than waits, when the node is left behind
   */
  record Read(
      long position, boolean prompt, long since, CompletableFuture<Optional<View>> result) {}

  private final Register register;
  private final BooleanSupplier mayRead;
  private final Loop loop;
  private final Rounds rounds;
  private final PriorityQueue<Read> early =
      new PriorityQueue<>(Comparator.comparingLong(Read::position));
  private final Deque<List<Read>> begun = new ArrayDeque<>();
  private List<Read> gathered = new ArrayList<>();
  private int waiting;
  private boolean promptsWaiting;
  private boolean stepQueued;
  private boolean timerSet;

  Reads(Register register, BooleanSupplier mayRead, Loop loop, FenceNetwork network, long channel) {
    this.register = register;
    this.mayRead = mayRead;
    this.loop = loop;
    this.rounds = new Rounds(register, mayRead, network, channel, this::settled);
  }

  static Refusal noMajority() {
    return new Refusal(
        Refusal.Reason.UNAVAILABLE,
        "this node cannot prove that it is current: it is catching up or cannot reach a majority");
  }

  /** Any thread may call this. */
  CompletableFuture<Optional<View>> submit(long position, boolean prompt) {
    if (prompt ? !mayRead.getAsBoolean() : !mayWait()) {
      return CompletableFuture.failedFuture(noMajority());
    }
    Read read = new Read(position, prompt, loop.nanos(), new CompletableFuture<>());
    loop.execute(() -> add(read));
    return read.result();
  }

  /** A node that passes its lookups on is about to have a view, unless it has one by now. */
  private boolean mayWait() {
    return register.passesAll() || mayRead.getAsBoolean();
  }

  private void add(Read read) {
    if (waiting >= MAX_WAITING) {
      read.result()
          .completeExceptionally(
              new Refusal(Refusal.Reason.UNAVAILABLE, "too many reads wait here"));
      return;
    }
    waiting++;
    register.await(read.position());
    early.add(read);
    if (!stepQueued) {
      stepQueued = true;
      loop.execute(
          () -> {
            stepQueued = false;
            step();
          });
    }
  }

  void receive(FenceMessage floor) {
    rounds.receive(floor, loop.nanos());
    step();
  }

  /** Does whatever a new read, reply, view or offer has made possible. */
  void step() {
    long now = loop.nanos();
    Register.Offer offer = register.offer();
    while (offer != null
        && !early.isEmpty()
        && early.element().position() <= offer.view().position()) {
      promptsWaiting |= early.element().prompt();
      gathered.add(early.remove());
    }
    if (!gathered.isEmpty() && rounds.nanosToGather(now) <= 0) {
      begun.add(gathered);
      gathered = new ArrayList<>();
      rounds.begin(now);
    }
    rounds.tick(now);
    if (promptsWaiting && gathered.isEmpty() && register.leftBehind(now)) {
      promptsWaiting = false;
      begun.forEach(reads -> reads.removeIf(read -> read.prompt() && end(read, Optional.empty())));
    }
    if ((rounds.waiting() > 0 || !gathered.isEmpty()) && !timerSet) {
      timerSet = true;
      loop.schedule(
          1,
          () -> {
            timerSet = false;
            step();
          });
    }
  }

  /**
   * Refuses the reads that have waited too long.
   *
   * @param stranded whether no further view is on its way
   */
  void expire(boolean stranded) {
    long now = loop.nanos();
    boolean cutOff = !mayWait();
    boolean viewless = register.offer() == null;
    long patience = viewless ? CATCH_UP_NANOS : OFFER_NANOS;
    early.removeIf(
        read ->
            (cutOff || (viewless && stranded) || now - read.since() > patience) && refuse(read));
    if (register.leftBehind(now)) {
      begun.forEach(
          reads ->
              reads.removeIf(
                  read ->
                      (stranded
                              || now - read.since()
                                  > (read.position() == 0 ? CATCH_UP_NANOS : OFFER_NANOS))
                          && refuse(read)));
      if (begun.stream().allMatch(List::isEmpty)) {
        begun.clear();
        rounds.abandon();
      }
    }
  }

  private void settled(int count, @Nullable View view) {
    Optional<View> shown = Optional.ofNullable(view);
    for (int i = 0; i < count; i++) {
      for (Read read : begun.remove()) {
        if (view == null) {
          refuse(read);
        } else {
          end(read, shown);
        }
      }
    }
  }

  private boolean end(Read read, Optional<View> view) {
    waiting--;
    read.result().complete(view);
    return true;
  }

  private boolean refuse(Read read) {
    waiting--;
    read.result().completeExceptionally(noMajority());
    return true;
  }
}
