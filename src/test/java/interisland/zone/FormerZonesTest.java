package interisland.zone;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class FormerZonesTest {
  private static final Name APEX = Name.of("com.");
  private static final Rr SOA = new Rr(APEX, Type.SOA, 60, new byte[22]);
  private static final Head HEAD = new Head(1, 2, new byte[0], new byte[0]);
  private static final Verdict ABSENT = new Verdict(Verdict.Kind.ABSENT, List.of(), List.of());
  private static final int LARGE = 100;

  private final ZoneTables tables = new ZoneTables(LARGE, Runnable::run);

  @ParameterizedTest
  @ValueSource(ints = {5, 5 * LARGE})
  void oneIsSavedAndRedoneBesideItsSuccessor(int names, @TempDir Path folder) throws IOException {
    ZoneTables follower = new ZoneTables();
    hold(names);
    follower.redo(tables.takeChanges());
    Path first = Files.createDirectory(folder.resolve("first"));
    tables.save(first.resolve("zones")).run();

    tables.makeFormer(APEX);
    follower.redo(tables.takeChanges());
    tables.dropFormer(APEX, name(0));
    follower.redo(tables.takeChanges());
    tables.save(folder.resolve("zones"), first).run();
    ZoneTables loaded = new ZoneTables();
    loaded.load(folder.resolve("zones"));

    for (ZoneTables each : List.of(tables, follower, loaded)) {
      assertThat(each.snapshot().all()).singleElement().matches(zone -> zone.size() == 0);
      assertThat(each.snapshot().former(APEX).names()).hasSize(names - 1).doesNotContain(name(0));
      assertThat(each.digest(0).getAsLong()).isEqualTo(tables.digest(0).getAsLong());
    }
    tables.removeFormer(APEX);
    follower.redo(tables.takeChanges());
    assertThat(follower.snapshot().formers()).isEmpty();
    assertThat(follower.snapshot().get(APEX)).isNotNull();
  }

  @Test
  void itAgesThoughRepliesGoOnAndGoesOnceItsApexShowsAnother() {
    hold(1);
    tables.setConfirmedAt(ZoneInfo.replySource("earth"), 100);
    tables.makeFormer(APEX);
    tables.setConfirmedAt(ZoneInfo.replySource("earth"), 900);
    assertThat(tables.snapshot().ageMs(tables.snapshot().former(APEX), 1000)).isEqualTo(900);

    tables.advance(APEX, SOA, HEAD);
    assertThat(tables.snapshot().formers()).as("beside the same version").hasSize(1);

    tables.withhold(APEX, Behind.FEED, true);
    tables.advance(APEX, SOA, new Head(1, 3, new byte[0], new byte[0]));
    assertThat(tables.snapshot().formers()).hasSize(1);
    tables.withhold(APEX, Behind.FEED, false);
    assertThat(tables.snapshot().formers()).isEmpty();
  }

  private void hold(int names) {
    tables.installPartial(APEX, new ZoneInfo("earth", 1000, ZoneInfo.WITH_REPLIES), HEAD);
    tables.advance(APEX, SOA, HEAD);
    for (int i = 0; i < names; i++) {
      tables.hold(APEX, name(i), ABSENT);
    }
  }

  private static Name name(int number) {
    return Name.of(number + ".com.");
  }
}
