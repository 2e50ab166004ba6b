package interisland.replication.partial.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.dtn.stream.Echo;
import interisland.replication.partial.wire.Comparison.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A message on the REPLY channel.
 *
 * @param epoch the origin's
 * @param time when the origin wrote it
 * @param current whether the origin had nothing more to tell about any subscribed name
 * @param homeless requested names that the origin cannot serve
 * @param number counts the replies to this island
 * @param late how many {@link LateReply late replies} the digests in its seals include
 */
public record Reply(
    long epoch,
    long time,
    boolean current,
    List<ReplySection> sections,
    List<Name> homeless,
    long number,
    long late,
    Extras extras) {
  private static final int WANTS_RECEIPT = 1;
  private static final int HAS_FINDINGS = 2;
  private static final int PULSE = 4;
  private static final int HAS_PAIRS = 8;
  private static final int RELAYED = 16;
  private static final int TAKES_TAGS = 32;
  private static final int FOLLOWS_LIST = 64;

  /**
   * What a hub adds to a reply, whose time is its own.
   *
   * @param ageMs the age of the zones whose seals leave it to the replies
   * @param aheadMs how far the origin's clock may be ahead of the hub's
   */
  public record Relay(long ageMs, long aheadMs) {
    /** What an origin would say. It is not written. */
    public static final Relay NONE = new Relay(0, 0);
  }

  /**
   * What ties a reply to the one before it, and to the asker's questions.
   *
   * @param previous the {@link #hash} of the reply before it, or 0. It differs from that of the
   *     last one received if the origin has forgotten what it wrote
   * @param pulse whether it is only a heartbeat, and may be lost. It has the number of the reply
   *     before it, and the next names that one too
   * @param findings they take effect before the sections
   * @param paired the names that get two answers, of which only the second ends the wait. Either
   *     may be in a later message, if a reply was too long for one
   * @param takesTags whether the origin reads {@link NameRequest.Message#used}
   * @param lastList the number of the last zone list that the writer had of this origin, or 0
   */
  public record Extras(
      long previous,
      boolean wantsReceipt,
      boolean pulse,
      List<Finding> findings,
      List<Name> paired,
      boolean takesTags,
      Echo echo,
      Relay relay,
      long lastList) {
    static Extras read(ByteReader in) {
      long previous = Integer.toUnsignedLong(in.u32());
      int flags = in.u8();
      return new Extras(
          previous,
          (flags & WANTS_RECEIPT) != 0,
          (flags & PULSE) != 0,
          (flags & HAS_FINDINGS) == 0
              ? List.of()
              : ReplySection.readList(in, () -> Finding.read(in)),
          (flags & HAS_PAIRS) == 0 ? List.of() : readNames(in),
          (flags & TAKES_TAGS) != 0,
          Echo.read(in),
          (flags & RELAYED) == 0 ? Relay.NONE : new Relay(in.varint(), in.varint()),
          (flags & FOLLOWS_LIST) == 0 ? 0 : in.varint());
    }

    void write(ByteWriter out) {
      out.u32((int) previous)
          .u8(
              (wantsReceipt ? WANTS_RECEIPT : 0)
                  | (pulse ? PULSE : 0)
                  | (takesTags ? TAKES_TAGS : 0)
                  | (findings.isEmpty() ? 0 : HAS_FINDINGS)
                  | (paired.isEmpty() ? 0 : HAS_PAIRS)
                  | (relay.equals(Relay.NONE) ? 0 : RELAYED)
                  | (lastList == 0 ? 0 : FOLLOWS_LIST));
      if (!findings.isEmpty()) {
        out.varint(findings.size());
        findings.forEach(finding -> finding.write(out));
      }
      if (!paired.isEmpty()) {
        writeNames(out, paired);
      }
      echo.write(out);
      if (!relay.equals(Relay.NONE)) {
        out.varint(relay.ageMs).varint(relay.aheadMs);
      }
      if (lastList != 0) {
        out.varint(lastList);
      }
    }
  }

  /** A reply that gets its numbers when it is sent. */
  public Reply(
      long epoch, long time, boolean current, List<ReplySection> sections, List<Name> homeless) {
    this(
        epoch,
        time,
        current,
        sections,
        homeless,
        0,
        0,
        new Extras(0, false, false, List.of(), List.of(), false, Echo.NONE, Relay.NONE, 0));
  }

  /** This reply, with a time that can be compared with those of its origin's zone lists. */
  public Reply placedAmong(ZoneLists lists, String origin) {
    // The origin's clock may have been set back since a list that came before the reply.
    long placed =
        Math.max(time + extras.relay.aheadMs, lists.timeOfList(origin, epoch, extras.lastList));
    return new Reply(epoch, placed, current, sections, homeless, number, late, extras);
  }

  public static Reply read(byte[] message) {
    ByteReader in = new ByteReader(message);
    return new Reply(
        in.varint(),
        in.varint(),
        in.u8() != 0,
        ReplySection.readAll(in),
        readNames(in),
        in.varint(),
        in.varint(),
        Extras.read(in));
  }

  /** A reply's hash has 32 bits, and is never 0. */
  public static long hash(byte[] message) {
    return Math.max(1, ReplySection.digest(Sha256.of(message)) >>> Integer.SIZE);
  }

  /** The names whose requests two zones answer, or one answers and the other refuses. */
  public List<Name> answeredTwice() {
    List<Name> twice = new ArrayList<>();
    Map<Name, Name> answeredBy = new HashMap<>();
    for (ReplySection section :
        sections.size() + homeless.size() > 1 ? sections : List.<ReplySection>of()) {
      for (ReplySection.Item item : section.items()) {
        Name other = item.asked() ? answeredBy.put(item.name(), section.apex()) : null;
        if (other != null && !other.equals(section.apex())) {
          twice.add(item.name());
        }
      }
    }
    homeless.stream().filter(answeredBy::containsKey).forEach(twice::add);
    return twice;
  }

  public static long epochOf(byte[] message) {
    return new ByteReader(message).varint();
  }

  public byte[] toBytes() {
    return toBytes(false);
  }

  /** Version 0.6 cannot read packed sections. */
  public byte[] toBytes(boolean packed) {
    ByteWriter out = new ByteWriter().varint(epoch).varint(time).u8(current ? 1 : 0);

    ReplySection.writeAll(out, sections, packed);
    writeNames(out, homeless);
    out.varint(number).varint(late);
    extras.write(out);
    return out.toBytes();
  }

  private static List<Name> readNames(ByteReader in) {
    return ReplySection.readList(in, () -> Name.fromWire(in.sized()));
  }

  private static void writeNames(ByteWriter out, List<Name> names) {
    out.varint(names.size());
    names.forEach(name -> out.sized(name.wire()));
  }
}
