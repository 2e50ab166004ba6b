package interisland.replication.feed;

import interisland.dtn.stream.Transport;

/**
 * The two ordered streams of a session. Large copies go as bulk, so that no zone waits for them.
 */
enum SessionStream {
  QUICK(Transport.Channel.DELTA, 0),
  BULK(Transport.Channel.COPY, 1);

  final Transport.Channel channel;
  final int index;

  SessionStream(Transport.Channel channel, int index) {
    this.channel = channel;
    this.index = index;
  }

  SessionStream other() {
    return this == QUICK ? BULK : QUICK;
  }
}
