package interisland.zone;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.dns.Name;
import interisland.dns.Rr;
import org.jspecify.annotations.Nullable;

/** All of one version of a zone but its entries, as it is saved. */
record Description(
    Slot slot, ZoneInfo info, Head head, Contents.Summary summary, @Nullable Rr soa) {
  private static final int FORMER = 128;

  Name apex() {
    return slot.apex();
  }

  static Description of(TableZone zone) {
    return new Description(zone.slot(), zone.info(), zone.head(), zone.summary(), zone.soa());
  }

  static Description read(ByteReader in) {
    Name apex = Name.fromWire(in.sized());
    ZoneInfo shown = new ZoneInfo(in.text().intern(), in.u64(), in.u64());
    int flags = in.u8();
    return new Description(
        new Slot(apex, (flags & FORMER) != 0),
        shown
            .withReasons(flags & Behind.ALL_BITS)
            .withBarred((flags & 2) != 0)
            .withUnsound((flags & 4) != 0),
        new Head(in.u64(), in.u64(), in.sized(), in.sized()),
        readSummary(in),
        in.u8() == 1 ? Rr.read(in) : null);
  }

  /** A partial replica has no masks, and its bytes stand in place of the first. */
  private static Contents.Summary readSummary(ByteReader in) {
    boolean whole = in.u8() == 1;
    long size = in.u64();
    long first = in.u64();
    return new Contents.Summary(whole, size, whole ? first : 0, in.u64(), whole ? 0 : first);
  }

  ByteWriter write(ByteWriter out) {
    out.sized(apex().wire()).text(info.origin()).u64(info.staleAfterMs()).u64(info.confirmedAt());
    out.u8(
        info.reasons()
            | (info.barred() ? 2 : 0)
            | (info.unsound() ? 4 : 0)
            | (slot.former() ? FORMER : 0));
    out.u64(head.epoch()).u64(head.sequence()).sized(head.chain()).sized(head.digest());
    out.u8(summary.whole() ? 1 : 0).u64(summary.size());
    out.u64(summary.whole() ? summary.cutLengths() : summary.heldBytes())
        .u64(summary.wildcardLengths());
    out.u8(soa == null ? 0 : 1);
    if (soa != null) {
      soa.write(out);
    }
    return out;
  }
}
