package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard passes through the heap when it is repacked or loaded, so large names must be parted. */
class LargeNamesTest {
  private static final Name APEX = Name.of("earth.");
  private static final int RECORDS = 50;
  private static final int RECORD_BYTES = 60_000;

  @TempDir private Path files;

  @Test
  void aFewLargeNamesDoNotPileUpInOneShard() {
    List<Name> names = IntStream.range(0, 14).mapToObj(i -> Name.of(i + ".earth.")).toList();
    ZoneTables tables = holding(names);
    assertThat(shards(tables))
        .allSatisfy(shard -> assertThat(shard.capacity()).isLessThan(4 * ShardImage.HEAVY_BYTES));

    tables.save(files.resolve("zones")).run();
    ZoneTables loaded = new ZoneTables();
    loaded.load(files.resolve("zones"));
    for (Name name : names) {
      assertThat(loaded.snapshot().get(APEX).verdict(name).records().equals(records(name)))
          .isTrue();
    }
  }

  @Test
  void largeNamesThatNoSplitWouldPartDoNotDeepenTheLayout() {
    assertThat(shards(holding(CollidingNames.under(APEX, 5)))).hasSize(1);
  }

  private static ZoneTables holding(List<Name> names) {
    ZoneTables tables = new ZoneTables();
    tables.installPartial(
        APEX, new ZoneInfo("earth", 1, 1), new Head(1, 1, new byte[0], new byte[0]));
    for (Name name : names) {
      tables.hold(APEX, name, new Verdict(Verdict.Kind.EXISTS, records(name), List.of()));
    }
    return tables;
  }

  private static List<Rr> records(Name owner) {
    return IntStream.range(0, RECORDS)
        .mapToObj(i -> new Rr(owner, 999, 60, ByteBuffer.allocate(RECORD_BYTES).putInt(i).array()))
        .toList();
  }

  private static List<Shard> shards(ZoneTables tables) {
    return ((TableZone) tables.snapshot().get(APEX)).table().layout().shards();
  }
}
