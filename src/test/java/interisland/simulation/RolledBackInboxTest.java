package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.store.MemoryDisk;
import interisland.dns.Name;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.simulation.Blueprint.Hours;
import interisland.ticket.TicketReader;
import interisland.zone.file.ZoneFiles;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Mars's disk goes back, and new answers pass its reader's place before the reader calls again. */
class RolledBackInboxTest {
  private final World world =
      new World(
              new Blueprint()
                  .speed(60)
                  .island(island("earth"))
                  .island(island("mars"))
                  .island(island("vesta"))
                  .link("earth", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE)
                  .link("vesta", "mars", Hours.ALWAYS, 64_000, 1000, Noise.NONE),
              1)
          .start();
  private final Machine mars = world.site("mars").machines().getFirst();
  private MemoryDisk copy = new MemoryDisk();

  @BeforeEach
  void readPastACopy() {
    ask("kept.earth.");
    copy = mars.disk.snapshot();
    ask("lost.earth.", "lost.vesta.");
    assertThat(read(0, OptionalLong.empty()).slips()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReaderIsSentToTheStart(boolean sendsEpoch) {
    goBack();
    ask("a.earth.", "b.earth.", "c.earth.");

    OptionalLong epoch = sendsEpoch ? OptionalLong.of(0) : OptionalLong.empty();
    assertThatThrownBy(() -> read(3, epoch)).hasMessageContaining("after=0");
    assertThat(names(read(0, epoch)))
        .containsExactlyInAnyOrder("kept.earth.", "a.earth.", "b.earth.", "c.earth.");
  }

  @Test
  void aSecondIslandThatShowsTheSameRollbackDoesNotSendItBackAgain() {
    world.space.cutOff("vesta", true);
    goBack();
    ask("a.earth.");
    long epoch = read(0, OptionalLong.empty()).epoch();

    world.space.cutOff("vesta", false);
    ask("b.vesta.");

    assertThat(mars.alarms().active().toString()).contains("rolled-back", "earth", "vesta");
    assertThat(names(read(2, OptionalLong.of(epoch)))).containsExactly("b.vesta.");
  }

  @Test
  void aSecondRollbackDoes() {
    goBack();
    ask("a.earth.");
    copy = mars.disk.snapshot();
    ask("b.earth.");
    long epoch = read(0, OptionalLong.empty()).epoch();

    goBack();
    ask("c.earth.", "d.earth.");

    assertThatThrownBy(() -> read(3, OptionalLong.of(epoch))).hasMessageContaining("after=0");
  }

  @Test
  void soDoesASecondReturnToOneCopy() {
    goBack();
    ask("a.earth.", "b.earth.");
    long epoch = read(0, OptionalLong.empty()).epoch();

    goBack();
    ask("c.earth.", "d.earth.", "e.earth.");

    assertThatThrownBy(() -> read(3, OptionalLong.of(epoch))).hasMessageContaining("after=0");
    assertThat(mars.alarms().active().toString()).doesNotContain("old-epoch");
  }

  @Test
  void aReaderWithAnEpochIsSentBackThoughNoIslandShowsTheRollback() {
    long epoch = read(0, OptionalLong.empty()).epoch();
    world.space.cutOff("earth", true);
    world.space.cutOff("vesta", true);
    goBack();
    ask("a.mars.", "b.mars.", "c.mars.");

    assertThat(mars.alarms().active().toString()).doesNotContain("rolled-back");
    assertThatThrownBy(() -> read(3, OptionalLong.of(epoch))).hasMessageContaining("after=1");
    assertThat(names(read(1, OptionalLong.of(epoch))))
        .containsExactly("a.mars.", "b.mars.", "c.mars.");
  }

  private void goBack() {
    mars.kill();
    mars.disk = copy.snapshot();
    mars.start();
    world.run(5000);
  }

  private void ask(String... names) {
    for (String name : names) {
      world.await(mars.gateway().desk().issue(SideZones.HOST, Name.of(name), Type.A, false));
    }
    world.run(60_000);
    assertThat(mars.gateway().island().tickets().open()).isZero();
  }

  private TicketReader.InboxPage read(long after, OptionalLong epoch) {
    var place = new TicketReader.Place(after, epoch);
    return world.await(mars.gateway().counter().inbox(SideZones.HOST, place, 0, () -> true));
  }

  private static List<String> names(TicketReader.InboxPage page) {
    return page.slips().stream().map(slip -> slip.question().name().toString()).toList();
  }

  private static Blueprint.Island island(String name) {
    String text =
        "$ORIGIN %s.\n$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\n".formatted(name);
    var zone = new OwnZone(ZoneFiles.parse(text, name), World.DAY);
    return new Blueprint.Island(
        name, 1, List.of(Name.of(name + ".")), List.of(zone), List.of(), true);
  }
}
