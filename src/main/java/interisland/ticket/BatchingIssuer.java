package interisland.ticket;

import interisland.base.codec.ByteWriter;
import interisland.base.health.Refusal;
import interisland.base.time.Gathering;
import interisland.base.time.Loop;
import interisland.cluster.state.StateContext;
import interisland.cluster.state.Views;
import interisland.dns.Name;
import interisland.replication.partial.ask.Expectations.Moment;
import interisland.zone.Zones;
import interisland.zone.lookup.Answer;
import interisland.zone.lookup.Expectation;
import interisland.zone.lookup.Outlines;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Gives this node's misses their tickets, in batches. A pending ticket is read from the store. A
 * requester's first ticket for a question has a derived ID and goes to the {@link Journal}, so it
 * waits for no leader and no state loop. Addresses take turns. Any thread may call.
 */
public final class BatchingIssuer implements TicketIssuer {
  /** Misses that await their turn. Past this, the node turns them away rather than answer late. */
  static final int MAX_QUEUED = 16_384;

  private static final int MAX_UNFOLDED_PER_ADDRESS = Journal.MAX_UNFOLDED / 4;

  /**
   * The longest pause between batches. With the lookup's own wait and a sync, it must stay under
   * the 20 ms of a client's retry.
   */
  private static final int MAX_PAUSE_MS = 12;

  /** The pause while a flood is held back. Small batches would cost more than their folds. */
  private static final int HELD_PAUSE_MS = 48;

  /**
   * A round takes few misses, as one may wait behind a round on its own node and on a peer, and
   * behind their replies.
   */
  private static final int USUAL_ROUND = 128;

  /** Behind many addresses a miss waits long anyway, and larger rounds spare syncs. */
  private static final int ROUND_PER_ADDRESS = 8;

  private static final int MAX_ROUND = 512;

  private static final int USUAL_REQUEST_BYTES = 48;
  private static final long ALONE_NANOS = 1_000_000_000;
  private static final long BUSY_NANOS = 100_000_000;

  private final Tickets tickets;
  private final StateContext replica;
  private final Journal journal;
  private final Views views;
  private final Loop loop;
  private final Queue<Miss> arrived = new ConcurrentLinkedQueue<>();

  /** The misses that have no result yet. A client's retries and repeats join them. */
  private final Map<String, CompletableFuture<Pending>> underWay = new ConcurrentHashMap<>();

  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private volatile long lastCameAt;

  // The ticket loop owns these.
  private final Turns<Miss> turns;
  private final UnfoldedTickets unfolded;
  private final Outlines outlines = new Outlines();
  private final Repeats repeats;
  private final LogIssuer log;
  private final AnswerRoom answerRoom;
  private final Gathering gathering;
  private final TicketPace pace;
  private long rounds;
  private long pausedAt;
  private @Nullable Host lastHost;

  /** When a miss last came from another address than the one before. */
  private long sharedAt;

  public BatchingIssuer(Tickets tickets, Journal journal, Views views) {
    this.tickets = tickets;
    this.journal = journal;
    this.views = views;
    replica = tickets.replica;
    loop = journal.loop;
    turns = new Turns<>(MAX_UNFOLDED_PER_ADDRESS, loop.nanos());
    unfolded = new UnfoldedTickets(loop.nanos());
    repeats = tickets.repeats;
    log = new LogIssuer(tickets, journal, this::leave);
    answerRoom = new AnswerRoom(tickets, loop);
    gathering = new Gathering(MAX_PAUSE_MS, loop.nanos());
    pace = new TicketPace(journal, () -> replica.log().isAnyTrailing(), loop.nanos());
    pausedAt = loop.nanos();
    sharedAt = pausedAt;
    journal.beforeSyncing(this::join);
  }

  @Override
  public CompletableFuture<Pending> issue(
      Requester requester, Name name, int type, boolean confirm) {
    if (tickets.areInDoubt()) {
      return CompletableFuture.failedFuture(Tickets.inDoubt());
    }
    Question question = new Question(name, type, confirm);
    TicketRequest application =
        new TicketRequest(requester.inbox(), requester.address().getAddress(), question);
    String key = application.key();
    Pending known = repeats.find(key);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    CompletableFuture<Pending> result = new CompletableFuture<>();
    // A requester who wants a fresh confirmation must not be given a ticket that has just been
    // answered.
    CompletableFuture<Pending> earlier = confirm ? null : underWay.putIfAbsent(key, result);
    if (earlier != null) {
      return earlier;
    }
    Miss miss = new Miss(Host.of(application.address()), application, key, result);
    if (queued.incrementAndGet() > MAX_QUEUED) {
      leave(miss);
      result.completeExceptionally(
          new Refusal(Refusal.Reason.UNAVAILABLE, "too many misses await a ticket on this node"));
    } else {
      lastCameAt = loop.nanos();
      arrived.add(miss);
      wake();
    }
    return result;
  }

  private void leave(Miss miss) {
    queued.decrementAndGet();
    underWay.remove(miss.key(), miss.result());
  }

  private void wake() {
    if (scheduled.compareAndSet(false, true)) {
      loop.execute(this::step);
    }
  }

  private void step() {
    scheduled.set(false);
    round(false);
  }

  /**
   * Adds this node's batch to a sync that a peer began. A busy node with nothing to add restarts
   * its pause, to stay in step with the peer. Nothing is done in the first half of a pause, or each
   * batch would cause another from every peer.
   */
  private void join() {
    long now = loop.nanos();
    long pauseMs = pace.isHolding() ? HELD_PAUSE_MS : gathering.pauseMs();
    if (now - pausedAt >= pauseMs * 500_000 && !round(true) && now - lastCameAt < BUSY_NANOS) {
      pause(behindPeer(pauseMs));
    }
  }

  /**
   * A pause a little longer than a peer's. With equal pauses, a node's timer would race the peer's
   * next batch, and often win.
   */
  private static long behindPeer(long pauseMs) {
    return pauseMs + pauseMs / 4;
  }

  /** Takes a batch, if there is one, and begins a pause. */
  private boolean round(boolean joined) {
    for (Miss next; (next = arrived.poll()) != null; ) {
      turns.add(next.host(), next);
      sharedAt = next.host().equals(lastHost) ? sharedAt : lastCameAt;
      lastHost = next.host();
    }
    if (!turns.hasNext() || journal.unfolded() >= Journal.MAX_UNFOLDED) {
      return false;
    }
    Round round = new Round();
    round.takeMisses();
    round.append();
    log.propose();
    long pauseMs = gathering.pauseMs(lastCameAt, loop.nanos());
    // One address would otherwise take all of the processors that the others' misses need.
    boolean goesOn =
        turns.waiting() > 1 || (turns.hasNext() && loop.nanos() - sharedAt > ALONE_NANOS);
    pauseMs = pace.isHolding() ? HELD_PAUSE_MS : goesOn ? 0 : pauseMs;
    pause(joined ? behindPeer(pauseMs) : pauseMs);
    return true;
  }

  private void pause(long millis) {
    long begun = ++rounds;
    pausedAt = loop.nanos();
    scheduled.set(true);
    loop.schedule(
        millis,
        () -> {
          if (rounds == begun) {
            step();
          }
        });
  }

  /** One batch, judged by one state of the island. */
  private final class Round {
    private final List<Miss> fresh = new ArrayList<>();
    private final List<Pending> ids = new ArrayList<>();
    private final List<byte[]> freshFingerprints = new ArrayList<>();

    /** A store that has gone back to its checkpoint may lack answers that were shown. */
    private final boolean rebuilding = views.latest().position() > replica.peekPosition();

    private final Moment moment = tickets.partials.moment();
    private final Terms terms = tickets.terms();
    private final boolean current = tickets.hasUsedOwnSecret();
    private final boolean open =
        current && journal.isOpen(terms.era()) && !replica.log().diskNearlyFull();

    private final boolean answersWouldFillDisk = answerRoom.isTaken();

    /** Judging is mostly waiting for memory, so the misses' reads are made together first. */
    void takeMisses() {
      List<Miss> misses = new ArrayList<>();
      List<byte[]> fingerprints = new ArrayList<>();
      int size = Math.clamp((long) ROUND_PER_ADDRESS * turns.waiting(), USUAL_ROUND, MAX_ROUND);
      int most = pace.take(turns.size(), size, loop.nanos());
      while (misses.size() < most && turns.hasNext()) {
        misses.add(turns.take());
        fingerprints.add(terms.ids().fingerprint(misses.getLast().application()));
      }
      terms.stored().prefetch(fingerprints);
      AfterBatch.handOut(
          () -> {
            for (int i = 0; i < misses.size(); i++) {
              take(misses.get(i), fingerprints.get(i));
            }
          });
    }

    private void take(Miss miss, byte[] fingerprint) {
      try {
        if (judge(miss, fingerprint)) {
          return;
        }
      } catch (Refusal | UncheckedIOException _) {
        // The store is being replaced, or has failed. The log will say what can be done.
        log.add(miss, false);
      }
      turns.done(miss.host());
    }

    /** Returns whether the miss is for the journal. */
    private boolean judge(Miss miss, byte[] fingerprint) {
      TicketRequest application = miss.application();
      Ticket ticket = terms.stored().latest(application, fingerprint);
      boolean pending = ticket != null && !ticket.answered() && ticket.number() <= terms.issued();
      // The log notes a repeated confirmation, unless a full disk may have stopped it.
      boolean noted = ticket != null && !replica.log().diskNearlyFull();
      if ((rebuilding || noted) && application.question().confirm()) {
        log.add(miss, false);
      } else if (ticket != null && pending && tickets.standing.covers(ticket)) {
        repeat(miss, ticket);
      } else if (ticket == null
          && !application.question().confirm()
          && unfolded.isShown(terms.era(), fingerprint)) {
        leave(miss);
        miss.result().complete(derived(miss, fingerprint));
      } else if (ticket == null && answersWouldFillDisk) {
        leave(miss);
        answerRoom.warn();
        miss.result().completeExceptionally(LogIssuer.diskFull());
      } else if (!open || (ticket != null && !(pending && hasDerivedId(ticket, fingerprint)))) {
        log.add(miss, false);
      } else if (!terms.allow(
          application.address(),
          turns.taken(miss.host()),
          journal.unfolded() + fresh.size() + 1L)) {
        log.add(miss, true);
      } else {
        ids.add(derived(miss, fingerprint));
        fresh.add(miss);
        freshFingerprints.add(fingerprint);
        queued.decrementAndGet();
        return true;
      }
      return false;
    }

    private Pending derived(Miss miss, byte[] fingerprint) {
      return new Pending(terms.ids().derive(fingerprint, terms.era()), expectedAt(miss, moment));
    }

    /**
     * Whether the ticket's ID is derived. The journals can then keep it as if it were new, while it
     * does not stand yet.
     */
    private boolean hasDerivedId(Ticket ticket, byte[] fingerprint) {
      return terms.ids().id(ticket).equals(terms.ids().derive(fingerprint, terms.era()));
    }

    private void repeat(Miss miss, Ticket ticket) {
      Pending pending = new Pending(terms.ids().id(ticket), expectedAt(miss, moment));
      if (!ticket.question().confirm()) {
        repeats.note(miss.key(), pending, loop);
        // The ticket may have been answered just before it was noted, with nothing yet to forget.
        if (!terms.stored().stillWaits(ticket)) {
          repeats.forget(miss.application());
        }
      }
      leave(miss);
      miss.result().complete(pending);
    }

    void append() {
      if (fresh.isEmpty()) {
        return;
      }
      // A store that has just gone back to a checkpoint may lack the tickets of earlier eras.
      if (replica.store().generation() != terms.generation()) {
        for (Miss miss : fresh) {
          queued.incrementAndGet();
          turns.done(miss.host());
          log.add(miss, false);
        }
        return;
      }
      ByteWriter out = new ByteWriter(fresh.size() * USUAL_REQUEST_BYTES);
      UnfoldedTickets.Batch batch = unfolded.newBatch(terms.era(), fresh.size());
      for (int i = 0; i < fresh.size(); i++) {
        fresh.get(i).application().write(out);
        batch.add(freshFingerprints.get(i), fresh.get(i).host());
      }
      Journal.Held held = journal.append(terms.era(), fresh.size(), out.finish());
      var _ =
          held.durable.whenComplete(
              (durable, failure) -> AfterBatch.handOut(() -> end(batch, durable, failure)));
      forgetOnceReleased(held, batch);
    }

    /** Shows the tickets, or fails them. If their era ended first, they are judged again. */
    private void end(
        UnfoldedTickets.Batch batch, @Nullable Boolean durable, @Nullable Throwable failure) {
      if (Boolean.FALSE.equals(durable)) {
        queued.addAndGet(fresh.size());
        arrived.addAll(fresh);
        return;
      }
      if (failure == null) {
        batch.show();
      }
      for (int i = 0; i < fresh.size(); i++) {
        Miss miss = fresh.get(i);
        underWay.remove(miss.key(), miss.result());
        if (failure == null) {
          miss.result().complete(ids.get(i));
        } else {
          miss.result().completeExceptionally(failure);
        }
      }
    }
  }

  /** Not part of the round, so that nothing keeps its misses meanwhile. */
  private void forgetOnceReleased(Journal.Held held, UnfoldedTickets.Batch batch) {
    var _ =
        held.released.thenRun(
            () -> {
              batch.release(turns::done);
              if (pace.isHolding()) {
                pause(0);
              } else if (turns.hasNext() || !arrived.isEmpty()) {
                wake();
              }
            });
  }

  private Expectation expectedAt(Miss miss, Moment moment) {
    Question question = miss.application().question();
    Zones zones = views.latest().zones();
    long now = moment.now;
    Answer answer = outlines.of(zones, question.name(), question.type(), now);
    return question.isMissedBy(answer, replica.island())
        ? tickets.partials.expectedAt(
            moment,
            zones,
            answer.last(),
            question.type(),
            () -> tickets.terms().stored().counts.peekPending(miss.application().address()),
            journal.unfolded())
        : Expectation.of(now);
  }
}
