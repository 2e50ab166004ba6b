package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.replication.partial.wire.Comparison.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message on the REPLY channel.
 *
 * @param epoch the origin's
 * @param time when the origin wrote it
 * @param current whether the origin had nothing more to tell about any subscribed name
 * @param homeless requested names that the origin cannot serve
 * @param number counts the replies to this island; 0 in format 1
 * @param late how many {@link LateReply late replies} the digests in its seals include
 * @param extras null before format 3
 */
public record Reply(
    long epoch,
    long time,
    boolean current,
    List<ReplySection> sections,
    List<Name> homeless,
    long number,
    long late,
    @Nullable Extras extras) {
  private static final int WANTS_RECEIPT = 1;
  private static final int HAS_FINDINGS = 2;

  /**
   * What format 3 adds.
   *
   * @param previous the {@link #hash} of the reply before it, or 0. It differs from that of the
   *     last one received if the origin has forgotten what it wrote
   * @param findings they take effect before the sections
   */
  public record Extras(long previous, boolean wantsReceipt, List<Finding> findings) {
    static Extras read(ByteReader in) {
      long previous = Integer.toUnsignedLong(in.u32());
      int flags = in.u8();
      return new Extras(
          previous,
          (flags & WANTS_RECEIPT) != 0,
          (flags & HAS_FINDINGS) == 0
              ? List.of()
              : ReplySection.readList(in, () -> Finding.read(in)));
    }

    void write(ByteWriter out) {
      out.u32((int) previous)
          .u8((wantsReceipt ? WANTS_RECEIPT : 0) | (findings.isEmpty() ? 0 : HAS_FINDINGS));
      if (!findings.isEmpty()) {
        out.varint(findings.size());
        findings.forEach(finding -> finding.write(out));
      }
    }
  }

  /** A reply that gets its numbers when it is sent. */
  public Reply(
      long epoch, long time, boolean current, List<ReplySection> sections, List<Name> homeless) {
    this(epoch, time, current, sections, homeless, 0, 0, null);
  }

  public static Reply read(byte[] message) {
    ByteReader in = new ByteReader(message);
    int format = in.u8();
    if (format < 1 || format > 3) {
      throw new MalformedException("a reply is in an unknown format");
    }
    return new Reply(
        in.varint(),
        in.varint(),
        in.u8() != 0,
        ReplySection.readList(in, () -> ReplySection.read(in)),
        ReplySection.readList(in, () -> Name.fromWire(in.sized())),
        format == 1 ? 0 : in.varint(),
        format == 1 ? 0 : in.varint(),
        format < 3 ? null : Extras.read(in));
  }

  /** It has 32 bits, and is never 0. */
  public static long hash(byte[] message) {
    return Math.max(1, ReplySection.digest(Sha256.of(message)) >>> Integer.SIZE);
  }

  /** The names whose requests are answered by two zones. */
  public List<Name> answeredTwice() {
    List<Name> twice = new ArrayList<>();
    Map<Name, Name> answeredBy = new HashMap<>();
    for (ReplySection section : sections.size() > 1 ? sections : List.<ReplySection>of()) {
      for (ReplySection.Item item : section.items()) {
        Name other = item.asked() ? answeredBy.put(item.name(), section.apex()) : null;
        if (other != null && !other.equals(section.apex())) {
          twice.add(item.name());
        }
      }
    }
    return twice;
  }

  boolean suitsFormat1() {
    return sections.stream()
        .flatMap(section -> section.items().stream())
        .allMatch(item -> ReplySection.suitsFormat1(item.verdict()));
  }

  public static long epochOf(byte[] message) {
    ByteReader in = new ByteReader(message);
    in.skip(1);
    return in.varint();
  }

  public byte[] toBytes() {
    ByteWriter out =
        new ByteWriter()
            .u8(number == 0 ? 1 : extras == null ? 2 : 3)
            .varint(epoch)
            .varint(time)
            .u8(current ? 1 : 0);
    out.varint(sections.size());
    sections.forEach(section -> section.write(out));
    out.varint(homeless.size());
    homeless.forEach(name -> out.sized(name.wire()));
    if (number != 0) {
      out.varint(number).varint(late);
    }
    if (extras != null) {
      extras.write(out);
    }
    return out.toBytes();
  }
}
