package interisland.replication.feed;

import interisland.base.codec.ByteWriter;

/**
 * A heartbeat: at this time of the origin's, its zone list hashed to this root.
 *
 * @param signature empty at the origin, whose leader signs as it sends, and in a seeded list
 */
record SignedHeartbeat(long epoch, long number, long time, byte[] root, byte[] signature) {
  static final long NO_EPOCH = -1;
  static final SignedHeartbeat NONE = new SignedHeartbeat(NO_EPOCH, 0, 0, new byte[0], new byte[0]);

  byte[] statement(String origin) {
    return new ByteWriter()
        .text("feed heartbeat 1")
        .text(origin)
        .u64(epoch)
        .u64(number)
        .u64(time)
        .raw(root)
        .toBytes();
  }
}
