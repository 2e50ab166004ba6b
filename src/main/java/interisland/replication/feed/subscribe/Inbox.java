package interisland.replication.feed.subscribe;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.dtn.stream.Echo;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.registry.BareHeartbeat;
import interisland.replication.feed.state.Intake;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.Control;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.FeedTable;
import interisland.replication.feed.wire.SessionStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a session's two lanes back in order, and long messages back together. A message that cannot
 * be applied yet is parked in the store. A command applies at most one message. A heavy one is
 * parked too, until the nodes have done its slow part in the background.
 */
public final class Inbox {
  static final long MAX_PARKED_BYTES = 1L << 30;
  private static final long NAMES_WAIT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

  private record Place(Feed feed, long session, long streamMessage) {}

  private record Lane(String origin, SessionStream lane) {}

  private record Wait(Place place, long sinceNanos, BooleanSupplier outrunsNames) {}

  private final Map<Lane, Wait> waits = new HashMap<>();
  private final Context context;
  private final FeedReceiver receiver;
  private final BulletinReceiver bulletins;

  /** By origin, the heavy message that this node has begun on. */
  private final Map<String, Place> anticipated = new HashMap<>();

  public Inbox(Context context, FeedReceiver receiver, BulletinReceiver bulletins) {
    this.bulletins = bulletins;
    this.context = context;
    this.receiver = receiver;
  }

  public void receive(Feed feed, SessionStream lane, FeedEnvelope envelope, byte[] streamMessage) {
    long number = feed.lanes.receive(lane, envelope.more());
    if (number == feed.lanes.applied(lane)
        && !feed.incoming.isUnderWay()
        && !envelope.more()
        && !isLeftToLeader(feed, lane, envelope)
        && isDue(feed, lane, envelope)) {
      feed.lanes.advance(lane);
      date(feed, envelope);
      apply(feed, lane, envelope.body());
      lookAhead(feed);
      return;
    }
    context.store().put(key(feed, lane, number), streamMessage);
    feed.lanes.park(streamMessage.length);
    if (feed.lanes.parkedBytes() > MAX_PARKED_BYTES) {
      reject(feed, "more than " + MAX_PARKED_BYTES + " bytes are waiting for other messages");
      return;
    }
    if (awaited(feed).size() == SessionStream.values().length) {
      reject(feed, "each lane waits for the other");
      return;
    }
    for (SessionStream each : SessionStream.values()) {
      FeedEnvelope next = ready(feed, each);
      if (next != null && !isLeftToLeader(feed, each, next)) {
        resume(feed, each);
        return;
      }
    }
    lookAhead(feed);
  }

  /** Takes a {@link BareHeartbeat}, unless earlier messages are still to be applied. */
  public void pulse(Feed feed, FeedEnvelope envelope) {
    if (feed.incoming.isUnderWay() || feed.lanes.hasUnapplied(SessionStream.QUICK)) {
      return;
    }
    String upstream = requireNonNull(feed.session.upstream());
    date(feed, envelope);
    attempt(
        feed,
        null,
        () -> receiver.apply(feed, SessionStream.QUICK, BareHeartbeat.read(envelope.body())));
    if (Echo.isDoubted(feed.heartbeat.time(), feed.heartbeat.incomingDate(), context.replica())) {
      context.transport().renewEcho(upstream);
    }
  }

  /** For the leader: the lane whose first parked message should be applied now. */
  public @Nullable SessionStream toResume(Feed feed) {
    Intake intake = feed.incoming.intake();
    if (intake != null) {
      return bulletins.isRipe(feed, intake) ? SessionStream.QUICK : null;
    }
    lookAhead(feed);
    if (mayResume(feed, SessionStream.QUICK)) {
      return SessionStream.QUICK;
    }
    boolean ripe = receiver.lookahead().isRipe(feed.origin);
    return ripe && mayResume(feed, SessionStream.BULK) ? SessionStream.BULK : null;
  }

  /**
   * A copy that is later than the names held waits a little for the reply that brings them up to
   * it. That reply leaves at about the same time, and spares the copy from being put off.
   */
  private boolean mayResume(Feed feed, SessionStream lane) {
    FeedEnvelope first = ready(feed, lane);
    if (first == null || !hasCopies(first)) {
      return first != null;
    }
    Place place = new Place(feed, feed.session.number(), feed.lanes.applied(lane));
    long now = context.replica().loop().nanos();
    Wait wait =
        waits.compute(
            new Lane(feed.origin, lane),
            (_, known) -> {
              if (known != null && known.place.equals(place)) {
                return known;
              }
              ByteWriter message = new ByteWriter();
              gather(feed, lane, message);
              return new Wait(place, now, receiver.outrunsNames(feed, message.toBytes()));
            });
    return now - wait.sinceNanos >= NAMES_WAIT_NANOS || !wait.outrunsNames.getAsBoolean();
  }

  private boolean isLeftToLeader(Feed feed, SessionStream lane, FeedEnvelope first) {
    return isHeavy(lane, first)
        || (hasCopies(first)
            && (first.more() || receiver.outrunsNames(feed, first.body()).getAsBoolean()));
  }

  public void resume(Feed feed, SessionStream lane) {
    Intake intake = feed.incoming.intake();
    if (intake != null) {
      attempt(feed, null, () -> bulletins.step(feed, intake));
      lookAhead(feed);
      return;
    }
    FeedEnvelope first = ready(feed, lane);
    if (first == null) {
      return;
    }
    date(feed, first);
    ByteWriter message = new ByteWriter();
    for (int messages = gather(feed, lane, message); messages > 0; messages--) {
      long number = feed.lanes.advance(lane);
      feed.lanes.unpark(parked(feed, lane, number).length);
      context.store().delete(key(feed, lane, number));
    }
    byte[] whole = message.toBytes();
    message.release();
    apply(feed, lane, whole);
    lookAhead(feed);
  }

  /** What the lanes' first messages wait for. Only the upstream can tell if it will ever come. */
  List<Control.Await> awaited(Feed feed) {
    List<Control.Await> awaited = new ArrayList<>();
    for (SessionStream lane : SessionStream.values()) {
      FeedEnvelope first = firstParked(feed, lane);
      if (first != null && !isDue(feed, lane, first)) {
        awaited.add(new Control.Await(lane.other(), first.after()));
      }
    }
    return awaited;
  }

  /** Begins on the next bulk message, if it is heavy and due. This changes no replicated state. */
  private void lookAhead(Feed feed) {
    Place place = new Place(feed, feed.session.number(), feed.lanes.applied(SessionStream.BULK));
    if (place.equals(anticipated.get(feed.origin))) {
      return;
    }
    anticipated.remove(feed.origin);
    receiver.lookahead().forget(feed.origin);
    FeedEnvelope next = ready(feed, SessionStream.BULK);
    if (next != null && isHeavy(SessionStream.BULK, next)) {
      anticipated.put(feed.origin, place);
      ByteWriter message = new ByteWriter();
      gather(feed, SessionStream.BULK, message);
      try {
        receiver.anticipate(feed, FeedMessage.decode(message.toBytes()));
      } catch (MalformedException | Refusal _) {
        // The command that applies it meets the same fault, and rejects it.
      }
    }
  }

  /** The first envelope of a lane's first parked message, if that message can be applied now. */
  private @Nullable FeedEnvelope ready(Feed feed, SessionStream lane) {
    FeedEnvelope first = firstParked(feed, lane);
    return first != null && !feed.incoming.isUnderWay() && isDue(feed, lane, first) ? first : null;
  }

  private @Nullable FeedEnvelope firstParked(Feed feed, SessionStream lane) {
    if (!feed.lanes.isNextComplete(lane)) {
      return null;
    }
    return FeedEnvelope.decode(parked(feed, lane, feed.lanes.applied(lane)));
  }

  /** Joins the lane's first parked message, and returns how many envelopes it came in. */
  private int gather(Feed feed, SessionStream lane, ByteWriter message) {
    long first = feed.lanes.applied(lane);
    for (int messages = 1; ; messages++) {
      FeedEnvelope envelope = FeedEnvelope.decode(parked(feed, lane, first + messages - 1));
      message.raw(envelope.body());
      if (!envelope.more()) {
        return messages;
      }
    }
  }

  /** Whether the message is slow to apply, as the end of a large copy is. */
  private static boolean isHeavy(SessionStream lane, FeedEnvelope first) {
    return lane == SessionStream.BULK && hasCopies(first);
  }

  private static boolean hasCopies(FeedEnvelope first) {
    byte[] body = first.body();
    return body.length > 0 && body[0] == FeedMessage.COPIES;
  }

  /** Notes the earliest time at which a heartbeat can have been made, or 0 if it comes undated. */
  private void date(Feed feed, FeedEnvelope envelope) {
    FeedEnvelope.Dating dating = envelope.dating();
    feed.heartbeat.dateIncoming(
        dating == null
            ? 0
            : context
                    .transport()
                    .writtenAfter(requireNonNull(feed.session.upstream()), dating.echo())
                - dating.ageMs());
  }

  private void apply(Feed feed, SessionStream lane, byte[] bytes) {
    attempt(
        feed,
        null,
        () -> {
          if (!bulletins.begin(feed, bytes)) {
            FeedMessage message = FeedMessage.decode(bytes);
            attempt(feed, message, () -> receiver.apply(feed, lane, message));
          }
        });
  }

  /** Does some work for a message, and gives up the session if it fails. */
  private void attempt(Feed feed, @Nullable FeedMessage message, Runnable work) {
    try {
      work.run();
    } catch (UncheckedIOException e) {
      throw e; // our own disk, and not the message
    } catch (RuntimeException e) {
      String reason = reason(feed, e);
      if (message == null || !new Retries(context).failed(feed, zonesOf(feed, message), reason)) {
        reject(feed, reason);
      }
    }
  }

  /**
   * Words a failure. The text is replicated, and only our own messages are sure to be the same on
   * every node.
   */
  private String reason(Feed feed, RuntimeException e) {
    boolean ours =
        (e instanceof MalformedException || e instanceof Refusal) && e.getCause() == null;
    if (ours) {
      return String.valueOf(e.getMessage());
    }
    LOG.warn("a message of the feed of {} could not be applied", feed.origin, e);
    return "it could not be applied (the log has the details)";
  }

  /** The held zones of which the message has transactions. */
  private static List<Long> zonesOf(Feed feed, FeedMessage message) {
    Stream<Long> zones =
        switch (message) {
          case FeedMessage.Segment segment ->
              FeedMessage.items(segment.groups()).map(FeedMessage.Run::id);
          case FeedMessage.LastStep last ->
              FeedMessage.items(last.segment().groups()).map(FeedMessage.Run::id);
          case FeedMessage.Piece piece -> Stream.of(piece.id());
          case FeedMessage.Bulletin _, FeedMessage.Part _, FeedMessage.CopyEnds _ -> Stream.empty();
        };
    return zones.filter(id -> feed.held(id) != null).toList();
  }

  /** Gives up the session, since later messages build on the one that failed. */
  public static void reject(Feed feed, String reason) {
    feed.session.noteRejection(
        "a message from " + feed.session.upstream() + " was rejected, because " + reason);
    feed.abandonSession();
  }

  private static boolean isDue(Feed feed, SessionStream lane, FeedEnvelope envelope) {
    return envelope.after() <= feed.lanes.applied(lane.other());
  }

  private byte[] parked(Feed feed, SessionStream lane, long number) {
    return requireNonNull(context.store().get(key(feed, lane, number)));
  }

  private static byte[] key(Feed feed, SessionStream lane, long number) {
    return FeedTable.PARKED.key(feed.origin).u8(lane.index).u64(number).toBytes();
  }
}
