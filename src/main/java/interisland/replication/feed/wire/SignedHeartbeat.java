package interisland.replication.feed.wire;

import interisland.base.codec.ByteWriter;

/**
 * A heartbeat: at this time of the origin's, its zone list hashed to this root.
 *
 * @param signature empty at the origin, whose leader signs as it sends, and in a seeded list
 */
public record SignedHeartbeat(long epoch, long number, long time, byte[] root, byte[] signature) {
  public static final long NO_EPOCH = -1;
  public static final SignedHeartbeat NONE =
      new SignedHeartbeat(NO_EPOCH, 0, 0, new byte[0], new byte[0]);

  public byte[] statement(String origin) {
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
