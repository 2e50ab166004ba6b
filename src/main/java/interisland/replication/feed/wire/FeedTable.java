package interisland.replication.feed.wire;

import interisland.base.codec.ByteWriter;
import interisland.base.store.Keyspace;
import java.nio.ByteBuffer;

/** The tables of the feeds' keyspace. The codes are part of the disk format. */
public enum FeedTable {
  SETTINGS(0),
  FEEDS(1),
  LISTINGS(2),
  DELISTED(3),
  HOLDINGS(4),
  SUBSCRIBERS(5),
  CURSORS(6),
  SEALS(7),
  SEAL_USES(8),
  MARKS(9),
  COPIES(10),
  STAGINGS(11),
  PARTS(Keyspace.FILED),
  PARKED(13),
  FLOORS(14),

  LONG_LISTS(16),
  CARRIED_HEADS(17),
  RUNS(40),
  TIMELINE_TIPS(41),
  LINEAGES(42),
  PRELUDES(50),
  UNSTAMPED_VERSIONS(51),
  LAST_NUMBERS(60),
  HIDDEN_NUMBERS(61),
  RESTORED_NUMBERS(62),
  SEALED_HIDES(63),
  DEEDS(70),
  LISTED_DEEDS(71),
  CAVEATS(72),
  LISTED_CAVEATS(73),
  DISCARDS(80),
  FIRST_COPIES(81),
  TAIL_MESSAGES(82),
  FORMER_HOLDERS(83),
  UNTOLD_ENDS(86),
  DISMISSALS(87),
  LONG_PAPERS(88),
  GIVEN_PAPERS(89),
  BREAKS(84),
  LAST_APPLIED(85),
  REPLY_TIMES(90),
  NAME_ROOM(97),
  FEED_ZONES(100),
  TENURE_ZONES(101),
  TAIL_STEPS(Keyspace.FILED + 21),
  DISCARDED_RECORDS(Keyspace.FILED + 20),
  LESSONS(Keyspace.FILED + 12);

  private final int code;

  FeedTable(int code) {
    this.code = code;
  }

  public ByteWriter key() {
    return Keyspace.FEED.key(code);
  }

  public ByteWriter key(String origin) {
    return key().text(origin);
  }

  public static long lastNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }
}
