package interisland.replication.feed.wire;

import interisland.base.codec.ByteReader;
import interisland.base.codec.ByteWriter;
import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import interisland.zone.Head;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an upstream sends a subscriber about one origin. Any thread may encode one. */
public sealed interface FeedMessage {
  int BULLETIN = 0;
  int SEGMENT = 1;
  int PART = 2;
  int COPIES = 3;
  int PIECE = 4;
  int LAST_STEP = 5;

  /** Added to the kind of a segment that starts with a check. */
  int CHECKED = 0x80;

  byte[] encode();

  static FeedMessage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int kind = in.u8();
    return switch (kind) {
      case BULLETIN -> Bulletin.read(in);
      case SEGMENT, SEGMENT | CHECKED -> Segment.read(kind, in);
      case PART -> new Part(in.varint(), in.count(Integer.MAX_VALUE), in.raw(in.remaining()));
      case PIECE -> new Piece(in.varint(), in.count(Integer.MAX_VALUE), in.raw(in.remaining()));
      case LAST_STEP, LAST_STEP | CHECKED -> new LastStep(Segment.read(kind, in));
      case COPIES -> CopyEnds.read(in);
      default -> throw new MalformedException("a feed message of an unknown kind");
    };
  }

  /** A listing, without its shape if the subscriber has that. */
  record Entry(long id, Listing.@Nullable Shape shape, long sequence, long confirmedAt) {
    /** The zones that these entries add, or give another shape. */
    public static List<Name> apexes(List<Entry> entries) {
      return entries.stream()
          .flatMap(each -> Stream.ofNullable(each.shape))
          .map(Listing.Shape::apex)
          .toList();
    }
  }

  /**
   * A heartbeat, with the changes that bring the subscriber's zone list to its root. The root
   * itself is not sent.
   *
   * @param complete whether the entries are the whole list
   * @param timeline null if the subscriber has the origin's timeline as it is
   * @param deeds null if the subscriber has them, or the list has none
   * @param resumptions they count only if the list {@link #reshapes}
   * @param inPart whether their first copies and strands are only those of the zones that it adds
   * @param seams all those of each zone whose seams have changed; they are not signed
   * @param caveats all of them if the list is complete; they are not signed either
   */
  record Bulletin(
      SignedHeartbeat beat,
      boolean complete,
      List<Entry> entries,
      List<Long> delisted,
      Timeline.@Nullable News timeline,
      @Nullable ListedDeeds deeds,
      Resumptions resumptions,
      boolean inPart,
      SortedMap<Name, List<Seam>> seams,
      CaveatChanges caveats)
      implements FeedMessage {
    public Bulletin(
        SignedHeartbeat beat,
        boolean complete,
        List<Entry> entries,
        List<Long> delisted,
        Timeline.@Nullable News timeline,
        @Nullable ListedDeeds deeds) {
      this(
          beat,
          complete,
          entries,
          delisted,
          timeline,
          deeds,
          Resumptions.NONE,
          false,
          Collections.emptySortedMap(),
          CaveatChanges.NONE);
    }

    public Bulletin(
        SignedHeartbeat beat,
        boolean complete,
        List<Entry> entries,
        List<Long> delisted,
        Timeline.@Nullable News timeline) {
      this(beat, complete, entries, delisted, timeline, null);
    }

    /** Whether it may add or remove a zone. */
    public boolean reshapes() {
      return complete
          || !delisted.isEmpty()
          || entries.stream().anyMatch(each -> each.shape() != null);
    }

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(BULLETIN).u8(complete ? 1 : inPart ? 2 : 0);
      out.varint(beat.epoch()).varint(beat.number()).varint(beat.time()).sized(beat.signature());
      ByteWriter table = new ByteWriter();
      ListedDeeds.write(table, deeds);
      table.varint(entries.size());
      Packing.Gaps ids = new Packing.Gaps();
      for (Entry entry : entries) {
        ids.write(table, entry.id());
        table.varint(entry.sequence()).varint(entry.confirmedAt() + 1);
        table.u8(entry.shape() == null ? 0 : 1);
        if (entry.shape() != null) {
          entry.shape().write(table);
        }
      }
      table.varint(delisted.size());
      delisted.forEach(id -> ids.write(table, id));
      table.u8(timeline == null ? 0 : 1);
      if (timeline != null) {
        timeline.write(table, beat.time());
      }
      // The table ends after the last of these parts that is needed.
      boolean withStrands = reshapes() && resumptions.hasBareStrands();
      boolean withCaveats = withStrands || !caveats.isEmpty();
      boolean withSeams = withCaveats || !seams.isEmpty();
      if (withSeams || (reshapes() && !resumptions.equals(Resumptions.NONE))) {
        resumptions.write(table);
      }
      if (withSeams) {
        Seam.write(table, seams);
      }
      if (withCaveats) {
        caveats.write(table);
      }
      if (withStrands) {
        resumptions.writeBareStrands(table);
      }
      Packing.write(out, table);
      return out.toBytes();
    }

    /** What can be told of a bulletin without unpacking it. */
    public record Extent(boolean complete, int tableBytes) {}

    /** The extent of an encoded bulletin, or null for a message of another kind. */
    public static @Nullable Extent extent(byte[] message) {
      ByteReader in = new ByteReader(message);
      if (in.u8() != BULLETIN) {
        return null;
      }
      boolean complete = in.u8() == 1;
      var _ = readBeat(in);
      return new Extent(complete, Math.max(in.count(Packing.MAX_UNPACKED_BYTES), in.remaining()));
    }

    /** How many entries an encoded bulletin has. It is unpacked, but they are not read. */
    public static int entries(byte[] message) {
      ByteReader in = new ByteReader(message);
      in.skip(2);
      var _ = readBeat(in);
      ByteReader table = Packing.read(in);
      var _ = ListedDeeds.read(table);
      return table.count(Catalog.MAX_ZONES);
    }

    private static SignedHeartbeat readBeat(ByteReader in) {
      return new SignedHeartbeat(in.varint(), in.varint(), in.varint(), new byte[0], in.sized());
    }

    private static Bulletin read(ByteReader in) {
      int scope = in.u8();
      SignedHeartbeat beat = readBeat(in);
      ByteReader table = Packing.read(in);
      ListedDeeds deeds = ListedDeeds.read(table);
      Packing.Gaps ids = new Packing.Gaps();
      List<Entry> entries =
          Packing.list(
              table,
              Catalog.MAX_ZONES,
              () -> {
                long id = ids.read(table);
                long sequence = table.varint();
                long confirmedAt = table.varint() - 1;
                return new Entry(
                    id, table.u8() == 1 ? Listing.Shape.read(table) : null, sequence, confirmedAt);
              });
      List<Long> delisted = Packing.list(table, Catalog.MAX_ZONES, () -> ids.read(table));
      var bulletin =
          new Bulletin(
              beat,
              scope == 1,
              entries,
              delisted,
              table.u8() == 0 ? null : Timeline.News.read(table, beat.time()),
              deeds,
              Resumptions.read(table),
              scope == 2,
              Seam.read(table),
              CaveatChanges.read(table));
      bulletin.resumptions.readBareStrands(table);
      return bulletin;
    }
  }

  /** Items that one seal covers, by their places in it. */
  record Sealed<T>(Seal seal, SortedMap<Integer, T> items) {
    private static <T> void write(
        ByteWriter out, List<Sealed<T>> groups, BiConsumer<ByteWriter, T> item) {
      ByteWriter table = new ByteWriter().varint(groups.size());
      for (Sealed<T> group : groups) {
        group.seal().write(table);
        table.varint(group.items().size());
        Packing.Gaps places = new Packing.Gaps();
        group
            .items()
            .forEach(
                (place, value) -> {
                  places.write(table, place);
                  item.accept(table, value);
                });
      }
      Packing.write(out, table);
    }

    private static <T> List<Sealed<T>> read(ByteReader in, Function<ByteReader, T> item) {
      ByteReader table = Packing.read(in);
      return Packing.list(
          table,
          Seal.MAX_SIZE,
          () -> {
            Seal seal = Seal.read(table);
            SortedMap<Integer, T> items = new TreeMap<>();
            Packing.Gaps places = new Packing.Gaps();
            for (int left = table.count(seal.size()); left > 0; left--) {
              items.put((int) Math.min(places.read(table), Seal.MAX_SIZE), item.apply(table));
            }
            return new Sealed<>(seal, items);
          });
    }
  }

  /** A zone's next transactions. The receiver works out the head that they lead to. */
  record Run(long id, int transactions) {}

  /**
   * Transactions of many zones, encoded together in the order of the runs.
   *
   * @param groups the stamps of their seals are {@linkplain Stamp#minus relative} to the last
   *     change of the heartbeat before
   * @param check the origin's {@link Seal#check} of its one seal, or nothing from a forwarder
   */
  record Segment(List<Sealed<Run>> groups, byte[] encoded, byte[] check) implements FeedMessage {
    public Segment(List<Sealed<Run>> groups, byte[] encoded) {
      this(groups, encoded, new byte[0]);
    }

    @Override
    public byte[] encode() {
      return encode(SEGMENT);
    }

    private byte[] encode(int kind) {
      ByteWriter out = new ByteWriter().u8(kind | (check.length > 0 ? CHECKED : 0)).raw(check);
      Packing.Gaps ids = new Packing.Gaps();
      Sealed.write(
          out,
          groups,
          (table, run) -> {
            ids.write(table, run.id());
            table.varint(run.transactions());
          });
      return out.raw(encoded).toBytes();
    }

    private static Segment read(int kind, ByteReader in) {
      byte[] check = in.raw((kind & CHECKED) == 0 ? 0 : Seal.CHECK_BYTES);
      Packing.Gaps ids = new Packing.Gaps();
      List<Sealed<Run>> groups =
          Sealed.read(in, table -> new Run(ids.read(table), table.count(Integer.MAX_VALUE)));
      return new Segment(groups, in.raw(in.remaining()), check);
    }
  }

  /** A piece of a zone's next transaction, which is a large one. */
  record Piece(long id, int index, byte[] encoded) implements FeedMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(PIECE).varint(id).varint(index).raw(encoded).toBytes();
    }
  }

  /** Ends a transaction whose pieces have gone before. */
  record LastStep(Segment segment) implements FeedMessage {
    @Override
    public byte[] encode() {
      return segment.encode(LAST_STEP);
    }
  }

  /** A part of a full copy, other than its last. */
  record Part(long id, int index, byte[] bytes) implements FeedMessage {
    @Override
    public byte[] encode() {
      return new ByteWriter().u8(PART).varint(id).varint(index).raw(bytes).toBytes();
    }
  }

  /**
   * The last part of a full copy, and what the origin states about the copy.
   *
   * @param changed the zone's last change
   * @param install false if the subscriber has the zone, and wants the copy only to pass on
   */
  record CopyEnd(Part last, Head head, Stamp changed, long confirmedAt, boolean install) {}

  /**
   * The ends of full copies. Small zones have no other parts, and so travel together.
   *
   * @param breaks by zone, its last {@linkplain interisland.replication.feed.registry.Breaks
   *     break}, unless that is its present listing. A hub gives none, and at 0.7 they are null
   */
  record CopyEnds(List<Sealed<CopyEnd>> groups, @Nullable SortedMap<Long, ListedAt> breaks)
      implements FeedMessage {
    public CopyEnds(List<Sealed<CopyEnd>> groups) {
      this(groups, null);
    }

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().u8(COPIES);
      Packing.Gaps ids = new Packing.Gaps();
      Sealed.write(
          out,
          groups,
          (table, end) -> {
            ids.write(table, end.last().id());
            table.varint(end.last().index()).sized(end.last().bytes());
            Head head = end.head();
            table
                .varint(head.epoch())
                .varint(head.sequence())
                .sized(head.chain())
                .sized(head.digest());
            end.changed().write(table).varint(end.confirmedAt()).u8(end.install() ? 1 : 0);
          });
      if (breaks != null) {
        out.varint(breaks.size());
        breaks.forEach((id, last) -> last.write(out.varint(id)));
      }
      return out.toBytes();
    }

    private static CopyEnds read(ByteReader in) {
      Packing.Gaps ids = new Packing.Gaps();
      return new CopyEnds(
          Sealed.read(
              in,
              table ->
                  new CopyEnd(
                      new Part(ids.read(table), table.count(Integer.MAX_VALUE), table.sized()),
                      new Head(table.varint(), table.varint(), table.sized(), table.sized()),
                      Stamp.read(table),
                      table.varint(),
                      table.u8() == 1)),
          in.remaining() == 0 ? null : readBreaks(in));
    }

    private static SortedMap<Long, ListedAt> readBreaks(ByteReader in) {
      SortedMap<Long, ListedAt> breaks = new TreeMap<>();
      for (int left = in.count(Seal.MAX_SIZE); left > 0; left--) {
        breaks.put(in.varint(), ListedAt.read(in));
      }
      return breaks;
    }
  }

  /** The items of all groups, in order. */
  static <T> Stream<T> items(List<Sealed<T>> groups) {
    return groups.stream().flatMap(group -> group.items().values().stream());
  }
}
