package interisland.zone.delta;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.codec.MalformedException;
import interisland.dns.Name;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PackedColumnsTest {
  private static final int TAGS = 1 << Name.TAG_BITS;

  @Property(tries = 300, seed = "1")
  void columnsComeBackAsTheyWere(@ForAll long seed) {
    Columns columns = drawn(new SplittableRandom(seed));
    byte[] packed = columns.packTightly();
    assertThat(PackedColumns.unpack(packed)).isDeepEqualTo(columns.fields());
    assertThat(packed.length).isLessThanOrEqualTo(columns.pack().length);
  }

  @Property(tries = 300, seed = "1")
  void damagedBytesAreColumnsOrMalformed(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] packed = drawn(random).packTightly();
    packed[random.nextInt(packed.length)] = (byte) random.nextInt();
    try {
      assertThat(PackedColumns.unpack(packed).length).isEqualTo(Column.COUNT);
    } catch (MalformedException e) {
      assertThat(e).message().isNotBlank();
    }
  }

  @Test
  void aBusyNameCostsLittleMoreThanItsChoiceAmongTheBusy() {
    SplittableRandom random = new SplittableRandom(1);
    int[] busy = random.ints(16, 0, TAGS).toArray();
    Columns columns = new Columns();
    for (int i = 0; i < 8000; i++) {
      refer(columns, busy[random.nextInt(busy.length)]);
    }
    assertThat(columns.packTightly().length).as("4 bits each, and a fifth").isLessThan(4800);
  }

  private static Columns drawn(SplittableRandom random) {
    Columns columns = new Columns();
    int[] tags =
        IntStream.concat(IntStream.of(0, TAGS - 1), random.ints(random.nextInt(3000), 0, TAGS))
            .toArray();
    int most = 1 << random.nextInt(1, 9);
    for (int scripts = random.nextInt(300); scripts > 0; scripts--) {
      refer(
          columns,
          random.ints(random.nextInt(most), 0, tags.length).map(at -> tags[at]).sorted().toArray());
      int anchor = tags[random.nextInt(tags.length)];
      columns.get(Column.ANCHOR_TAG).u8(anchor >>> 16).u16(anchor);
      columns.get(Column.KIND).u8(255 - Long.numberOfTrailingZeros(random.nextLong()));
      columns.get(Column.INDEX).u8(random.nextInt(most));
    }
    return columns;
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
}
