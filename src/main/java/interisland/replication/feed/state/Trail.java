package interisland.replication.feed.state;

import java.util.zip.CRC32C;

/**
 * A running checksum of a session's quick messages, which both ends keep. An upstream that has gone
 * back in time numbers new messages like those that it forgot, and the transport drops them as
 * repeats. The trails then differ. The upstream gives its trail with each heartbeat, so none
 * vouches for a history that was forgotten.
 */
public final class Trail {
  /** Until a message has given the trail. Both ends begin it with that message. */
  public static final int NOT_BEGUN = 0;

  private Trail() {}

  public static int checksum(byte[] body) {
    CRC32C crc = new CRC32C();
    crc.update(body);
    return (int) crc.getValue();
  }

  public static int extend(int trail, int checksum) {
    int next = 31 * trail + checksum;
    return next == NOT_BEGUN ? 1 : next;
  }
}
