package interisland.cluster.apply;

import interisland.base.health.Refusal;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Mark;
import interisland.cluster.log.Member;
import interisland.cluster.log.Operation;
import interisland.cluster.log.Operation.Item;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Gets this node's commands into the log, in batches, and hands back their results. It sends a
 * batch again until it has been applied here; the session makes that safe. When it cannot tell what
 * became of a batch, it fails every waiting command and opens a new session, so those that applied
 * are always a prefix of those proposed. The state loop owns all but the queue.
 */
public final class Proposer {
  public static final int MAX_COMMAND_BYTES = 512 << 20;

  private static final int MAX_WAITING_COMMANDS = 100_000;
  private static final long MAX_WAITING_BYTES = MAX_COMMAND_BYTES + (64L << 20);
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_ITEMS = 512;

  /** Past this many unapplied batches only full ones are sent, so commands gather. */
  private static final int EAGER_BATCHES = 2;

  private static final int MAX_BATCHES = 4;
  private static final int TICK_MS = 100;
  private static final int FIRST_RESEND_TICKS = 3;
  private static final int PATIENCE_TICKS = 50;

  private record Proposal(Item item, CompletableFuture<Object> result) {}

  private record Sent(byte[] operation, List<Proposal> ends) {}

  /** How far the log is committed and applied here. */
  public interface Progress {
    long committed();

    long applied();

    /** Whether nothing more will be applied until the node's disk or its island comes back. */
    boolean isHalted();
  }

  private final Member self;
  private final Environment environment;
  private final RandomGenerator random;
  private final Consumer<byte[]> toLeader;
  private final Progress progress;
  private final CompletableFuture<Long> joined = new CompletableFuture<>();

  private final Queue<Proposal> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCommands = new AtomicInteger();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean pumpDue = new AtomicBoolean();

  private final Deque<Sent> sent = new ArrayDeque<>();
  private int firstCommandSent;
  private long nonce;
  private long session;
  private long nextBatch;
  private boolean voter;
  private boolean ticking;
  private int idleTicks;
  private long awaitedPosition;
  private volatile boolean current;

  public Proposer(
      Member self, Environment environment, Consumer<byte[]> toLeader, Progress progress) {
    this.self = self;
    this.environment = environment;
    this.random = new SplittableRandom(environment.random().nextLong());
    this.toLeader = toLeader;
    this.progress = progress;
    nonce = random.nextLong();
  }

  Member self() {
    return self;
  }

  /** The position of the first session's opening: no commit came before it unseen. */
  public CompletableFuture<Long> joined() {
    return joined;
  }

  /** Whether a session was opened since the state was last replaced. Any thread may call. */
  public boolean isCurrent() {
    return current;
  }

  /** Any thread may call. */
  public CompletableFuture<Object> submit(Item item) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    int length = item.bytes().length;
    if (queuedCommands.get() >= MAX_WAITING_COMMANDS
        || queuedBytes.get() + length > MAX_WAITING_BYTES) {
      return refuse(
          new Refusal(Refusal.Reason.TOO_MANY, "too many commands are waiting for the log"));
    }
    queuedCommands.incrementAndGet();
    queuedBytes.addAndGet(length);
    queue.add(new Proposal(item, result));
    if (!pumpDue.getAndSet(true)) {
      environment
          .state()
          .execute(
              () -> {
                pumpDue.set(false);
                pump();
              });
    }
    return result;
  }

  /** Commits an entry that changes nothing, and gives its position. Any thread may call. */
  public CompletableFuture<Long> barrier() {
    return submit(new Item(Item.Kind.BARRIER, new byte[0])).thenApply(Long.class::cast);
  }

  /** A future that fails on the state loop. Any thread may call. */
  public CompletableFuture<Object> refuse(Refusal why) {
    CompletableFuture<Object> result = new CompletableFuture<>();
    environment.state().execute(() -> result.completeExceptionally(why));
    return result;
  }

  /** A checkpoint has replaced the state, and hides what became of anything sent. */
  void restored(List<Member> voters) {
    current = false;
    voter = voters.contains(self);
    restart("this node fell behind its island");
  }

  /** Asks for the first session while the node still returns, so that effects may bring it. */
  void announce() {
    toLeader.accept(new Operation.Open(self, nonce).encode());
  }

  /** The return is over. Nothing has been sent but what {@link #announce} did. */
  void returned(ReplicatedState state) {
    voter = state.mark().voters().contains(self);
    idleTicks = 0;
    awaitedPosition = 0;
    long opened = state.sessionOf(new Operation.Open(self, nonce));
    if (opened != 0) {
      begin(opened);
    } else {
      resend();
      pump();
    }
  }

  private void begin(long id) {
    session = id;
    idleTicks = 0;
    current = true;
    joined.complete(id);
    pump();
  }

  void applied(ReplicatedState.Outcome outcome, Mark mark) {
    if (voter != mark.voters().contains(self)) {
      restored(mark.voters());
    }
    switch (outcome) {
      case ReplicatedState.Opened(Operation.Open open, long id) when open.member().equals(self) -> {
        if (open.nonce() == nonce && session == 0) {
          begin(id);
        } else if (session != 0) {
          restart("a late message ended this node's session");
        }
      }
      case ReplicatedState.Applied(Operation.Batch batch, List<Object> results)
          when batch.member().equals(self) && batch.session() == session ->
          finish(sent.removeFirst().ends(), results);
      default -> {}
    }
  }

  /** Sends again all that has not been applied, as a new leader may lack it. */
  public void resend() {
    if (session == 0 && voter) {
      toLeader.accept(new Operation.Open(self, nonce).encode());
    }
    sent.forEach(batch -> toLeader.accept(batch.operation()));
  }

  /** Fails every waiting command, without the usual patience. */
  public void giveUp(String why) {
    if (session == 0) {
      failAll(why);
    } else if (hasWork()) {
      failAll(why);
      restart(why);
    }
  }

  private void finish(List<Proposal> proposals, List<Object> results) {
    idleTicks = 0;
    pump();
    for (int i = 0; i < results.size(); i++) {
      if (results.get(i) instanceof Refusal refusal) {
        proposals.get(i).result().completeExceptionally(refusal);
      } else {
        proposals.get(i).result().complete(results.get(i));
      }
    }
  }

  private void pump() {
    while (session != 0
        && !queue.isEmpty()
        && sent.size() < (hasFullBatch() ? MAX_BATCHES : EAGER_BATCHES)) {
      sendBatch();
    }
    if (!ticking && (hasWork() || (voter && session == 0))) {
      ticking = true;
      environment.state().schedule(TICK_MS, this::tick);
    }
  }

  private boolean hasFullBatch() {
    return queuedCommands.get() >= BATCH_ITEMS || queuedBytes.get() >= BATCH_BYTES;
  }

  private boolean hasWork() {
    return !sent.isEmpty() || !queue.isEmpty();
  }

  private void sendBatch() {
    List<Item> items = new ArrayList<>();
    List<Proposal> ends = new ArrayList<>();
    int room = BATCH_BYTES;
    for (Proposal next; items.size() < BATCH_ITEMS && (next = queue.peek()) != null; ) {
      byte[] bytes = next.item().bytes();
      int left = bytes.length - firstCommandSent;
      if (left > room) {
        if (items.isEmpty()) {
          items.add(
              new Item(
                  Item.Kind.PART,
                  Arrays.copyOfRange(bytes, firstCommandSent, firstCommandSent + room)));
          firstCommandSent += room;
        }
        break;
      }
      items.add(
          firstCommandSent == 0
              ? next.item()
              : new Item(
                  Item.Kind.COMMAND, Arrays.copyOfRange(bytes, firstCommandSent, bytes.length)));
      room -= left;
      ends.add(take());
    }
    Sent batch =
        new Sent(
            new Operation.Batch(self, session, nextBatch++, environment.clock().now(), items)
                .encode(),
            ends);
    sent.add(batch);
    toLeader.accept(batch.operation());
  }

  private Proposal take() {
    Proposal first = queue.remove();
    firstCommandSent = 0;
    queuedCommands.decrementAndGet();
    queuedBytes.addAndGet(-first.item().bytes().length);
    return first;
  }

  /** Does not count time in which the node was working through the log. */
  private void tick() {
    ticking = false;
    if (progress.applied() >= awaitedPosition || progress.isHalted()) {
      awaitedPosition = progress.committed();
      idleTicks++;
      if (idleTicks >= PATIENCE_TICKS) {
        failAll("this node cannot reach a majority of its island");
        restart("");
      } else if (idleTicks == FIRST_RESEND_TICKS || idleTicks % (2 * FIRST_RESEND_TICKS) == 0) {
        resend();
      }
    }
    if (!hasWork() && session != 0) {
      idleTicks = 0;
    }
    pump();
  }

  private void restart(String why) {
    if (!sent.isEmpty() || firstCommandSent > 0) {
      failAll(why);
    }
    nonce = random.nextLong();
    session = 0;
    nextBatch = 0;
    idleTicks = 0;
    awaitedPosition = 0;
    resend();
    pump();
  }

  private void failAll(String why) {
    List<Proposal> all = new ArrayList<>();
    sent.forEach(batch -> all.addAll(batch.ends()));
    sent.clear();
    while (!queue.isEmpty()) {
      all.add(take());
    }
    Refusal refusal = new Refusal(Refusal.Reason.UNAVAILABLE, why);
    all.forEach(proposal -> proposal.result().completeExceptionally(refusal));
  }
}
