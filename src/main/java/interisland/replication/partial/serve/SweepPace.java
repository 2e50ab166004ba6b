package interisland.replication.partial.serve;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.Zone;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on a leader's state loop, which of one subscriber's zones needs a {@link Sweep}: one
 * that is to be sent afresh, or whose changes outrun the link. Nothing here is replicated.
 */
final class SweepPace {
  private static final long LOOK_NANOS = 1_000_000_000;

  /** A zone is starved after this many looks that find its backlog no smaller than it has been. */
  private static final int PATIENCE = 4;

  /** A zone since its last seal. The sequence is that of the last look. */
  private record Trend(long seals, long sequence, long leastBacklog, int looks) {}

  private final StateContext replica;
  private final Transport transport;
  private final LinkShare share;
  private final ReplyPace replies;
  private final Subscriptions subscriptions;
  private Map<Name, Trend> trends = new HashMap<>();
  private @Nullable Name starved;
  private long lookedAt;

  SweepPace(
      StateContext replica,
      Transport transport,
      LinkShare share,
      ReplyPace replies,
      Subscriptions subscriptions) {
    this.replies = replies;
    this.replica = replica;
    this.transport = transport;
    this.share = share;
    this.subscriptions = subscriptions;
    lookedAt = replica.loop().nanos();
  }

  @Nullable PartialCommand next(NameSubscriber subscriber) {
    String island = subscriber.key;
    if (subscriber.isLeaving()) {
      return new PartialCommand.Purge(island);
    }
    long now = replica.loop().nanos();
    Sweep sweep = subscriber.sweep();
    boolean look =
        now - lookedAt >= LOOK_NANOS && !subscriber.due.isEmpty() && !replies.isGathering();
    // Requests that a sweep held up go before the next sweep.
    boolean resend = !subscriber.unchecked.isEmpty() && subscriber.heldUp.isEmpty();
    if ((sweep == null && !look && !resend && starved == null)) {
      return null;
    }
    if (sweep != null) {
      lookedAt = now;
      int maxBytes = share.room(subscriber);
      return maxBytes == 0 ? null : sweep.next(replica, subscriptions, subscriber, maxBytes);
    }
    // Replies may have taken all of their own room, but a link that is closed starves nothing.
    if (transport.room(subscriber.peer, Transport.Channel.CONTROL) <= 0) {
      return null;
    }
    starved = look ? findStarved(subscriber) : starved;
    lookedAt = look ? now : lookedAt;
    // A version that was chosen while nothing can be sent would be old when it left.
    Name apex = starved != null && share.room(subscriber) > 0 ? starved : null;
    starved = apex == null ? starved : null;
    if (apex == null && resend) {
      apex =
          subscriber.unchecked.stream()
              .filter(each -> canSeal(subscriber, each))
              .findFirst()
              .orElse(null);
    }
    return apex == null ? null : new PartialCommand.BeginSweep(island, apex);
  }

  private boolean canSeal(NameSubscriber subscriber, Name apex) {
    return Sweep.canSeal(subscriptions.offerTo(subscriber), replica.zones().snapshot().get(apex));
  }

  /** The zone that has been starved for longest, if any is. */
  private @Nullable Name findStarved(NameSubscriber subscriber) {
    Map<Name, Trend> before = trends;
    trends = new HashMap<>();
    Name worst = null;
    int longest = PATIENCE - 1;
    for (Name apex : subscriber.due) {
      Served served = subscriber.served(apex);
      long backlog = subscriptions.hasUnmarked(apex) ? Long.MAX_VALUE : served.marked;
      Zone zone = replica.zones().snapshot().get(apex);
      if (zone == null || backlog == 0 || !canSeal(subscriber, apex)) {
        continue;
      }
      long sequence = zone.head().sequence();
      Trend old = before.get(apex);
      Trend trend =
          old == null || old.seals != served.seals || backlog < old.leastBacklog
              ? new Trend(served.seals, sequence, backlog, 0)
              : new Trend(old.seals, sequence, old.leastBacklog, old.looks + 1);
      trends.put(apex, trend);
      // A zone that stands still will be sealed in its turn, unless others keep it from being
      // marked.
      boolean moves = (old != null && sequence != old.sequence) || served.marked == 0;
      // Once the looks since a seal have cost as much as a sweep, there is no need for patience.
      int looks = served.looks > served.names ? trend.looks + PATIENCE : moves ? trend.looks : 0;
      if (looks > longest) {
        worst = apex;
        longest = looks;
      }
    }
    return worst;
  }
}
