package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.KnownBug;
import interisland.dns.Name;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  @KnownBug("J14")
  void aDraftThatAnotherHasReplacedIsNotLoaded(@TempDir Path folder) {
    ZoneTables saved = new ZoneTables();
    saved.installPartial(
        Name.of("earth."), new ZoneInfo("earth", 1, 1), new Head(1, 1, new byte[0], new byte[0]));
    Path file = folder.resolve("zones");
    saved.save(file, null).run();

    List<Runnable> loads = new ArrayList<>();
    ZoneTables tables = new ZoneTables(ZoneTables.LARGE_NAMES, loads::add);
    ZoneEditor.Draft dropped = tables.draft(file);
    ZoneEditor.Draft next = tables.draft(file);
    List.copyOf(loads).forEach(Runnable::run);

    next.finish();
    assertThat(catchThrowable(dropped::finish)).as("J14").isNotNull();
  }
}
