package interisland.zone.delta;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.MalformedException;
import interisland.zone.NameRoom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SeriesTest {
  private static final int TAGS = BusyTags.TAGS;

  @Property(tries = 300, seed = "1")
  void columnsComeBackAsTheyWereAlsoToAReaderThatHasOnlyTheLessons(@ForAll long seed) {
    Draw draw = new Draw(seed);
    Series writer = new Series();
    Series reader = new Series();
    List<byte[]> lessons = new ArrayList<>();
    for (int left = 4; left >= 0; left--) {
      Columns columns = draw.segment();
      byte[] packed = writer.pack(columns.fields(), left > 0);
      Series restarted = new Series();
      lessons.forEach(restarted::learn);
      assertThat(reader.unpack(packed, NameRoom.ANY)).isDeepEqualTo(columns.fields());
      assertThat(restarted.unpack(packed, NameRoom.ANY)).isDeepEqualTo(columns.fields());
      lessons.add(Series.lesson(packed));
    }
    assertThat(List.of(writer, reader)).noneMatch(Series::isOpen);
  }

  @Property(tries = 300, seed = "1")
  void aLoneSegmentIsNoLongerThanThroughZstd(@ForAll long seed) {
    Columns columns = new Draw(seed).segment();
    assertThat(new Series().pack(columns.fields(), false).length)
        .isLessThanOrEqualTo(columns.pack().length);
  }

  @Property(tries = 400, seed = "1")
  void damagedBytesAreColumnsOrMalformed(@ForAll long seed) {
    Draw draw = new Draw(seed);
    Series writer = new Series();
    Series reader = new Series();
    reader.learn(writer.pack(draw.segment().fields(), true));
    byte[] packed = writer.pack(draw.segment().fields(), true);
    packed[draw.random.nextInt(packed.length)] = (byte) draw.random.nextInt();
    try {
      assertThat(reader.unpack(packed, NameRoom.ANY).length).isEqualTo(Column.COUNT);
    } catch (MalformedException e) {
      assertThat(e).message().isNotBlank();
    }
  }

  @Test
  void aSeriesEndsByItselfAndTakesNoSegmentOutOfTurn() {
    Draw draw = new Draw(1);
    List<byte[]> segments = new ArrayList<>();
    for (Series writer = new Series(); writer.isOpen(); ) {
      segments.add(writer.pack(draw.segment().fields(), true));
    }
    assertThat(segments).hasSize(Series.MAX_SEGMENTS);
    Series reader = new Series();
    reader.learn(segments.getFirst());
    assertThatThrownBy(() -> reader.unpack(segments.get(2), NameRoom.ANY))
        .hasMessageContaining("not follow");
  }

  @Test
  void aBusyNameCostsLittleMoreThanItsChoiceAmongTheBusy() {
    SplittableRandom random = new SplittableRandom(1);
    int[] busy = random.ints(16, 0, TAGS).toArray();
    Columns columns = new Columns();
    for (int i = 0; i < 8000; i++) {
      empty(columns, busy[random.nextInt(busy.length)]);
    }
    assertThat(new Series().pack(columns.fields(), false).length)
        .as("4 bits each, and a fifth")
        .isLessThan(4800);
  }

  @Test
  void namesThatAllChangeAgainCostNextToNothing() {
    Columns columns = new Columns();
    empty(columns, new SplittableRandom(1).ints(2000, 0, TAGS).sorted().toArray());
    Series writer = new Series();
    assertThat(writer.pack(columns.fields(), true).length).isGreaterThan(3500);
    assertThat(writer.pack(columns.fields(), true).length).isLessThan(100);
  }

  @Test
  void aTokenCostsItsRandomBytes() {
    Draw draw = new Draw(1);
    Columns columns = new Columns();
    for (int i = 0; i < 1000; i++) {
      byte[] token = draw.bytes(32);
      columns
          .get(Column.TEXT)
          .text(
              i % 2 == 0
                  ? "proof=" + HexFormat.of().formatHex(token)
                  : "k=" + Base64.getEncoder().encodeToString(token));
    }
    assertThat(new Series().pack(columns.fields(), false).length).isLessThan(32_400);
  }

  /** A transaction that deletes one record of each name. */
  private static void empty(Columns columns, int... sortedTags) {
    refer(columns, sortedTags);
    columns.get(Column.NEW_OWNERS).u8(0);
    IntStream.of(sortedTags).forEach(_ -> columns.get(Column.COUNTS).u8(0x10));
  }

  private static void refer(Columns columns, int... sortedTags) {
    columns.get(Column.HELD_OWNERS).varint(sortedTags.length);
    int last = 0;
    for (int tag : sortedTags) {
      columns.get(Column.TAG_HIGH).u8((tag - last) >>> 16);
      columns.get(Column.TAG_MIDDLE).u8((tag - last) >>> 8);
      columns.get(Column.TAG_LOW).u8(tag - last);
      last = tag;
    }
  }

  /** Random scripts, which share their tags and words. */
  private static final class Draw {
    final SplittableRandom random;
    final int[] tags;
    final int most;

    Draw(long seed) {
      random = new SplittableRandom(seed);
      tags =
          IntStream.concat(IntStream.of(0, TAGS - 1), random.ints(random.nextInt(3000), 0, TAGS))
              .toArray();
      most = 1 << random.nextInt(1, 8);
    }

    @SuppressWarnings("EnumOrdinal") // any column will do
    Columns segment() {
      Columns columns = new Columns();
      for (int scripts = random.nextInt(40); scripts > 0; scripts--) {
        script(columns);
      }
      if (random.nextInt(4) == 0) {
        // No model expects this.
        columns.get(Column.values()[random.nextInt(Column.COUNT)]).raw(bytes(3));
      }
      return columns;
    }

    private void script(Columns columns) {
      int[] held = IntStream.generate(this::tag).limit(random.nextInt(most)).sorted().toArray();
      refer(columns, held);
      int header = random.nextInt(8);
      columns.get(Column.NEW_OWNERS).varint(header);
      if (header % 2 == 1) {
        columns.get(Column.TTL).varint(86_400);
        columns.get(Column.DATA).sized(bytes(40));
      }
      for (int name = 0; name < held.length + header / 2; name++) {
        int adds = small();
        if (name >= held.length) {
          columns.get(Column.COUNTS).varint(adds);
        } else if (adds > 4) {
          columns.get(Column.COUNTS).u8(0xff).varint(300).varint(adds);
        } else {
          columns.get(Column.COUNTS).u8(random.nextInt(3) << 4 | adds);
        }
        IntStream.range(0, adds).forEach(_ -> addition(columns));
      }
    }

    private void addition(Columns columns) {
      int kind = small();
      columns.get(Column.KIND).u8(kind);
      if ((kind & Guesses.OTHER_TYPE) != 0) {
        columns.get(Column.TYPE).varint(1L << small());
        columns.get(Column.TEXT).u8(70).raw(text(), 0, 70);
      }
      if ((kind & Guesses.OTHER_TTL) != 0) {
        columns.get(Column.TTL).varint(60L << small());
      }
      columns.get(Column.INDEX).u8(random.nextInt(most));
      int anchor = small();
      columns.get(Column.ANCHOR).u8(anchor);
      if (anchor == Guesses.HELD_NAME) {
        int tag = tag();
        columns.get(Column.ANCHOR_TAG).u8(tag >>> 16).u16(tag);
      }
      for (int labels = small(); labels > 0; labels--) {
        columns.get(Column.LABELS).sized(text(), 0, Math.min(63, 1 << small()));
      }
      columns.get(Column.LABELS).u8(0);
    }

    private byte[] text() {
      return switch (random.nextInt(4)) {
        case 0 -> bytes(70);
        case 1 -> ("id=" + HexFormat.of().formatHex(bytes(35))).getBytes(ISO_8859_1);
        case 2 -> Base64.getUrlEncoder().encode(bytes(60));
        default ->
            (Base64.getEncoder().encodeToString(bytes(40)) + "; and some more")
                .getBytes(ISO_8859_1);
      };
    }

    byte[] bytes(int count) {
      byte[] bytes = new byte[count];
      random.nextBytes(bytes);
      return bytes;
    }

    private int tag() {
      return tags[random.nextInt(tags.length)];
    }

    private int small() {
      return Long.numberOfTrailingZeros(random.nextLong());
    }
  }
}
