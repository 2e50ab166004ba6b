package interisland.feed;

import static java.util.Objects.requireNonNull;

import interisland.codec.ByteWriter;
import interisland.codec.MalformedException;
import interisland.health.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Puts a session's two lanes back in order, and long messages back together. A letter that cannot
 * be applied yet is parked in the store. A command applies at most one message.
 */
final class Inbox {
  static final long MAX_PARKED_BYTES = 1L << 30;

  private final Context context;
  private final Receiver receiver;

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
        && isDue(feed, lane, envelope)) {
      state.lettersApplied[lane.index]++;
      apply(feed, lane, envelope.body());
      return;
    }
    context.store().put(key(feed, lane, number), letter);
    state.parkedBytes += letter.length;
    if (state.parkedBytes > MAX_PARKED_BYTES) {
      reject(feed, "more than " + MAX_PARKED_BYTES + " bytes are waiting for other letters");
    } else {
      resume(feed);
    }
  }

  /** The lane whose first parked message can be applied now. */
  @Nullable Lane ready(Feed feed) {
    for (Lane lane : Lane.values()) {
      long next = feed.state.lettersApplied[lane.index];
      if (next < feed.state.lettersComplete[lane.index]
          && isDue(feed, lane, Envelope.decode(parked(feed, lane, next)))) {
        return lane;
      }
    }
    return null;
  }

  void resume(Feed feed) {
    Lane lane = ready(feed);
    if (lane == null) {
      return;
    }
    ByteWriter message = new ByteWriter();
    for (boolean more = true; more; ) {
      long number = feed.state.lettersApplied[lane.index]++;
      byte[] letter = parked(feed, lane, number);
      context.store().delete(key(feed, lane, number));
      feed.state.parkedBytes -= letter.length;
      Envelope envelope = Envelope.decode(letter);
      message.raw(envelope.body());
      more = envelope.more();
    }
    apply(feed, lane, message.toBytes());
  }

  private void apply(Feed feed, Lane lane, byte[] message) {
    try {
      receiver.apply(feed, lane, Message.decode(message));
    } catch (MalformedException | Refusal e) {
      reject(feed, String.valueOf(e.getMessage()));
    }
  }

  /** Later letters build on the one that failed, so only a new session can go on. */
  private static void reject(Feed feed, String reason) {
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
