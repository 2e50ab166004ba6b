package interisland.node.recovery;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.log.ReplicatedMachine;
import interisland.tools.lab.Release;
import interisland.zone.ZoneFileKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Version 0.6 saved a large zone as a base and a delta. This one opens those, and saves ranges. */
class LargeZoneOf06IT {
  private static final String EARTH = "earth-1";

  @Test
  void itOpensWhole() throws Exception {
    try (Drill drill = SelfSwitchIT.released(Release.FORMAT_6, "large-zone", 1)) {
      Path zone =
          Files.writeString(
              drill.file("farm.zone"),
              IntStream.range(0, 120_000)
                  .mapToObj(i -> "h" + i + " A 10.0.0.1\n")
                  .collect(
                      Collectors.joining(
                          "",
                          "$ORIGIN farm.earth.\n$TTL 60\n@ SOA ns.earth. ops.earth. 1 600 60 3600 60\n@ NS ns.earth.\n",
                          "")));
      order(drill, "zone", "add", zone);
      order(drill, "backup", drill.file("base.backup"));
      order(drill, "update", "--zone=farm.earth.", "--add", "late.farm.earth. 60 IN A 10.0.0.2");
      order(drill, "backup", drill.file("delta.backup"));
      assertThat(zoneFiles(drill)).containsExactly(ZoneFileKind.WHOLE, ZoneFileKind.WHOLE);

      drill.kill(EARTH);
      drill.start(EARTH);
      eventually(() -> assertThat(drill.format(EARTH)).isEqualTo(ReplicatedMachine.NEWEST_FORMAT));
      assertThat(records(drill)).isEqualTo(120_001);
      order(drill, "backup", drill.file("ranges.backup"));
      order(drill, "update", "--zone=farm.earth.", "--add", "later.farm.earth. 60 IN A 10.0.0.3");
      order(drill, "backup", drill.file("changes.backup"));
      assertThat(zoneFiles(drill)).containsOnly(ZoneFileKind.RANGE, ZoneFileKind.CHANGES);

      drill.kill(EARTH);
      drill.start(EARTH);
      assertThat(records(drill)).isEqualTo(120_002);
    }
  }

  private static void order(Drill drill, Object... words) {
    List<Object> all = new ArrayList<>(List.of(words));
    all.add("--island=earth");
    drill.lab().command(all.toArray()).ok();
  }

  private static long records(Drill drill) {
    drill.await(EARTH, "late.farm.earth.", "ok");
    return drill
        .lab()
        .command("zone", "export", "farm.earth.", "--island=earth")
        .ok()
        .lines()
        .filter(line -> line.contains("10.0.0."))
        .count();
  }

  private static List<ZoneFileKind> zoneFiles(Drill drill) {
    return Folders.list(Folders.list(drill.data(EARTH).resolve("checkpoints")).getLast()).stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.startsWith("zone-"))
        .map(ZoneFileKind::of)
        .toList();
  }
}
