package interisland.replication.partial;

import interisland.cluster.state.Replica;
import interisland.dtn.stream.Transport;

/**
 * How much of the link one subscriber's changes may take. Replies go before deltas, so changes that
 * never end would starve every whole zone. From a sweep until a while after it they keep the queue
 * short, and leave waiting deltas half of the link. It belongs to a leader's state loop.
 */
final class LinkShare {
  private static final long AFTER_SWEEP_NANOS = 30_000_000_000L;

  /** The link's room is about four seconds, so a quarter of it in this time is half of the link. */
  private static final long TURN_NANOS = 2_000_000_000L;

  private static final int PARTS = 4;

  private final Replica replica;
  private final Transport post;
  private long sweptAt;
  private long tookAt;

  LinkShare(Replica replica, Transport post) {
    this.replica = replica;
    this.post = post;
    sweptAt = replica.loop().nanos() - AFTER_SWEEP_NANOS;
    tookAt = sweptAt;
  }

  /** The bytes that a reply of changes may have now, which the caller is taken to use. */
  int take(NameSubscriber subscriber) {
    long now = replica.loop().nanos();
    sweptAt = subscriber.sweep() == null ? sweptAt : now;
    long room = post.room(subscriber.island, Transport.Channel.REPLY);
    if (room > 0 && post.isBackedUp(subscriber.island, Transport.Channel.REPLY)) {
      // Here a name's later change replaces its earlier one. At a relay both would wait.
      return 0;
    }
    if (now - sweptAt < AFTER_SWEEP_NANOS) {
      long part = post.room(subscriber.island, Transport.Channel.CONTROL) / PARTS;
      boolean deltasWait = post.room(subscriber.island, Transport.Channel.DELTA) < room;
      boolean due = room > part * (PARTS - 1) && (!deltasWait || now - tookAt >= TURN_NANOS);
      room = due ? Math.max(1, part) : 0;
    }
    tookAt = room > 0 ? now : tookAt;
    return Math.clamp(room, 0, ReplyWriter.MAX_BYTES);
  }
}
