package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs in the zones' tables. Each test asserts what is right. */
class KnownBugsTest {
  private static final Name APEX = Name.of("earth.");
  private static final int NAMES = 40_000;

  /** A shard is repacked in one step, so its size bounds that work. */
  @Test
  @KnownBug("K60")
  void namesWithOneHashAreSplitAmongShardsLikeAnyOthers() {
    int bound = 3 * ShardImage.SPLIT_BYTES;
    List<Name> ordinary =
        IntStream.range(0, NAMES).mapToObj(i -> Name.of("%023d.earth.".formatted(i))).toList();
    assertThat(largestShard(ordinary)).isLessThan(bound);
    assertThat(largestShard(CollidingNames.under(APEX, NAMES))).as("K60").isLessThan(bound);
  }

  private static int largestShard(List<Name> names) {
    ZoneTables tables = new ZoneTables();
    tables.installPartial(
        APEX, new ZoneInfo("earth", 1, 1), new Head(1, 1, new byte[0], new byte[0]));
    Verdict absent = new Verdict(Verdict.Kind.ABSENT, List.of(), List.of());
    names.forEach(name -> tables.hold(APEX, name, absent));
    TableZone zone = (TableZone) tables.snapshot().get(APEX);
    return zone.table().layout().shards().stream().mapToInt(Shard::capacity).max().orElseThrow();
  }
}
