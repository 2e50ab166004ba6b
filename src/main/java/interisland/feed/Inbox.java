package interisland.feed;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.health.Refusal;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a session's two lanes back in order, and long messages back together. A letter that cannot
 * be applied yet is parked in the store. A command applies at most one message. A heavy one is
 * parked too, until the nodes have done its slow part in the background.
 */
final class Inbox {
  static final long MAX_PARKED_BYTES = 1L << 30;
  private static final int FAILURES_BEFORE_COPY = 3;

  private record Place(Feed feed, long session, long letter) {}

  private final Context context;
  private final Receiver receiver;

  /** By origin, the heavy message that this node has begun on. */
  private final Map<String, Place> anticipated = new HashMap<>();

  Inbox(Context context, Receiver receiver) {
    this.context = context;
    this.receiver = receiver;
  }

  void receive(Feed feed, Lane lane, Envelope envelope, byte[] letter) {
    Feed.State state = feed.state;
    long number = state.lettersReceived[lane.index]++;
    if (!envelope.more()) {
      state.lettersComplete[lane.index] = number + 1;
    }
    if (number == state.lettersApplied[lane.index]
        && !envelope.more()
        && !isHeavy(lane, envelope)
        && isDue(feed, lane, envelope)) {
      state.lettersApplied[lane.index]++;
      apply(feed, lane, envelope.body());
      lookAhead(feed);
      return;
    }
    context.store().put(key(feed, lane, number), letter);
    state.parkedBytes += letter.length;
    if (state.parkedBytes > MAX_PARKED_BYTES) {
      reject(feed, "more than " + MAX_PARKED_BYTES + " bytes are waiting for other letters");
      return;
    }
    if (awaited(feed).size() == Lane.values().length) {
      reject(feed, "each lane waits for the other");
      return;
    }
    for (Lane each : Lane.values()) {
      Envelope next = ready(feed, each);
      if (next != null && !isHeavy(each, next)) {
        resume(feed, each);
        return;
      }
    }
    lookAhead(feed);
  }

  /** For the leader: the lane whose first parked message should be applied now. */
  @Nullable Lane toResume(Feed feed) {
    lookAhead(feed);
    if (ready(feed, Lane.QUICK) != null) {
      return Lane.QUICK;
    }
    boolean ripe = receiver.lookahead().isRipe(feed.origin);
    return ripe && ready(feed, Lane.BULK) != null ? Lane.BULK : null;
  }

  void resume(Feed feed, Lane lane) {
    if (ready(feed, lane) == null) {
      return;
    }
    ByteWriter message = new ByteWriter();
    for (int letters = gather(feed, lane, message); letters > 0; letters--) {
      long number = feed.state.lettersApplied[lane.index]++;
      feed.state.parkedBytes -= parked(feed, lane, number).length;
      context.store().delete(key(feed, lane, number));
    }
    apply(feed, lane, message.toBytes());
    lookAhead(feed);
  }

  /** What the lanes' first messages wait for. Only the upstream can tell if it will ever come. */
  List<Control.Await> awaited(Feed feed) {
    List<Control.Await> awaited = new ArrayList<>();
    for (Lane lane : Lane.values()) {
      Envelope first = firstParked(feed, lane);
      if (first != null && !isDue(feed, lane, first)) {
        awaited.add(new Control.Await(lane.other(), first.after()));
      }
    }
    return awaited;
  }

  /** Begins on the next bulk message, if it is heavy and due. This changes no replicated state. */
  private void lookAhead(Feed feed) {
    Place place = new Place(feed, feed.state.session, feed.state.lettersApplied[Lane.BULK.index]);
    if (place.equals(anticipated.get(feed.origin))) {
      return;
    }
    anticipated.remove(feed.origin);
    receiver.lookahead().forget(feed.origin);
    Envelope next = ready(feed, Lane.BULK);
    if (next != null && isHeavy(Lane.BULK, next)) {
      anticipated.put(feed.origin, place);
      ByteWriter message = new ByteWriter();
      gather(feed, Lane.BULK, message);
      try {
        receiver.anticipate(feed, Message.decode(message.toBytes()));
      } catch (MalformedException | Refusal _) {
        // The command that applies it meets the same fault, and rejects it.
      }
    }
  }

  /** The first letter of a lane's first parked message, if that can be applied now. */
  private @Nullable Envelope ready(Feed feed, Lane lane) {
    Envelope first = firstParked(feed, lane);
    return first != null && isDue(feed, lane, first) ? first : null;
  }

  private @Nullable Envelope firstParked(Feed feed, Lane lane) {
    long next = feed.state.lettersApplied[lane.index];
    if (next >= feed.state.lettersComplete[lane.index]) {
      return null;
    }
    return Envelope.decode(parked(feed, lane, next));
  }

  /** Joins the lane's first parked message, and gives the number of its letters. */
  private int gather(Feed feed, Lane lane, ByteWriter message) {
    long first = feed.state.lettersApplied[lane.index];
    for (int letters = 1; ; letters++) {
      Envelope envelope = Envelope.decode(parked(feed, lane, first + letters - 1));
      message.raw(envelope.body());
      if (!envelope.more()) {
        return letters;
      }
    }
  }

  /** The end of a large copy. */
  private static boolean isHeavy(Lane lane, Envelope first) {
    byte[] body = first.body();
    return lane == Lane.BULK && body.length > 0 && body[0] == Message.COPIES;
  }

  private void apply(Feed feed, Lane lane, byte[] bytes) {
    Message message = null;
    try {
      message = Message.decode(bytes);
      receiver.apply(feed, lane, message);
    } catch (UncheckedIOException e) {
      throw e; // our own disk, and not the message
    } catch (RuntimeException e) {
      boolean mends = context.replica().format() > 1;
      if (!mends && !(e instanceof MalformedException || e instanceof Refusal)) {
        throw e;
      }
      if (mends && message != null && feed.origin.equals(feed.state.upstream)) {
        askForCopies(feed, message);
      }
      reject(feed, String.valueOf(e.getMessage()));
    }
  }

  /** Transactions that fail each time that the origin itself sends them can only be gone round. */
  private static void askForCopies(Feed feed, Message message) {
    Stream<Long> zones =
        switch (message) {
          case Message.Segment segment -> Message.items(segment.groups()).map(Message.Run::id);
          case Message.LastStep last -> Message.items(last.segment().groups()).map(Message.Run::id);
          case Message.Piece piece -> Stream.of(piece.id());
          case Message.Bulletin _, Message.Part _, Message.CopyEnds _ -> Stream.empty();
        };
    List<Long> held = zones.filter(id -> feed.held(id) != null).toList();
    if (!held.isEmpty() && ++feed.state.failures >= FAILURES_BEFORE_COPY) {
      feed.state.failures = 0;
      feed.state.refills.addAll(held);
    }
  }

  /** Later letters build on the one that failed, so only a new session can go on. */
  static void reject(Feed feed, String reason) {
    feed.state.rejection =
        "a letter from " + feed.state.upstream + " was rejected, because " + reason;
    feed.abandonSession();
  }

  private static boolean isDue(Feed feed, Lane lane, Envelope envelope) {
    return envelope.after() <= feed.state.lettersApplied[lane.other().index];
  }

  private byte[] parked(Feed feed, Lane lane, long number) {
    return requireNonNull(context.store().get(key(feed, lane, number)));
  }

  private static byte[] key(Feed feed, Lane lane, long number) {
    return Rows.PARKED.key(feed.origin).u8(lane.index).u64(number).toBytes();
  }
}
