package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.zone.Head;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message that steers a session between a subscriber and its upstream. */
public record Control(String origin, long session, Body body) {
  public static final int MAX_POSITIONS = 4000;
  public static final int MAX_PLACES = 2000;
  private static final int MAX_PAPERS_PARTS = 2000;

  public static final int MAX_CONFIRMATIONS = 20_000;
  private static final int OPEN = 0;
  private static final int WIDEN = 1;
  private static final int ACKNOWLEDGE = 2;
  private static final int CLOSE = 3;
  private static final int FORKED = 4;
  private static final int UNKNOWN = 5;
  private static final int AWAIT = 6;
  private static final int ASK = 8;
  private static final int KEPT = 9;
  private static final int CARRIED_HEADS = 10;

  private static final int RECEIVED = 12;
  private static final int SHOWN = 13;
  private static final int FORGOTTEN = 16;
  private static final int WITHDRAWN = 17;
  private static final int STEER = 18;
  private static final int HID = 24;
  private static final int SAW_HIDDEN = 25;
  private static final int DROPPED = 26;
  private static final int KEEP_SEALED = 27;
  private static final int KEPT_SEALED = 28;
  private static final int COMPARE = 30;
  private static final int DIVERGED = 31;
  private static final int DOUBTED = 32;
  private static final int JUDGED = 33;
  private static final int COMPARED = 34;
  private static final int ASK_TAILS = 35;
  private static final int KEEPING = 36;
  private static final int UNNEEDED = 37;
  private static final int GO_ROUND = 38;
  private static final int ASK_SERVED = 44;
  private static final int SERVED = 45;
  private static final int ASK_NEEDED = 56;
  private static final int NEEDED = 57;
  private static final int PAPERS_PART = 70;
  private static final int ASK_PAPERS = 71;
  private static final int NO_PAPERS = 72;
  private static final int DISMISSED = 73;
  private static final int HANDED_ON = 74;

  public sealed interface Body {}

  /**
   * Starts a session, in place of any other, from the list and the zones that are held.
   *
   * @param more whether another opening follows, with more positions
   * @param merges whether the sender can take {@link Resumptions} in part. Only an opening of 0.7,
   *     which appends nothing, cannot
   */
  public record Open(
      List<ZonePattern> patterns,
      long epoch,
      long beat,
      byte[] root,
      List<Position> positions,
      boolean more,
      boolean merges)
      implements Body {
    public Open(
        List<ZonePattern> patterns,
        long epoch,
        long beat,
        byte[] root,
        List<Position> positions,
        boolean more) {
      this(patterns, epoch, beat, root, positions, more, true);
    }
  }

  /** Gives the session's patterns again, with more among them. */
  public record Widen(List<ZonePattern> patterns) implements Body {}

  public record Acknowledge(List<Progress> zones) implements Body {}

  /** Has these zones sent {@link Mode#APART} from their positions on, or paused again. */
  public record Steer(List<Position> positions) implements Body {}

  /** Asks whether these heads of partial replicas are of the receiver's history of that epoch. */
  public record Compare(long epoch, List<Position> heads) implements Body {}

  /**
   * The answer to a {@link Compare}, in no session: the heads that are not of the sender's history.
   */
  public record Diverged(List<Position> heads) implements Body {}

  /**
   * The other answer to a {@link Compare}, in no session: the heads that are of the sender's
   * history and, from the origin alone, those from before the history that it keeps.
   */
  public record Compared(List<Position> same, List<Position> unknown) implements Body {}

  /** A parked message waits until this many messages of the lane have come. */
  public record Await(SessionStream lane, long messages) implements Body {}

  /**
   * Stops the messages.
   *
   * @param keepHistory until a second close, as the next upstream may lack it
   */
  public record Close(boolean keepHistory) implements Body {}

  /** Asks whether the origin keeps the history after all that this session has reported. */
  public record Ask() implements Body {}

  /** The upstream's answer to an {@link Ask}: the origin keeps the history. */
  public record Kept() implements Body {}

  /** From a hub: it cannot pass on a zone that is wanted, so the origin must serve the feed. */
  public record GoRound() implements Body {}

  /** From the upstream: these zones' positions are not in its history. */
  public record Forked(List<Long> ids) implements Body {}

  /** From the upstream: the restore that began this epoch had these heads in its history. */
  public record CarriedHeads(long epoch, List<Position> heads) implements Body {}

  /**
   * From a zone's new origin to the island that keeps it, in no session: it has this version.
   *
   * @param since the generation since which the new origin has held the suffix, so that a late
   *     receipt does not count for a later move
   */
  public record Received(Name apex, long since, byte[] digest) implements Body {}

  /** To an origin, in no session: asks whether it hides these zones, which it has forgotten. */
  public record Forgotten(List<ZonePattern> apexes) implements Body {}

  /** From the origin, in no session: which of the zones in a {@link Forgotten} it hides. */
  public record Withdrawn(List<ZonePattern> apexes) implements Body {}

  /**
   * From the origin, in no session: at this heartbeat it hid the zones that had these numbers in
   * the epoch {@code listedIn}. It has no names, as the receiver may never have heard them.
   */
  public record Hid(long epoch, long beat, long listedIn, List<Long> ids) implements Body {}

  /** To an origin, in no session: the zones that an adoption dropped. A {@link Hid} may answer. */
  public record Dropped(long listedIn, List<NumberedZone> zones) implements Body {}

  /** A zone, and its number in a list. */
  public record NumberedZone(Name apex, long id) {}

  /** To an origin that has begun anew, in no session: the zones that it had hidden. */
  public record SawHidden(List<HiddenZone> zones) implements Body {}

  /** From the origin, in no session: its hidden patterns, which only it can read. */
  public record KeepSealed(byte[] sealed) implements Body {}

  /** To an origin that has begun anew, in no session: its last {@link KeepSealed}. */
  public record KeptSealed(byte[] sealed) implements Body {}

  /** A zone, and the heartbeat at which it was hidden. */
  public record HiddenZone(Name apex, long epoch, long beat) {}

  /** To an origin, in no session: asks whether it knew these versions, which have no stamps. */
  public record Doubted(List<Version> versions) implements Body {}

  /** From the origin, in no session: the answer to a {@link Doubted}. */
  public record Judged(List<Version> known, List<Version> unknown) implements Body {}

  /** To an origin, in no session: asks for the {@linkplain TailPart tails} after these places. */
  public record AskTails(List<Place> places) implements Body {}

  /** From an origin, in no session: it keeps these {@link Resumptions} for the receiver. */
  public record Keeping(List<Place> places) implements Body {}

  /** To an origin, in no session: the sender needs none of these {@link Resumptions}. */
  public record Unneeded(List<Place> places) implements Body {}

  /** From an origin to a hub, in no session: asks whom this key stands for, in these zones. */
  public record AskServed(String key, List<Place> places) implements Body {}

  /** The answer to an {@link AskServed}: islands, and the keys of hubs further out. */
  public record Served(String key, List<Place> places, List<String> islands) implements Body {}

  /**
   * From an authority, in no session: asks whether any island needs the receiver's tails.
   *
   * @param deeds the sum of the generations at which the suffixes that the receiver gave away last
   *     changed hands. An answer that repeats it was made after those deeds
   */
  public record AskNeeded(long deeds) implements Body {}

  /**
   * The answer to an {@link AskNeeded}, which is sent again when it changes.
   *
   * @param lack one example, or null if no island needs a tail
   */
  public record Needed(long deeds, @Nullable Lack lack) implements Body {}

  /**
   * In no session: an operator has given up history of the origin's that was kept for the receiver.
   */
  public record Dismissed() implements Body {}

  /**
   * From a suffix's giver to its earlier holders, in no session: how far these strands have got.
   */
  public record HandedOn(List<Run> strands) implements Body {}

  /** The checks of the versions at which a zone's strand began, and which it has reached. */
  public record Run(Name apex, long began, long reached) {}

  /** To a suffix's giver, in no session: the deed has come without its whole papers. */
  public record AskPapers(Name suffix, long generation) implements Body {}

  /** The answer to an {@link AskPapers}, if the giver has lost them. */
  public record NoPapers(Name suffix, long generation) implements Body {}

  /** From a suffix's giver, in no session: part of a deed's sealed papers. */
  public record PapersPart(Name suffix, long generation, int index, int count, byte[] bytes)
      implements Body {}

  /** An island that may lack transactions which a zone had before it moved. */
  public record Lack(Name apex, String island) {}

  /**
   * A sequence of a zone.
   *
   * @param id the zone's number, or {@link #UNLISTED}
   */
  public record Place(Name apex, long id, long sequence) {
    public static final long UNLISTED = 0;

    public static Place inTail(Name apex, long sequence) {
      return new Place(apex, UNLISTED, sequence);
    }
  }

  /**
   * One version of a whole zone, which may have no number any more.
   *
   * @param check the start of its digest
   */
  public record Version(Name apex, long sequence, long check) {
    public static Version of(Name apex, Head head) {
      return new Version(apex, head.sequence(), checkOf(head.digest()));
    }

    public static long checkOf(byte[] digest) {
      return ByteBuffer.wrap(digest).getLong();
    }
  }

  /**
   * To an origin that has begun this epoch, in no session: the serials that are held from before.
   *
   * @param more whether another such message follows
   */
  public record Shown(long epoch, SortedMap<Name, ToldSerial> serials, boolean more)
      implements Body {}

  /** A serial that is held, and its place in the origin's history. Version 0.6 gives sequence 0. */
  public record ToldSerial(long epoch, long sequence, int serial) {}

  /** From the upstream: it has no such session, or never sent the messages that are awaited. */
  public record Unknown() implements Body {}

  /** A message of a kind that this version does not know. */
  public record Other() implements Body {}

  /** What a subscriber wants of a zone. An upstream treats an unknown mode as {@link #FOLLOW}. */
  public enum Mode {
    FOLLOW(0),
    /** A full copy, though the subscriber has a position. */
    REFILL(1),
    /** Transactions in segments of their own, so that a failure shows which zone is at fault. */
    APART(2),
    /** No transactions, though their history must be kept. */
    PAUSE(3),
    /** As {@link #FOLLOW}, from a subscriber that knows that the zone has forked. */
    FORKED(4);

    private final int code;

    Mode(int code) {
      this.code = code;
    }

    private static Mode of(int code) {
      return Stream.of(values()).filter(mode -> mode.code == code).findAny().orElse(FOLLOW);
    }
  }

  /**
   * Where a subscriber is in a zone.
   *
   * @param check the start of the hash of its head, to find a fork
   */
  public record Position(long id, long sequence, int check, Mode mode) {
    public static int check(long id, Head head) {
      return ByteBuffer.wrap(Seal.headLeaf(id, head)).getInt();
    }
  }

  /**
   * How far a zone is durable at the subscriber and at each island behind it.
   *
   * @param copyFrom asks for a sealed copy at this sequence or later, to pass on; or -1
   */
  public record Progress(long id, SortedMap<String, Long> confirmed, long copyFrom) {}

  public byte[] encode() {
    ByteWriter table = new ByteWriter();
    Packing.Gaps ids = new Packing.Gaps();
    switch (body) {
      case Open open -> {
        write(table.u8(OPEN), ManyPatterns.inBrief(open.patterns()));
        table.varint(open.epoch() + 1).varint(open.beat()).sized(open.root());
        writePositions(table, open.positions());
        ManyPatterns.append(table.u8(open.more() ? 1 : 0), open.patterns());
      }
      case Widen widen -> {
        write(table.u8(WIDEN), ManyPatterns.inBrief(widen.patterns()));
        ManyPatterns.append(table, widen.patterns());
      }
      case Acknowledge acknowledge -> {
        table.u8(ACKNOWLEDGE).varint(acknowledge.zones().size());
        for (Progress zone : acknowledge.zones()) {
          ids.write(table, zone.id());
          table.varint(zone.confirmed().size());
          zone.confirmed().forEach((island, sequence) -> table.text(island).varint(sequence));
          table.varint(zone.copyFrom() + 1);
        }
      }
      case Forked forked -> {
        table.u8(FORKED).varint(forked.ids().size());
        forked.ids().forEach(id -> ids.write(table, id));
      }
      case Compare compare ->
          writePositions(table.u8(COMPARE).varint(compare.epoch()), compare.heads());
      case Diverged diverged -> writePositions(table.u8(DIVERGED), diverged.heads());
      case Compared compared -> {
        writePositions(table.u8(COMPARED), compared.same());
        writePositions(table, compared.unknown());
      }
      case Steer steer -> writePositions(table.u8(STEER), steer.positions());
      case Await await -> table.u8(AWAIT).u8(await.lane().index).varint(await.messages());
      case Close close -> table.u8(CLOSE).u8(close.keepHistory() ? 1 : 0);
      case Unknown _ -> table.u8(UNKNOWN);
      case Other _ -> table.u8(0xff);
      case CarriedHeads carried ->
          writePositions(table.u8(CARRIED_HEADS).varint(carried.epoch()), carried.heads());
      case Received receipt ->
          table
              .u8(RECEIVED)
              .sized(receipt.apex().wire())
              .varint(receipt.since())
              .sized(receipt.digest());
      case Shown shown -> {
        table.u8(SHOWN).varint(shown.epoch()).varint(shown.serials().size());
        shown
            .serials()
            .forEach(
                (apex, told) -> table.sized(apex.wire()).varint(told.epoch()).u32(told.serial()));
        table.u8(shown.more() ? 1 : 0);
        shown.serials().values().forEach(told -> table.varint(told.sequence()));
      }
      case Forgotten asked -> write(table.u8(FORGOTTEN), asked.apexes());
      case Withdrawn hidden -> write(table.u8(WITHDRAWN), hidden.apexes());
      case Hid hid -> {
        table
            .u8(HID)
            .varint(hid.epoch())
            .varint(hid.beat())
            .varint(hid.listedIn())
            .varint(hid.ids().size());
        hid.ids().forEach(table::varint);
      }
      case Dropped dropped -> {
        table.u8(DROPPED).varint(dropped.listedIn()).varint(dropped.zones().size());
        dropped.zones().forEach(each -> table.sized(each.apex.wire()).varint(each.id));
      }
      case SawHidden saw -> {
        table.u8(SAW_HIDDEN).varint(saw.zones().size());
        saw.zones()
            .forEach(each -> table.sized(each.apex.wire()).varint(each.epoch).varint(each.beat));
      }
      case KeepSealed keep -> table.u8(KEEP_SEALED).sized(keep.sealed());
      case KeptSealed kept -> table.u8(KEPT_SEALED).sized(kept.sealed());
      case Doubted doubted -> writeVersions(table.u8(DOUBTED), doubted.versions());
      case Judged judged -> {
        writeVersions(table.u8(JUDGED), judged.known());
        writeVersions(table, judged.unknown());
      }
      case AskTails asked -> writePlaces(table.u8(ASK_TAILS), asked.places());
      case Keeping kept -> writePlaces(table.u8(KEEPING), kept.places());
      case Unneeded spent -> writePlaces(table.u8(UNNEEDED), spent.places());
      case AskServed asked -> writePlaces(table.u8(ASK_SERVED).text(asked.key()), asked.places());
      case Served served -> {
        writePlaces(table.u8(SERVED).text(served.key()), served.places());
        table.varint(served.islands().size());
        served.islands().forEach(table::text);
      }
      case AskNeeded asked -> table.u8(ASK_NEEDED).u64(asked.deeds());
      case Needed(long deeds, Lack lack) -> {
        table.u8(NEEDED).u64(deeds).u8(lack == null ? 0 : 1);
        if (lack != null) {
          table.sized(lack.apex().wire()).text(lack.island());
        }
      }
      case PapersPart part ->
          table
              .u8(PAPERS_PART)
              .sized(part.suffix().wire())
              .varint(part.generation())
              .varint(part.index())
              .varint(part.count())
              .sized(part.bytes());
      case AskPapers asked ->
          table.u8(ASK_PAPERS).sized(asked.suffix().wire()).varint(asked.generation());
      case NoPapers lost ->
          table.u8(NO_PAPERS).sized(lost.suffix().wire()).varint(lost.generation());
      case Dismissed _ -> table.u8(DISMISSED);
      case HandedOn(List<Run> strands) -> {
        table.u8(HANDED_ON).varint(strands.size());
        strands.forEach(each -> table.sized(each.apex.wire()).u64(each.began).u64(each.reached));
      }
      case Ask _ -> table.u8(ASK);
      case Kept _ -> table.u8(KEPT);
      case GoRound _ -> table.u8(GO_ROUND);
    }
    ByteWriter out = new ByteWriter().text(origin).varint(session);
    Packing.write(out, table);
    return out.toBytes();
  }

  public static Control decode(byte[] message) {
    ByteReader in = new ByteReader(message);
    String origin = in.text();
    long session = in.varint();
    ByteReader table = Packing.read(in);
    return new Control(origin, session, body(table));
  }

  private static Body body(ByteReader in) {
    Packing.Gaps ids = new Packing.Gaps();
    return switch (in.u8()) {
      case OPEN -> {
        Open open =
            new Open(
                patterns(in), in.varint() - 1, number(in), in.sized(), positions(in), in.u8() == 1);
        boolean merges = in.remaining() > 0;
        yield new Open(
            ManyPatterns.read(open.patterns, in),
            open.epoch,
            open.beat,
            open.root,
            open.positions,
            open.more,
            merges);
      }
      case WIDEN -> new Widen(ManyPatterns.read(patterns(in), in));
      case ACKNOWLEDGE ->
          new Acknowledge(
              Packing.list(
                  in,
                  MAX_CONFIRMATIONS,
                  () -> new Progress(ids.read(in), confirmed(in), number(in) - 1)));
      case FORKED -> new Forked(Packing.list(in, MAX_POSITIONS, () -> ids.read(in)));
      case COMPARE -> new Compare(in.varint(), positions(in));
      case DIVERGED -> new Diverged(positions(in));
      case COMPARED -> new Compared(positions(in), positions(in));
      case STEER -> new Steer(positions(in));
      case AWAIT ->
          new Await(
              in.u8() == SessionStream.QUICK.index ? SessionStream.QUICK : SessionStream.BULK,
              in.varint());
      case CLOSE -> new Close(in.u8() == 1);
      case UNKNOWN -> new Unknown();
      case CARRIED_HEADS -> new CarriedHeads(in.varint(), positions(in));
      case RECEIVED -> new Received(Name.fromWire(in.sized()), in.varint(), in.sized());
      case SHOWN -> {
        long epoch = in.varint();
        SortedMap<Name, ToldSerial> serials = new TreeMap<>();
        for (int left = in.count(MAX_POSITIONS); left > 0; left--) {
          serials.put(Name.fromWire(in.sized()), new ToldSerial(in.varint(), 0, in.u32()));
        }
        boolean more = in.u8() == 1;
        if (in.remaining() > 0) {
          serials.replaceAll((_, told) -> new ToldSerial(told.epoch(), number(in), told.serial()));
        }
        yield new Shown(epoch, serials, more);
      }
      case FORGOTTEN -> new Forgotten(patterns(in));
      case WITHDRAWN -> new Withdrawn(patterns(in));
      case HID ->
          new Hid(
              in.varint(),
              number(in),
              in.varint(),
              Packing.list(in, MAX_POSITIONS, () -> number(in)));
      case DROPPED ->
          new Dropped(
              in.varint(),
              Packing.list(
                  in,
                  MAX_POSITIONS,
                  () -> new NumberedZone(Name.fromWire(in.sized()), number(in))));
      case SAW_HIDDEN ->
          new SawHidden(
              Packing.list(
                  in,
                  MAX_POSITIONS,
                  () -> new HiddenZone(Name.fromWire(in.sized()), in.varint(), number(in))));
      case KEEP_SEALED -> new KeepSealed(in.sized());
      case KEPT_SEALED -> new KeptSealed(in.sized());
      case DOUBTED -> new Doubted(versions(in));
      case JUDGED -> new Judged(versions(in), versions(in));
      case ASK_TAILS -> new AskTails(places(in));
      case KEEPING -> new Keeping(places(in));
      case UNNEEDED -> new Unneeded(places(in));
      case ASK_SERVED -> new AskServed(in.text(), places(in));
      case SERVED ->
          new Served(in.text(), places(in), Packing.list(in, MAX_CONFIRMATIONS, in::text));
      case ASK_NEEDED -> new AskNeeded(in.u64());
      case NEEDED ->
          new Needed(
              in.u64(), in.u8() == 0 ? null : new Lack(Name.fromWire(in.sized()), in.text()));
      case PAPERS_PART ->
          new PapersPart(
              Name.fromWire(in.sized()),
              in.varint(),
              in.count(MAX_PAPERS_PARTS),
              in.count(MAX_PAPERS_PARTS),
              in.sized());
      case ASK_PAPERS -> new AskPapers(Name.fromWire(in.sized()), in.varint());
      case NO_PAPERS -> new NoPapers(Name.fromWire(in.sized()), in.varint());
      case DISMISSED -> new Dismissed();
      case HANDED_ON ->
          new HandedOn(
              Packing.list(
                  in, MAX_PLACES, () -> new Run(Name.fromWire(in.sized()), in.u64(), in.u64())));
      case ASK -> new Ask();
      case KEPT -> new Kept();
      case GO_ROUND -> new GoRound();
      default -> new Other();
    };
  }

  private static void write(ByteWriter out, List<ZonePattern> patterns) {
    out.varint(patterns.size());
    patterns.forEach(pattern -> out.sized(pattern.name().wire()));
  }

  private static void writePositions(ByteWriter out, List<Position> positions) {
    Packing.Gaps ids = new Packing.Gaps();
    out.varint(positions.size());
    for (Position position : positions) {
      ids.write(out, position.id());
      out.varint(position.sequence()).u32(position.check()).u8(position.mode().code);
    }
  }

  private static List<Position> positions(ByteReader in) {
    Packing.Gaps ids = new Packing.Gaps();
    return Packing.list(
        in,
        MAX_POSITIONS,
        () -> new Position(ids.read(in), number(in), in.u32(), Mode.of(in.u8())));
  }

  private static void writeVersions(ByteWriter out, List<Version> versions) {
    out.varint(versions.size());
    versions.forEach(each -> out.sized(each.apex.wire()).varint(each.sequence).u64(each.check));
  }

  private static List<Version> versions(ByteReader in) {
    return Packing.list(
        in, MAX_POSITIONS, () -> new Version(Name.fromWire(in.sized()), number(in), in.u64()));
  }

  private static void writePlaces(ByteWriter out, List<Place> places) {
    out.varint(places.size());
    places.forEach(each -> out.sized(each.apex.wire()).varint(each.id).varint(each.sequence));
  }

  private static List<Place> places(ByteReader in) {
    return Packing.list(
        in, MAX_PLACES, () -> new Place(Name.fromWire(in.sized()), number(in), number(in)));
  }

  private static List<ZonePattern> patterns(ByteReader in) {
    return Packing.list(in, Choice.MAX_PATTERNS, () -> new ZonePattern(Name.fromWire(in.sized())));
  }

  private static SortedMap<String, Long> confirmed(ByteReader in) {
    SortedMap<String, Long> confirmed = new TreeMap<>();
    for (int left = in.count(MAX_CONFIRMATIONS); left > 0; left--) {
      confirmed.put(in.text(), number(in));
    }
    return confirmed;
  }

  private static long number(ByteReader in) {
    long number = in.varint();
    if (number < 0 || number > Catalog.MAX_NUMBER) {
      throw new MalformedException("a sequence is out of range");
    }
    return number;
  }
}
