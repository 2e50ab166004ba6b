package interisland.post;

import interisland.link.Custody;
import interisland.link.Lane;
import interisland.link.Ranges;
import interisland.plan.Routes;
import interisland.time.MissionClock;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides when one channel's pieces are sent again from their source. Custodians repair their own
 * hops, so this is for what a custodian lost. The wait starts once the pieces have left our
 * custody, lasts a round trip by the plan, and starts afresh whenever receipts move on. Only the
 * leader has one, on the state loop.
 */
final class Reminder {
  private static final long MARGIN_MS = 10_000;
  private static final long MARGIN_REAL_MS = 4000;
  private static final long MAX_BACKOFF_MS = 3_600_000;

  /** Bounds the work of one command. */
  private static final int MAX_PIECES = 512;

  private static final long NOT_YET = Long.MIN_VALUE;

  private final String island;
  private final Post.Channel channel;
  private final Lane lane;
  private long watchedBelow;
  private long inCustodyBelow;
  private long first = -1;
  private long since = NOT_YET;
  private long resendFrom = Ranges.LIMIT;
  private long receiptsAtResend = -1;
  private long backoff;

  Reminder(String self, String island, Post.Channel channel) {
    this.island = island;
    this.channel = channel;
    this.lane = new Lane(Mail.priority(channel), island, self);
  }

  /** Ask only once the last command given has ended. */
  Optional<PostCommand> check(
      Correspondent them, Custody custody, Routes routes, MissionClock clock) {
    Correspondent.Streams streams = them.on(channel);
    Ranges unacknowledged = streams.unacknowledged;
    if (resendFrom < watchedBelow) {
      List<Ranges.Run> left = unacknowledged.within(resendFrom, watchedBelow);
      if (!left.isEmpty()) {
        long from = left.getFirst().from();
        resendFrom = Math.min(watchedBelow, from + MAX_PIECES);
        watchedBelow = resendFrom == watchedBelow ? 0 : watchedBelow;
        return Optional.of(new PostCommand.Resend(island, channel, from, resendFrom));
      }
      watchedBelow = 0;
    }
    if (unacknowledged.first() >= watchedBelow) {
      watchedBelow = streams.next;
      inCustodyBelow = custody.next(lane);
      resendFrom = Ranges.LIMIT;
      since = NOT_YET;
    }
    if (unacknowledged.first() != first) {
      first = unacknowledged.first();
      since = NOT_YET;
      backoff = 0;
    }
    if (unacknowledged.isEmpty() || custody.holdsBelow(lane, inCustodyBelow)) {
      return Optional.empty();
    }
    long now = clock.now();
    since = since == NOT_YET ? now : Math.min(since, now);
    if (!isOverdue(routes, now, clock.speed())) {
      return Optional.empty();
    }
    backoff = Math.min(MAX_BACKOFF_MS, 2 * backoff + MARGIN_MS);
    // An island that has not answered since the last time gets one piece, not another copy of all.
    boolean answered = them.receipts != receiptsAtResend;
    receiptsAtResend = them.receipts;
    watchedBelow = answered ? watchedBelow : first + 1;
    resendFrom = first;
    return check(them, custody, routes, clock);
  }

  private boolean isOverdue(Routes routes, long now, double speed) {
    long margin = MARGIN_MS + (long) (MARGIN_REAL_MS * speed);
    if (now < since + 2 * margin + backoff) {
      return false;
    }
    OptionalLong back = routes.roundTrip(lane.previous(), island, since + margin);
    return back.isPresent()
        && now
            > back.getAsLong()
                + margin
                + backoff
                + Dispatcher.receiptPause(back.getAsLong() - since);
  }
}
