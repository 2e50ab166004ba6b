package interisland.cluster.fence;

import interisland.base.time.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Queries that this node, left behind or without a view, has passed to a peer. The fence loop owns
 * it.
 *
 * <p>A peer that is short of CPU is sent no more than it answers, and the rest are refused at once.
 * Otherwise its queue would grow until every answer came too late to be used.
 */
final class Passing {
  private static final int MAX_OUTSTANDING = 1024;
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A peer that has just died still counts as responsive, so the others are asked after this. */
  private static final long SECOND_TRY_MS = 10;

  /** A peer is not keeping up if the next query in its queue is this old. */
  private static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(35);

  private static final int MAX_QUEUED_WHEN_CONGESTED = 64;

  /**
   * With no more than these outstanding, a later answer may never come to show that one is lost.
   */
  private static final int FEW = 4;

  private record Passed(long since, PassedQuery query) {}

  private final Register register;
  private final Loop loop;
  private final DatagramPacker queries;
  private final long channel;
  private final boolean inOrder;
  private final Map<Long, Passed> outstanding = new LinkedHashMap<>();
  private long number;

  /**
   * Later queries are in the peer's queue. Earlier ones that remain are lost, or await a ticket.
   */
  private long dequeued;

  /** When each peer last answered, by its ID. */
  private final Map<Long, Long> answeredAt = new HashMap<>();

  /** Whether the newest query to be answered was not kept waiting. */
  private boolean prompt = true;

  private long lastAnswerer;
  private long lastAnswerAt;

  /** {@code inOrder} says that a peer answers these queries as they come, as it does not misses. */
  Passing(Register register, Loop loop, DatagramPacker queries, long channel, boolean inOrder) {
    this.inOrder = inOrder;
    this.loop = loop;
    this.register = register;
    this.queries = queries;
    this.channel = channel;
    lastAnswerAt = loop.nanos();
  }

  void pass(List<PassedQuery> batch) {
    if (batch.isEmpty()) {
      return;
    }
    long now = loop.nanos();
    long built = register.built();
    FencePeer first = choose(built).orElse(null);
    List<DatagramPacker.Item> sent = new ArrayList<>();
    for (PassedQuery query : batch) {
      if (first == null || isFull(now) || query.bytes().length > Fence.MAX_PASSED_BYTES) {
        query.fail();
      } else {
        outstanding.put(++number, new Passed(now, query));
        sent.add(new DatagramPacker.Item(number, query.bytes()));
        queries.add(first, channel, sent.getLast());
      }
    }
    if (first != null) {
      new Tries(first, sent, built).lookLater();
    }
  }

  /** Sends one batch's queries again, until each is answered or has expired. */
  private final class Tries {
    private final FencePeer first;
    private final List<DatagramPacker.Item> sent;
    private final long built;
    private boolean triedOthers;
    private int looks;

    Tries(FencePeer first, List<DatagramPacker.Item> sent, long built) {
      this.first = first;
      this.sent = sent;
      this.built = built;
    }

    void lookLater() {
      long since = loop.nanos();
      loop.schedule(SECOND_TRY_MS, () -> look(since));
    }

    /** A peer that has answered anything since is only slow, and its queue is not doubled. */
    private void look(long since) {
      sent.removeIf(item -> !outstanding.containsKey(item.number()));
      if (sent.isEmpty()) {
        return;
      }
      boolean mayRepeat = looks++ % 2 == 0;
      if (!triedOthers && answeredAt.getOrDefault(first.id, since) - since <= 0) {
        triedOthers = true;
        for (FencePeer peer : register.peers()) {
          if (!peer.equals(first) && peer.takesQueries() && peer.built > built) {
            sent.forEach(item -> queries.add(peer, channel, item));
          }
        }
      } else if (mayRepeat && (prompt || outstanding.size() <= FEW)) {
        FencePeer peer = choose(built).orElse(first);
        sent.stream().filter(this::seemsLost).forEach(item -> queries.add(peer, channel, item));
      }
      lookLater();
    }

    /** A node with no view cannot tell misses, which later answers overtake, from other queries. */
    private boolean seemsLost(DatagramPacker.Item item) {
      return outstanding.size() <= FEW
          || (item.number() < dequeued
              && built != FenceMessage.NO_VIEW
              && (inOrder || outstanding.size() <= MAX_QUEUED_WHEN_CONGESTED));
    }
  }

  private boolean isFull(long now) {
    Passed next = outstanding.get(dequeued + 1);
    return outstanding.size() >= MAX_OUTSTANDING
        || (number - dequeued >= MAX_QUEUED_WHEN_CONGESTED
            && next != null
            && now - next.since() > CONGESTED_NANOS);
  }

  /** The peer that answered last, as the one that is furthest ahead may have died. */
  private Optional<FencePeer> choose(long built) {
    return register.peers().stream()
        .filter(FencePeer::takesQueries)
        .max(
            Comparator.comparing((FencePeer peer) -> peer.id == lastAnswerer && peer.built > built)
                .thenComparingLong(peer -> peer.built));
  }

  void receive(FenceMessage answers) {
    if (answers.channel() == channel) {
      answeredAt.put(answers.sender(), loop.nanos());
      DatagramPacker.unpack(answers).forEach(answer -> receive(answers.sender(), answer));
    }
  }

  private void receive(long sender, DatagramPacker.Item answer) {
    Passed passed = outstanding.remove(answer.number());
    if (passed == null) {
      return;
    }
    if (answer.number() > dequeued) {
      dequeued = answer.number();
      prompt = loop.nanos() - passed.since() < CONGESTED_NANOS / 2;
    }
    lastAnswerer = sender;
    lastAnswerAt = loop.nanos();
    passed.query().reply().accept(answer.bytes());
  }

  /** A query in a queue that still moves is kept, or a new one would only join that queue. */
  void expire(long now) {
    boolean stalled = now - lastAnswerAt > TIMEOUT_NANOS;
    for (Iterator<Map.Entry<Long, Passed>> all = outstanding.entrySet().iterator();
        all.hasNext(); ) {
      Map.Entry<Long, Passed> entry = all.next();
      long own = entry.getKey();
      Passed passed = entry.getValue();
      if (now - passed.since() > TIMEOUT_NANOS && (stalled || own < dequeued)) {
        all.remove();
        dequeued = Math.max(dequeued, own);
        passed.query().fail();
      }
    }
  }
}
