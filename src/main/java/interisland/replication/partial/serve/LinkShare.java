package interisland.replication.partial.serve;

import interisland.cluster.state.StateContext;
import interisland.dtn.stream.Transport;
import interisland.replication.partial.wire.RequestCounts;
import java.util.OptionalLong;

/**
 * When one subscriber's changes may be written. At the origin, a name's later change replaces its
 * earlier one, but anywhere further on both would wait, ahead of every other zone's. So changes
 * stay here while anything is queued on their way: at our link, at a relay, or at the subscriber.
 * It is for a leader's state loop.
 */
record LinkShare(StateContext replica, Transport transport) {
  /** The link's room is about four seconds. Changes leave half of it to deltas. */
  private static final int PARTS = 4;

  /** Loss delays receipts too, and a lossy link would idle if each late one stopped the changes. */
  private static final int REPLIES_UNPACED = 8;

  /**
   * The most bytes of changes on a rationed link, so that little more is sent than an answer needs.
   */
  private static final int RATIONED_BYTES = 200;

  private static final long RECEIPT_MARGIN_MS = 2000;
  private static final long RECEIPT_MARGIN_REAL_MS = 1000;

  /** The bytes that a reply of changes may have now. */
  int room(NameSubscriber subscriber) {
    String island = subscriber.peer;
    long part = transport.room(island, Transport.Channel.CONTROL) / PARTS;
    boolean clear =
        transport.room(island, Transport.Channel.REPLY) > part * (PARTS - 1)
            && !transport.isBackedUp(island, Transport.Channel.REPLY)
            && !(subscriber.hasBacklog() && isReceiptOverdue(subscriber));
    int most = transport.isRationed(island) ? RATIONED_BYTES : ReplyWriter.MAX_BYTES;
    return clear && !isHeldByCap(subscriber) ? Math.clamp(part, 1, most) : 0;
  }

  /**
   * Whether changes must wait because the daily cap is nearly used. Its remainder is for misses,
   * and for the changes that their answers wait behind.
   */
  boolean isHeldByCap(NameSubscriber subscriber) {
    return subscriber.awaitedSeals.isEmpty()
        && subscriber.heldUp.isEmpty()
        && transport.isRationed(subscriber.peer);
  }

  private boolean isReceiptOverdue(NameSubscriber subscriber) {
    RequestCounts written = subscriber.written;
    OptionalLong due =
        written.awaited == 0 || written.replies - written.awaited < REPLIES_UNPACED
            ? OptionalLong.empty()
            : transport.roundTrip(subscriber.peer, written.awaitedSince);
    long margin = Math.max(RECEIPT_MARGIN_MS, replica.clock().during(RECEIPT_MARGIN_REAL_MS));
    return due.isPresent() && replica.clock().now() > due.getAsLong() + margin;
  }
}
