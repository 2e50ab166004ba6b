package interisland.dtn.stream;

import interisland.base.time.MissionClock;
import interisland.dtn.link.custody.Custody;
import interisland.dtn.link.custody.CustodyQueue;
import interisland.dtn.link.frame.Packet;
import interisland.dtn.link.frame.Ranges;
import interisland.dtn.link.hop.TimerDeferral;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one channel's fragments are sent again from their source. Custodians repair their
 * own hops, so this is for what a custodian lost. The wait starts once the fragments have left our
 * custody and lasts a round trip by the plan, round what is known to be down. Only the leader has
 * one, on the state loop.
 */
final class RetransmitTimer {
  private static final long MARGIN_MS = 10_000;
  private static final long MARGIN_REAL_MS = 4000;
  private static final long MAX_BACKOFF_MS = 3_600_000;

  /** Bounds the work of one command. */
  private static final int MAX_FRAGMENTS = 512;

  /** Past this many, later fragments wait to be watched together. */
  private static final int MAX_BATCHES = 256;

  private static final int CHEAP_FRAGMENTS = 16;

  private static final long NONE = -1;

  /** Fragments that are timed together. */
  private static final class Batch {
    final long from;
    long to;

    /** By lane, the index below which its packets are. */
    Map<CustodyQueue, Long> custodyBelow = Map.of();

    long leftAt;
    long acksAtResend = NONE;
    long backoff;

    /** How much longer than the quickest way its way may take. */
    long lateMs;

    /** How many were unacknowledged at the last look, and when that last changed. */
    long missing;

    long movedAt;

    Batch(long from, long to) {
      this.from = from;
      this.to = to;
    }

    boolean isIn(Custody custody) {
      return custodyBelow.entrySet().stream()
          .anyMatch(lane -> custody.holdsBelow(lane.getKey(), lane.getValue()));
    }

    /**
     * Whether these fragments include this one, and may still be held in a lane that islands share.
     */
    boolean isShared(Custody custody, long number) {
      return from <= number
          && number < to
          && custodyBelow.entrySet().stream()
              .anyMatch(
                  lane ->
                      lane.getKey().shared() && custody.holdsBelow(lane.getKey(), lane.getValue()));
    }

    /** Ends here, and returns the rest. */
    Batch splitAt(long number) {
      Batch rest = new Batch(number, to);
      rest.leftAt = leftAt;
      rest.acksAtResend = acksAtResend;
      rest.backoff = backoff;
      rest.lateMs = lateMs;
      to = number;
      return rest;
    }
  }

  private record Trip(AckForecast outlook, long start, OptionalLong end) {}

  private final String island;
  private final Transport.Channel channel;
  private final CustodyQueue lane;
  private final Deque<Batch> inCustody = new ArrayDeque<>();
  private final Deque<Batch> away = new ArrayDeque<>();
  private final TimerDeferral<Batch> respite = new TimerDeferral<>(CHEAP_FRAGMENTS);
  private final Ranges toResend = new Ranges();
  private @Nullable Batch resending;
  private @Nullable Trip trip;
  private long watchedBelow;
  private long first;
  private long progressAt;

  /** No fragment from this number on has been acknowledged. */
  private long front;

  private long frontMovedAt;
  private @Nullable Trip inherited;
  private boolean begun;
  private boolean answered;
  private long lateMs;
  private long mostLateMs;
  private long unansweredMs;
  private boolean held;
  private long heldAt;

  RetransmitTimer(String self, String island, Transport.Channel channel) {
    this.island = island;
    this.channel = channel;
    this.lane = new CustodyQueue(StreamState.priority(channel), island, self);
  }

  /** Ask only once the last command given has ended. */
  Optional<TransportCommand> check(
      PeerStreams them, Custody custody, AckForecast outlook, MissionClock clock) {
    PeerStreams.Streams streams = them.on(channel);
    if (!answered && them.acks > 0) {
      answered = true;
      if (streams.unnamedBelow > 0 && them.refusedUnnamed(channel)) {
        startAgain(streams.unnamedBelow);
      }
    }
    if (toResend.isEmpty()) {
      watch(streams, custody, outlook, clock.now());
      checkInherited(them, custody, outlook, clock);
      while (toResend.isEmpty()
          && !away.isEmpty()
          && isOverdue(away.getFirst(), streams, outlook, clock)) {
        giveUp(takeOverdue(), them, clock.now());
      }
    }
    if (toResend.isEmpty()) {
      return Optional.empty();
    }
    long from = toResend.first();
    long to = toResend.remove(from, from + MAX_FRAGMENTS).getLast().to();
    return Optional.of(new TransportCommand.Resend(island, channel, from, to));
  }

  /** The bulk that leaves now takes a way that is so much slower than the quickest. */
  void setLate(long ms) {
    lateMs = lane.priority() >= Packet.BULK_PRIORITY ? ms : 0;
    mostLateMs = Math.max(mostLateMs, lateMs);
  }

  /** Whether a cap further on holds bulk back. Another copy would only queue behind the first. */
  void setHeld(boolean isHeld, long now) {
    boolean wasHeld = held;
    held = isHeld && lane.priority() >= Packet.BULK_PRIORITY;
    heldAt = held || wasHeld ? now : Math.min(heldAt, now);
  }

  /**
   * If fragments have just been given up that look like more than a chance loss, how long the
   * stream has stood still. Otherwise 0.
   */
  long takeUnansweredMs() {
    long taken = unansweredMs;
    unansweredMs = 0;
    return taken;
  }

  void clockStepped(PeerStreams them, long forwardMs) {
    Ranges unacknowledged = them.on(channel).unacknowledged;
    respite
        .grant(away, batch -> unacknowledged.count(batch.from, batch.to))
        .forEach(batch -> batch.leftAt += forwardMs);
    if (unacknowledged.size() > CHEAP_FRAGMENTS) {
      inherited = null;
    }
  }

  /** Refused fragments say nothing against their way, so they go at once and all waits restart. */
  private void startAgain(long refusedBelow) {
    inCustody.clear();
    away.clear();
    resending = null;
    inherited = null;
    watchedBelow = 0;
    toResend.add(0, refusedBelow);
  }

  /**
   * Each leader's own waits start afresh, so leaders that never last a round trip would never send
   * again. A stall that began before this one is therefore timed from the log, with a round trip to
   * spare because the log does not say when the fragments left.
   */
  private void checkInherited(
      PeerStreams them, Custody custody, AckForecast outlook, MissionClock clock) {
    PeerStreams.Streams streams = them.on(channel);
    long since = streams.stalledSince;
    if (streams.unacknowledged.isEmpty() || (inherited != null && inherited.start != since)) {
      inherited = null;
    } else if (!begun || (inherited != null && !inherited.outlook.equals(outlook))) {
      long slack = 2 * margin(clock);
      OptionalLong once = outlook.roundTrip(lane.previous(), island, since + slack);
      OptionalLong twice =
          once.isEmpty()
              ? once
              : outlook.roundTrip(lane.previous(), island, once.getAsLong() + slack);
      inherited = new Trip(outlook, since, twice);
    }
    begun = true;
    boolean stillHere =
        custody.holdsBelow(lane, custody.next(lane) - (streams.next - first) + 1)
            || (!inCustody.isEmpty() && inCustody.getFirst().isShared(custody, first));
    if (inherited != null
        && !stillHere
        && inherited.end.orElse(Long.MAX_VALUE) < clock.now() - mostLateMs) {
      inherited = null;
      long end = them.heardAt > since ? streams.unacknowledged.firstAbsent(first) : first + 1;
      toResend.add(first, Math.min(end, first + MAX_FRAGMENTS));
    }
  }

  private static long margin(MissionClock clock) {
    return MARGIN_MS + clock.during(MARGIN_REAL_MS);
  }

  private void watch(PeerStreams.Streams streams, Custody custody, AckForecast outlook, long now) {
    if (resending != null) {
      resending.custodyBelow = Map.of(lane, custody.next(lane));
      inCustody.add(resending);
      resending = null;
    }
    if (streams.next > watchedBelow && inCustody.size() + away.size() < MAX_BATCHES) {
      Batch batch = new Batch(watchedBelow, streams.next);
      batch.custodyBelow = new HashMap<>(Map.of(lane, custody.next(lane)));
      // Fragments that islands share wait in the lane of their next custodian.
      for (String party : outlook.way(lane.previous(), island, now)) {
        var shared = new CustodyQueue(lane.priority(), party, lane.previous(), true);
        batch.custodyBelow.put(shared, custody.next(shared));
      }
      inCustody.add(batch);
      watchedBelow = streams.next;
    }
    inCustody.forEach(batch -> batch.lateMs = Math.max(batch.lateMs, lateMs));
    while (!inCustody.isEmpty() && !inCustody.getFirst().isIn(custody)) {
      inCustody.getFirst().leftAt = now;
      away.add(inCustody.removeFirst());
    }
    away.removeIf(batch -> streams.unacknowledged.within(batch.from, batch.to).isEmpty());
    // A clock that was set back must not put off the wait.
    away.forEach(batch -> batch.leftAt = Math.min(batch.leftAt, now));
    if (!away.isEmpty()) {
      Batch oldest = away.getFirst();
      long missing = streams.unacknowledged.count(oldest.from, oldest.to);
      oldest.movedAt = missing == oldest.missing ? Math.min(oldest.movedAt, now) : now;
      oldest.missing = missing;
    }
    progressAt = Math.min(progressAt, now);
    if (streams.unacknowledged.first() != first) {
      first = streams.unacknowledged.first();
      progressAt = now;
    }
    List<Ranges.Run> runs = streams.unacknowledged.runs();
    long reached =
        runs.isEmpty() || runs.getLast().to() < streams.next ? streams.next : runs.getLast().from();
    frontMovedAt = reached == front ? Math.min(frontMovedAt, now) : now;
    front = reached;
  }

  /** A gap says nothing of the fragments past the front, which may be queued at a slower hop. */
  private Batch takeOverdue() {
    Batch batch = away.removeFirst();
    if (batch.from < front && front < batch.to) {
      away.addFirst(batch.splitAt(front));
    }
    return batch;
  }

  /**
   * An island that has not answered since the last time gets one fragment, not another copy of all.
   */
  private void giveUp(Batch batch, PeerStreams them, long now) {
    if (batch.from >= front || batch.acksAtResend != NONE) {
      unansweredMs = now - progressAt;
    }
    batch.lateMs = 0;
    batch.backoff = Math.min(MAX_BACKOFF_MS, 2 * batch.backoff + MARGIN_MS);
    if (them.acks != batch.acksAtResend) {
      them.on(channel)
          .unacknowledged
          .within(batch.from, batch.to)
          .forEach(run -> toResend.add(run.from(), run.to()));
    } else if (batch.from <= first && first < batch.to) {
      toResend.add(first);
    }
    batch.acksAtResend = them.acks;
    if (toResend.isEmpty()) {
      inCustody.add(batch);
    } else {
      resending = batch;
    }
  }

  private boolean isOverdue(
      Batch batch, PeerStreams.Streams streams, AckForecast outlook, MissionClock clock) {
    // Unless later fragments have got there, these may just be queued behind those last
    // acknowledged.
    boolean overtaken =
        streams.unacknowledged.firstAbsent(Math.max(first, batch.from)) < streams.next;
    long margin = margin(clock);
    long movedAt = Math.max(heldAt, Math.max(progressAt, frontMovedAt));
    long leftAt = batch.leftAt + batch.lateMs;
    long start = (overtaken ? leftAt : Math.max(leftAt, movedAt)) + margin;
    long latest = clock.now() - margin - batch.backoff;
    if (clock.now() - margin < progressAt && overtaken) {
      return false; // the gap has only just shown, and the last hop may be repairing it
    }
    if (latest < start) {
      return false;
    }
    if (trip == null || trip.start != start || !trip.outlook.equals(outlook)) {
      trip = new Trip(outlook, start, outlook.roundTrip(lane.previous(), island, start));
    }
    return trip.end.stream().anyMatch(end -> end + AckPace.pause(end - start) < latest)
        && !mayBeQueued(batch, streams, outlook, clock.now());
  }

  /**
   * Fragments that islands share wait in a queue of their own at each hop, so later ones can pass
   * them. A wide gap is therefore given the time that its way needs to carry it.
   */
  private boolean mayBeQueued(
      Batch batch, PeerStreams.Streams streams, AckForecast outlook, long now) {
    long passed = streams.unacknowledged.count(batch.from, Math.clamp(front, batch.from, batch.to));
    long since = Math.max(batch.movedAt, progressAt);
    return passed > CHEAP_FRAGMENTS
        && now - since
            < outlook.carryingMs(lane.previous(), island, since, passed * StreamState.PIECE_BYTES);
  }
}
