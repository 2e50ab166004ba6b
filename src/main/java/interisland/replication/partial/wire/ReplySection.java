package interisland.replication.partial.wire;

import static java.util.Objects.requireNonNull;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.base.codec.Sha256;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.replication.feed.wire.Lineage;
import interisland.replication.feed.wire.Stamp;
import interisland.zone.Head;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.ZoneInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.xbill.DNS.Type;

/**
 * What one reply says about one zone. Its items take effect, with those of the unsealed sections
 * before it, only at an end. Names are written relative to the apex, so a section cannot speak of
 * anything outside its zone.
 *
 * @param fresh the origin knows of no names held before this section, so any that are held must go
 * @param end null while more is to come before the held names are all at one serial
 */
public record ReplySection(Name apex, boolean fresh, List<Item> items, @Nullable End end) {
  private static final int FRESH = 1;
  private static final int SEALED = 2;
  private static final int GONE = 4;
  private static final int LAST = 8;
  private static final int CHECKED = 16;
  private static final int CHAINED = 32;
  private static final int STAMPED = 64;
  private static final int WITH_ORIGIN = 128;
  private static final int ADDED = 256;
  private static final int HAS_CONTENTS = 512;
  private static final int PACKED = 1024;
  private static final int HASH_BYTES = 16;

  /**
   * One name's news.
   *
   * @param verdict null to drop the name
   * @param asked whether this answers a request
   */
  public record Item(Name name, @Nullable Verdict verdict, boolean asked) {}

  /** How a run of sections ends. */
  public sealed interface End {}

  /**
   * Every subscribed name of the zone is now as it is at this version.
   *
   * @param confirmedAt as in the origin's own {@link ZoneInfo}
   * @param last no name is subscribed any more, so the origin stops telling of this zone
   * @param digest of the names that the replica must now hold, or null if that is not known
   * @param check the {@link #check} of this version
   * @param addedIn as in {@link Lineage}
   * @param changed likewise
   * @param contents the start of the whole zone's {@link Head#digest}, or 0 if that is not stated
   */
  public record Seal(
      Rr soa,
      long epoch,
      long sequence,
      long staleAfterMs,
      long confirmedAt,
      boolean last,
      @Nullable Long digest,
      long check,
      int addedIn,
      Stamp changed,
      long contents)
      implements End {
    /** The seal of an own zone as it is. */
    public static Seal of(Zone zone, Lineage lineage, long confirmedAt, boolean last) {
      Head head = zone.head();
      return new Seal(
          requireNonNull(zone.soa()),
          head.epoch(),
          head.sequence(),
          zone.info().staleAfterMs(),
          confirmedAt,
          last,
          null,
          ReplySection.check(head),
          lineage.addedIn(),
          lineage.changed(),
          ReplySection.digest(head.digest()));
    }

    public Head head() {
      return new Head(epoch, sequence, start(check), start(contents));
    }

    private static byte[] start(long ofHash) {
      return ofHash == 0 ? new byte[0] : new ByteWriter().u64(ofHash).toBytes();
    }

    public Lineage lineage() {
      return new Lineage(epoch, addedIn, changed);
    }

    public Seal withDigest(@Nullable Long sum) {
      return new Seal(
          soa,
          epoch,
          sequence,
          staleAfterMs,
          confirmedAt,
          last,
          sum,
          check,
          addedIn,
          changed,
          contents);
    }

    public boolean isBehind(Head head) {
      return epoch == head.epoch() ? sequence < head.sequence() : epoch < head.epoch();
    }
  }

  /** Whether a replica with this head has yet to reach that version. */
  public static boolean isLater(long epoch, long sequence, Head head) {
    return epoch == head.epoch() ? sequence > head.sequence() : epoch > head.epoch();
  }

  /** The origin no longer has the zone. */
  public record Gone() implements End {}

  /**
   * Says that a name is another island's suffix. It goes ahead of the verdict of the zone above,
   * which an asker that did not know so would take for a denial.
   */
  public static ReplySection border(Name suffix) {
    return new ReplySection(suffix, false, List.of(), new Gone());
  }

  /** Says that a zone exists, and nothing of its names. */
  public static ReplySection cut(Name apex) {
    return new ReplySection(apex, false, List.of(), null);
  }

  /** Whether the section shows that its zone exists. */
  public boolean showsCut() {
    return end == null
        ? items.isEmpty() || items.stream().anyMatch(item -> item.verdict() != null)
        : end instanceof Seal;
  }

  public boolean isBorder() {
    return equals(border(apex));
  }

  public static ReplySection read(ByteReader in) {
    Name apex = Name.fromWire(in.sized());
    int flags = in.count(Short.MAX_VALUE);
    ItemCoder coder = coder(apex, (flags & PACKED) != 0);
    List<Item> items = readList(in, () -> coder.readItem(in));
    End end = (flags & GONE) != 0 ? new Gone() : null;
    if ((flags & SEALED) != 0) {
      Rr soa = new ItemCoder(apex).readRecord(in, apex);
      if (soa.type() != Type.SOA || !soa.owner().equals(apex)) {
        throw new MalformedException("a reply seals " + apex + " without its SOA");
      }
      end =
          new Seal(
              soa,
              in.varint(),
              in.varint(),
              in.varint(),
              (flags & WITH_ORIGIN) != 0 ? ZoneInfo.WITH_ORIGIN : in.u64(),
              (flags & LAST) != 0,
              (flags & CHECKED) != 0 ? in.u64() : null,
              (flags & CHAINED) != 0 ? in.u64() : 0,
              (flags & ADDED) != 0 ? in.u32() : 0,
              (flags & STAMPED) != 0 ? Stamp.read(in) : Stamp.START,
              (flags & HAS_CONTENTS) != 0 ? in.u64() : 0);
    }
    return new ReplySection(apex, (flags & FRESH) != 0, items, end);
  }

  private static ItemCoder coder(Name apex, boolean packed) {
    return packed ? new ItemPacker(apex) : new ItemCoder(apex);
  }

  private void write(ByteWriter out, boolean packed) {
    int ending =
        switch (end) {
          case null -> 0;
          case Gone _ -> GONE;
          case Seal seal ->
              SEALED
                  | (seal.last ? LAST : 0)
                  | (seal.digest != null ? CHECKED : 0)
                  | (seal.check != 0 ? CHAINED : 0)
                  | (seal.confirmedAt == ZoneInfo.WITH_ORIGIN ? WITH_ORIGIN : 0)
                  | (seal.addedIn != 0 ? ADDED : 0)
                  | (seal.changed.isStart() ? 0 : STAMPED)
                  | (seal.contents != 0 ? HAS_CONTENTS : 0);
        };
    out.sized(apex.wire())
        .varint(ending | (fresh ? FRESH : 0) | (packed ? PACKED : 0))
        .varint(items.size());
    ItemCoder coder = coder(apex, packed);
    items.forEach(item -> coder.writeItem(out, item));
    if (end instanceof Seal seal) {
      new ItemCoder(apex).writeRecord(out, apex, seal.soa);
      out.varint(seal.epoch).varint(seal.sequence).varint(seal.staleAfterMs);
      if ((ending & WITH_ORIGIN) == 0) {
        out.u64(seal.confirmedAt);
      }
      if (seal.digest != null) {
        out.u64(seal.digest);
      }
      if (seal.check != 0) {
        out.u64(seal.check);
      }
      if (seal.addedIn != 0) {
        out.u32(seal.addedIn);
      }
      if (!seal.changed.isStart()) {
        seal.changed.write(out);
      }
      if (seal.contents != 0) {
        out.u64(seal.contents);
      }
    }
  }

  public byte[] toBytes() {
    return toBytes(false);
  }

  private byte[] toBytes(boolean packed) {
    ByteWriter out = new ByteWriter();
    write(out, packed);
    return out.toBytes();
  }

  /** Each section has its length, so that a reader passes over what it does not know of one. */
  static void writeAll(ByteWriter out, List<ReplySection> sections, boolean packed) {
    out.varint(sections.size());
    sections.forEach(section -> out.sized(section.toBytes(packed && section.items.size() > 1)));
  }

  static List<ReplySection> readAll(ByteReader in) {
    return readList(in, () -> read(new ByteReader(in.sized())));
  }

  public static Head head(long epoch, long sequence) {
    return new Head(epoch, sequence, new byte[0], new byte[0]);
  }

  /** The start of a head's hash chain, which is all that a partial replica keeps, or 0. */
  public static long check(Head head) {
    return digest(head.chain());
  }

  /** A name's item as it is hashed. */
  public static byte[] encode(Name apex, Name name, @Nullable Verdict verdict) {
    ByteWriter out = new ByteWriter();
    new ItemCoder(apex).writeItem(out, new Item(name, verdict, false));
    return out.toBytes();
  }

  public static byte[] hash(byte[] encoded) {
    return Arrays.copyOf(Sha256.of(encoded), HASH_BYTES);
  }

  /** What a hash adds to a replica's digest. An empty one, of no verdict, adds nothing. */
  public static long digest(byte[] hash) {
    return hash.length == 0 ? 0 : new ByteReader(hash).u64();
  }

  public static long digest(Name apex, Name name, @Nullable Verdict verdict) {
    return verdict == null ? 0 : digest(Sha256.of(encode(apex, name, verdict)));
  }

  public static <T> List<T> readList(ByteReader in, Supplier<T> element) {
    List<T> list = new ArrayList<>();
    for (int left = in.count(in.remaining()); left > 0; left--) {
      list.add(element.get());
    }
    return list;
  }
}
