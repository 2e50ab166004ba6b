package interisland.replication.feed.wire;

import interisland.dtn.stream.Transport;

/**
 * The two ordered streams of a session. Large copies go as bulk, so that no zone waits for them.
 */
public enum SessionStream {
  QUICK(Transport.Channel.DELTA, 0),
  BULK(Transport.Channel.COPY, 1);

  public final Transport.Channel channel;
  public final int index;

  SessionStream(Transport.Channel channel, int index) {
    this.channel = channel;
    this.index = index;
  }

  public SessionStream other() {
    return this == QUICK ? BULK : QUICK;
  }
}
