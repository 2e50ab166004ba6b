package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CloggedIndexTest {
  private static final Name APEX = Name.of("earth.");

  @Test
  void namesWithOneHashAreScatteredAlsoAfterALoad(@TempDir Path folder) {
    List<Name> names = CollidingNames.under(APEX, 20_000);
    assertThat(names.stream().map(Name::hash).distinct()).hasSize(1);
    ZoneTables tables = new ZoneTables();
    tables.installPartial(
        APEX, new ZoneInfo("earth", 1, 1), new Head(1, 1, new byte[0], new byte[0]));
    names.forEach(
        name -> tables.hold(APEX, name, new Verdict(Verdict.Kind.ABSENT, List.of(), List.of())));
    tables.save(folder.resolve("zones")).run();
    ZoneTables loaded = new ZoneTables();
    loaded.load(folder.resolve("zones"));
    for (ZoneTables each : List.of(tables, loaded)) {
      TableZone zone = (TableZone) each.snapshot().get(APEX);
      assertThat(names).allMatch(name -> zone.verdict(name) != null);
      assertThat(zone.table().layout().depth()).isZero();
      Node node = new Node();
      int[] slots =
          names.stream()
              .mapToInt(
                  name -> {
                    zone.table().seek(name.wire(), 0, name.length(), name.hash(), node);
                    return node.slot;
                  })
              .sorted()
              .toArray();
      for (int i = 1000; i < slots.length; i++) {
        assertThat(slots[i] - slots[i - 1000])
            .as("no search passes 1,000 slots")
            .isGreaterThan(1000);
      }
    }
  }
}
