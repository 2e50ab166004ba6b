package interisland.feed;

import interisland.post.Post;

/**
 * The two ordered streams of a session. Large copies go as bulk, so that no zone waits for them.
 */
enum Lane {
  QUICK(Post.Channel.DELTA, 0),
  BULK(Post.Channel.COPY, 1);

  final Post.Channel channel;
  final int index;

  Lane(Post.Channel channel, int index) {
    this.channel = channel;
    this.index = index;
  }

  Lane other() {
    return this == QUICK ? BULK : QUICK;
  }
}
