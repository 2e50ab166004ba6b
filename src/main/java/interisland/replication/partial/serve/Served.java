package interisland.replication.partial.serve;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.replication.partial.wire.ReplySection;

/** What an origin keeps about one island's partial replica of one zone. The state loop owns it. */
final class Served {
  /** How many names are subscribed. */
  long names;

  /** How many subscribed names are marked, and await a look. */
  long marked;

  /** Whether no section has been sent yet. */
  boolean fresh = true;

  /** Whether the island needs a seal. */
  boolean due;

  /** What the last seal said of the zone's {@link ZoneInfo}. */
  long staleAfterMs;

  long confirmedAt;

  /** Whether the island was told of every name since the digest was 0, and can check it. */
  boolean checked;

  /** The sum of {@link ReplySection#digest} over the verdicts last sent. */
  private long digest;

  /** Counts seals, for the leader. It is not stored. */
  long seals;

  /** How many marks were looked at since the last seal, for the leader. It is not stored. */
  long looks;

  boolean wasSealed() {
    return staleAfterMs != 0;
  }

  void looked() {
    marked--;
    looks++;
  }

  void startAfresh() {
    fresh = true;
    checked = true;
    digest = 0;
  }

  /** Notes that a verdict with one hash was sent in place of another. */
  void told(byte[] before, byte[] after) {
    digest += ReplySection.digest(after) - ReplySection.digest(before);
  }

  /** Notes a seal, and adds the digest to it. */
  ReplySection.Seal seal(ReplySection.Seal seal) {
    seals++;
    looks = 0;
    staleAfterMs = seal.staleAfterMs();
    confirmedAt = seal.confirmedAt();
    return checked ? seal.withDigest(digest) : seal;
  }

  static Served read(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    Served served = new Served();
    served.names = in.varint();
    served.marked = in.varint();
    served.fresh = in.u8() != 0;
    served.due = in.u8() != 0;
    served.staleAfterMs = in.varint();
    served.confirmedAt = in.u64();
    served.checked = in.remaining() > 0;
    served.digest = served.checked ? in.u64() : 0;
    return served;
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().varint(names).varint(marked);
    out.u8(fresh ? 1 : 0).u8(due ? 1 : 0).varint(staleAfterMs).u64(confirmedAt);
    return (checked ? out.u64(digest) : out).toBytes();
  }
}
