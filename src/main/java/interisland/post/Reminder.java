package interisland.post;

import interisland.link.Custody;
import interisland.link.Lane;
import interisland.link.Ranges;
import interisland.link.Respite;
import interisland.time.MissionClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one channel's pieces are sent again from their source. Custodians repair their own
 * hops, so this is for what a custodian lost. The wait starts once the pieces have left our custody
 * and lasts a round trip by the plan, round what is known to be down. Only the leader has one, on
 * the state loop.
 */
final class Reminder {
  private static final long MARGIN_MS = 10_000;
  private static final long MARGIN_REAL_MS = 4000;
  private static final long MAX_BACKOFF_MS = 3_600_000;

  /** Bounds the work of one command. */
  private static final int MAX_PIECES = 512;

  /** Past this many, later pieces wait to be watched together. */
  private static final int MAX_BATCHES = 256;

  private static final int CHEAP_PIECES = 16;

  private static final long NONE = -1;

  /** Pieces that are timed together. */
  private static final class Batch {
    final long from;
    final long to;
    long custodyBelow;
    long leftAt;
    long receiptsAtResend = NONE;
    long backoff;

    Batch(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  private record Trip(Outlook outlook, long start, OptionalLong end) {}

  private final String island;
  private final Post.Channel channel;
  private final Lane lane;
  private final Deque<Batch> inCustody = new ArrayDeque<>();
  private final Deque<Batch> away = new ArrayDeque<>();
  private final Respite<Batch> respite = new Respite<>(CHEAP_PIECES);
  private final Ranges toResend = new Ranges();
  private @Nullable Batch resending;
  private @Nullable Trip trip;
  private long watchedBelow;
  private long first;
  private long progressAt;
  private @Nullable Trip inherited;
  private boolean begun;

  Reminder(String self, String island, Post.Channel channel) {
    this.island = island;
    this.channel = channel;
    this.lane = new Lane(Mail.priority(channel), island, self);
  }

  /** Ask only once the last command given has ended. */
  Optional<PostCommand> check(
      Correspondent them, Custody custody, Outlook outlook, MissionClock clock) {
    Correspondent.Streams streams = them.on(channel);
    if (toResend.isEmpty()) {
      watch(streams, custody, clock.now());
      checkInherited(them, custody, outlook, clock);
      while (toResend.isEmpty()
          && !away.isEmpty()
          && isOverdue(away.getFirst(), streams, outlook, clock)) {
        giveUp(away.removeFirst(), them);
      }
    }
    if (toResend.isEmpty()) {
      return Optional.empty();
    }
    long from = toResend.first();
    long to = toResend.remove(from, from + MAX_PIECES).getLast().to();
    return Optional.of(new PostCommand.Resend(island, channel, from, to));
  }

  void clockStepped(Correspondent them, long forwardMs) {
    Ranges unacknowledged = them.on(channel).unacknowledged;
    respite
        .grant(away, batch -> unacknowledged.count(batch.from, batch.to))
        .forEach(batch -> batch.leftAt += forwardMs);
    if (unacknowledged.size() > CHEAP_PIECES) {
      inherited = null;
    }
  }

  /**
   * Each leader's own waits start afresh, so leaders that never last a round trip would never send
   * again. A stall that began before this one is therefore timed from the log, with a round trip to
   * spare because the log does not say when the pieces left.
   */
  private void checkInherited(
      Correspondent them, Custody custody, Outlook outlook, MissionClock clock) {
    Correspondent.Streams streams = them.on(channel);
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
    boolean stillHere = custody.holdsBelow(lane, custody.next(lane) - (streams.next - first) + 1);
    if (inherited != null && !stillHere && inherited.end.orElse(Long.MAX_VALUE) < clock.now()) {
      inherited = null;
      long end = them.heardAt > since ? streams.unacknowledged.firstAbsent(first) : first + 1;
      toResend.add(first, Math.min(end, first + MAX_PIECES));
    }
  }

  private static long margin(MissionClock clock) {
    return MARGIN_MS + clock.during(MARGIN_REAL_MS);
  }

  private void watch(Correspondent.Streams streams, Custody custody, long now) {
    if (resending != null) {
      resending.custodyBelow = custody.next(lane);
      inCustody.add(resending);
      resending = null;
    }
    if (streams.next > watchedBelow && inCustody.size() + away.size() < MAX_BATCHES) {
      Batch batch = new Batch(watchedBelow, streams.next);
      batch.custodyBelow = custody.next(lane);
      inCustody.add(batch);
      watchedBelow = streams.next;
    }
    while (!inCustody.isEmpty() && !custody.holdsBelow(lane, inCustody.getFirst().custodyBelow)) {
      inCustody.getFirst().leftAt = now;
      away.add(inCustody.removeFirst());
    }
    away.removeIf(batch -> streams.unacknowledged.within(batch.from, batch.to).isEmpty());
    // A clock that was set back must not put off the wait.
    away.forEach(batch -> batch.leftAt = Math.min(batch.leftAt, now));
    progressAt = Math.min(progressAt, now);
    if (streams.unacknowledged.first() != first) {
      first = streams.unacknowledged.first();
      progressAt = now;
    }
  }

  /**
   * An island that has not answered since the last time gets one piece, not another copy of all.
   */
  private void giveUp(Batch batch, Correspondent them) {
    batch.backoff = Math.min(MAX_BACKOFF_MS, 2 * batch.backoff + MARGIN_MS);
    if (them.receipts != batch.receiptsAtResend) {
      them.on(channel)
          .unacknowledged
          .within(batch.from, batch.to)
          .forEach(run -> toResend.add(run.from(), run.to()));
    } else if (batch.from <= first && first < batch.to) {
      toResend.add(first);
    }
    batch.receiptsAtResend = them.receipts;
    if (toResend.isEmpty()) {
      inCustody.add(batch);
    } else {
      resending = batch;
    }
  }

  private boolean isOverdue(
      Batch batch, Correspondent.Streams streams, Outlook outlook, MissionClock clock) {
    // Unless later pieces have got there, these may just be queued behind those last acknowledged.
    boolean overtaken =
        streams.unacknowledged.firstAbsent(Math.max(first, batch.from)) < streams.next;
    long margin = margin(clock);
    long start = (overtaken ? batch.leftAt : Math.max(batch.leftAt, progressAt)) + margin;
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
    return trip.end.stream().anyMatch(end -> end + Dispatcher.receiptPause(end - start) < latest);
  }
}
