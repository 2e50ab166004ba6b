package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import java.util.List;

/**
 * How a hub tells more patterns than one island may have. Their field says every zone, which is all
 * that version 0.7 reads, and they follow at the message's end. The hub declines what it is then
 * sent and does not want.
 */
final class ManyPatterns {
  /** With an opening's positions, this fits one message. Any more are left out altogether. */
  private static final int MAX_BYTES = 512 << 10;

  private ManyPatterns() {}

  static List<ZonePattern> inBrief(List<ZonePattern> patterns) {
    return patterns.size() > Choice.MAX_PATTERNS ? List.of(ZonePattern.ALL) : patterns;
  }

  /** Appends their count, which is 0 if the brief ones will do, and then them. */
  static void append(ByteWriter out, List<ZonePattern> patterns) {
    boolean follow =
        patterns.size() > Choice.MAX_PATTERNS
            && patterns.stream().mapToLong(each -> each.name().length() + 2L).sum() <= MAX_BYTES;
    out.varint(follow ? patterns.size() : 0);
    if (follow) {
      patterns.forEach(pattern -> out.sized(pattern.name().wire()));
    }
  }

  /** The appended patterns, or else those in brief. */
  static List<ZonePattern> read(List<ZonePattern> brief, ByteReader in) {
    List<ZonePattern> appended =
        in.remaining() == 0 || !brief.equals(List.of(ZonePattern.ALL))
            ? List.of()
            : Packing.list(in, MAX_BYTES / 4, () -> new ZonePattern(Name.fromWire(in.sized())));
    return appended.isEmpty() ? brief : appended;
  }
}
