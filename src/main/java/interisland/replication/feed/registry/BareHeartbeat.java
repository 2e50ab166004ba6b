package interisland.replication.feed.registry;

import interisland.base.codec.MalformedException;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.model.Feed;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.model.FeedSubscriber;
import interisland.replication.feed.state.Trail;
import interisland.replication.feed.wire.Context;
import interisland.replication.feed.wire.FeedEnvelope;
import interisland.replication.feed.wire.FeedMessage;
import interisland.replication.feed.wire.SessionStream;
import org.jspecify.annotations.Nullable;

/**
 * A heartbeat that brings only a later time. No message builds on it, so it goes as a {@link
 * Transport#pulse pulse}. It runs only while a command is applied.
 */
public final class BareHeartbeat {
  /** A longer message has more than a heartbeat, and is not worth decoding. */
  private static final int MAX_BYTES = 128;

  private BareHeartbeat() {}

  static boolean canBe(FeedCommand.Send send) {
    return send.listFrom() != send.listTo()
        && send.message().length <= MAX_BYTES
        && isBare(FeedMessage.decode(send.message()));
  }

  /** Returns false, and sends nothing, if the heartbeat would be the session's first message. */
  static boolean send(
      Context context,
      Feed feed,
      FeedSubscriber to,
      FeedCommand.Send send,
      FeedEnvelope.@Nullable Dating dating) {
    FeedSubscriber.State state = to.state;
    if (state.trail == Trail.NOT_BEGUN) {
      return false;
    }
    FeedEnvelope envelope =
        new FeedEnvelope(
            feed.origin, state.session, 0, false, state.trail, dating, true, send.message());
    context
        .transport()
        .pulse(
            to.island,
            SessionStream.QUICK.channel,
            feed.origin,
            feed.catalog.shortestBoundMs(),
            envelope.encode());
    return true;
  }

  public static FeedMessage read(byte[] body) {
    FeedMessage message = FeedMessage.decode(body);
    if (!isBare(message)) {
      throw new MalformedException("a pulse has more than a heartbeat");
    }
    return message;
  }

  private static boolean isBare(FeedMessage message) {
    return message instanceof FeedMessage.Bulletin bulletin
        && !bulletin.complete()
        && bulletin.entries().isEmpty()
        && bulletin.delisted().isEmpty()
        && bulletin.timeline() == null
        && bulletin.seams().isEmpty()
        && bulletin.caveats().isEmpty()
        && bulletin.deeds() == null;
  }
}
