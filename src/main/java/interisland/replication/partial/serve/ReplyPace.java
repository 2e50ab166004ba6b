package interisland.replication.partial.serve;

import interisland.cluster.state.StateContext;
import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.PartialCommand;
import interisland.zone.Zone;
import interisland.zone.Zones;
import interisland.zone.lookup.Delegations;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on a leader's state loop, when to write to one subscriber. Nothing here is replicated.
 */
final class ReplyPace {
  /** The longest mission time between heartbeats. A tight staleness bound shortens it. */
  private static final long HEARTBEAT_MS = 60_000;

  private static final long BEATS_PER_BOUND = 4;

  /** The least real time between messages that only move serials or carry a heartbeat. */
  private static final long QUIET_NANOS = 250_000_000;

  /** In a fleet that time grows, so that all together get at most 1,000 of them a second. */
  private static final long QUIET_NANOS_A_SUBSCRIBER = 1_000_000;

  /** The size of a reply that cannot wait for the turn of the changes that go with it. */
  private static final int SMALL_BYTES = 1000;

  /** From this round trip on, a minute more is not noticed. */
  private static final long LONG_TRIP_MS = 10 * HEARTBEAT_MS;

  /** With a shorter staleness bound, the delay that a lost reply of upkeep causes would show. */
  private static final long UPKEEP_BOUND_MS = 8 * 3_600_000;

  /** More changes than this are a backlog, which gets all the repair that the link can spare. */
  private static final int UPKEEP_NAMES = 10_000;

  private final StateContext replica;
  private final Transport transport;
  private final LinkShare share;
  private final IntSupplier subscribers;
  private long nextHeartbeat;
  private long wroteNanos;
  private int dueAtLastWrite;

  /** Whether nothing has been due at some time since the last reply. */
  private boolean caughtUp;

  private boolean gathering;

  ReplyPace(StateContext replica, Transport transport, LinkShare share, IntSupplier subscribers) {
    this.subscribers = subscribers;
    this.replica = replica;
    this.transport = transport;
    this.share = share;
    wroteNanos = replica.loop().nanos() - quietNanos();
  }

  private long quietNanos() {
    return Math.max(QUIET_NANOS, subscribers.getAsInt() * QUIET_NANOS_A_SUBSCRIBER);
  }

  PartialCommand.@Nullable AnswerInBulk nextInBulk(NameSubscriber subscriber) {
    boolean due = !subscriber.isLeaving() && subscriber.requests().hasNext(true);
    long room = due ? transport.room(subscriber.peer, Transport.Channel.BULK) : 0;
    return room <= 0
        ? null
        : new PartialCommand.AnswerInBulk(
            subscriber.key,
            (int) Math.min(room, ReplyWriter.MAX_BYTES),
            transport.isRationed(subscriber.peer));
  }

  PartialCommand.@Nullable Answer next(NameSubscriber subscriber) {
    long now = replica.clock().now();
    boolean setBack = nextHeartbeat - now > HEARTBEAT_MS;
    boolean heartbeat = (now >= nextHeartbeat || setBack) && !subscriber.zones().isEmpty();
    int due = subscriber.due.size();
    boolean asked = subscriber.requests().hasNext(false);
    boolean rested = replica.loop().nanos() - wroteNanos >= quietNanos();
    boolean urgent =
        asked || (due > 0 && due < dueAtLastWrite) || (rested && (heartbeat || due > 0));
    caughtUp |= due == 0;
    gathering = due > 0 && !asked && !heartbeat && mayAwaitHeartbeat(subscriber, now);
    if (subscriber.isLeaving()
        || gathering
        || !(urgent || subscriber.hasMarks())
        || (due > 0 && !asked && share.isHeldByCap(subscriber))) {
      return null;
    }
    long room = transport.room(subscriber.peer, Transport.Channel.REPLY);
    if (room > 0 && subscriber.hasMarks()) {
      int shared = share.room(subscriber);
      room = shared > 0 ? shared : asked || (rested && heartbeat) ? Math.min(room, SMALL_BYTES) : 0;
    }
    if (room <= 0) {
      return null;
    }
    boolean upkeep = due > 0 && isUpkeep(subscriber, now);
    wroteNanos = replica.loop().nanos();
    dueAtLastWrite = due;
    caughtUp = false;
    if (heartbeat) {
      nextHeartbeat = now + Math.min(HEARTBEAT_MS, subscriber.shortestBoundMs() / BEATS_PER_BOUND);
    }
    // This reply may bring a shorter bound than the last heartbeat went by.
    for (Name apex : subscriber.due) {
      Zone zone = replica.zones().snapshot().get(apex);
      if (zone != null) {
        nextHeartbeat = Math.min(nextHeartbeat, now + zone.info().staleAfterMs() / BEATS_PER_BOUND);
      }
    }
    int maxBytes = (int) Math.min(room, ReplyWriter.MAX_BYTES);
    return new PartialCommand.Answer(
        subscriber.key, maxBytes, heartbeat, transport.isRationed(subscriber.peer), upkeep);
  }

  /**
   * Whether the changes can leave together with the next heartbeat. A resolver's come one by one,
   * each some minutes late already, and a long link sends a lone message many times over.
   */
  private boolean mayAwaitHeartbeat(NameSubscriber subscriber, long now) {
    Zones zones = replica.zones().snapshot();
    return caughtUp
        && !subscriber.hasBacklog()
        && isUnawaited(subscriber, now)
        && subscriber.due.stream()
            .map(zones::get)
            .allMatch(zone -> zone != null && Delegations.isResolvers(zone));
  }

  /** Whether no host waits for the changes, and they take many minutes to cross anyway. */
  private boolean isUnawaited(NameSubscriber subscriber, long now) {
    return subscriber.awaitedSeals.isEmpty()
        && transport.roundTrip(subscriber.peer, now).orElse(now) - now >= LONG_TRIP_MS;
  }

  private boolean isUpkeep(NameSubscriber subscriber, long now) {
    return isUnawaited(subscriber, now)
        && subscriber.shortestBoundMs() >= UPKEEP_BOUND_MS
        && subscriber.due.stream().mapToLong(apex -> subscriber.served(apex).marked).sum()
            <= UPKEEP_NAMES;
  }

  /** Whether changes wait by choice, which must not pass for a link that they outrun. */
  boolean isGathering() {
    return gathering;
  }
}
