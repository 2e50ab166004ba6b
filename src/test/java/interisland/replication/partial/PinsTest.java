package interisland.replication.partial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.replication.partial.ask.Holdings;
import interisland.replication.partial.ask.Wishes;
import interisland.replication.partial.wire.PartialCommand;
import interisland.replication.partial.wire.Turn;
import interisland.ticket.Island;
import interisland.ticket.MissedNames;
import interisland.zone.lookup.Answer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Mars prepares for a conjunction: it pins an alias of a mail domain, and has fetched one more. */
class PinsTest {
  private static final List<String> NEEDED = List.of("sos", "med", "mx", "_dmarc.med");

  private final Island.World world = new Island.World();
  private final Island earth = new Island(world, "earth");
  private final Island mars = new Island(world, "mars");

  @BeforeEach
  void preload() {
    earth.create("earth.", "sos.earth. 60 IN CNAME med.earth.", "med.earth. 60 IN MX 1 mx.earth.");
    mars.ask("other.earth");
    pin("sos.earth");
    world.settle();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50, 400})
  void itStaysWithAllThatItNeedsAndIsNotFetchedAgain(int stepDays, @TempDir Path folder) {
    mars.replica.restart(folder);
    for (int day = 0; day < 100; day += stepDays) {
      world.skippedMs += stepDays * Holdings.DAY_MS;
      assertThat(world.scheduler.runUntil(() -> !NEEDED.stream().allMatch(this::holds), 2000))
          .isFalse();
    }
    pass(2);
    assertThat(holds("other")).isFalse();
    assertThat(NEEDED).allMatch(this::holds);
    assertThat(mars.partials.requestsSent()).isEqualTo(2);
    assertThat(states()).containsExactly("sos.earth. held");
  }

  @Test
  void whatItNoLongerNeedsGoesAndWhatItComesToNeedStays() {
    earth.edit("earth.", "-med.earth. 60 IN MX 1 mx.earth.", "+med.earth. 60 IN MX 1 new.earth.");
    pass(50);
    assertThat(holds("mx")).isFalse();
    assertThat(holds("new")).isTrue();
  }

  @Test
  void aRelatedNameThatIsDroppedComesAgain() {
    drop("mx");
    world.scheduler.runFor(10_000);
    assertThat(mars.partials.requestsSent()).isEqualTo(3);
    assertThat(holds("mx")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDropEndsThePin(boolean byName) {
    if (byName) {
      drop("sos");
    } else {
      mars.replica.entry(
          () -> mars.partials.apply(new PartialCommand.DropWishes(Name.of("earth"))));
    }
    assertThat(mars.partials.pinnedNames()).isZero();
    pass(50);
    assertThat(mars.partials.names()).isZero();
  }

  @Test
  void aDropOfManyPinsLeavesTheirNeighbours() {
    for (int i = 0; i < 2500; i++) {
      pin("h" + i + ".b.luna");
    }
    List.of("b.luna", "h.a.luna", "h.c.luna").forEach(this::pin);
    List<Object> more = new ArrayList<>();
    for (int step = 0; step < 3; step++) {
      var drop = new PartialCommand.DropWishes(Name.of("b.luna"));
      mars.replica.entry(() -> more.add(mars.partials.apply(drop)));
    }
    assertThat(more).containsExactly(true, true, false);
    assertThat(mars.partials.pinnedNames()).isEqualTo(3);
    assertThat(states().stream().map(row -> row.split(" ", -1)[0]))
        .containsExactlyInAnyOrder("sos.earth.", "h.a.luna.", "h.c.luna.");
    Wishes wishes = new Wishes(mars.replica.state.store());
    assertThat(wishes.within(Name.of("luna"), 10).stream().map(wish -> wish.name().toString()))
        .containsExactly("h.a.luna.", "h.c.luna.");
  }

  @Test
  void oneThatIsRefusedRaisesTheAlarmAndIsAskedForDaily() {
    Island luna = new Island(world, "luna");
    pin("sos.luna");
    assertThat(states()).contains("sos.luna. awaited");
    world.scheduler.runFor(10_000);
    assertThat(states()).contains("sos.luna. missing");
    assertThat(alarms()).containsExactly("pinned-missing");

    luna.create("luna.");
    pass(2);
    world.scheduler.runFor(70_000);
    assertThat(states()).contains("sos.luna. held");
    assertThat(alarms()).isEmpty();
  }

  @Test
  void unusedNamesStayForAsLongAsTheConfigSays() {
    mars.partials.keepUnused(100);
    pass(99);
    assertThat(holds("other")).isTrue();
    pass(3);
    assertThat(holds("other")).isFalse();
  }

  @Test
  void aNameThatIsKeptForLongGetsTheTargetOfItsNewAlias() {
    new Island(world, "luna").create("luna.", "depot.luna. 60 IN A 10.0.0.2");
    mars.partials.keepUnused(100);
    pass(60);
    earth.edit("earth.", "+other.earth. 60 IN CNAME depot.luna.");
    world.scheduler.runFor(10_000);
    assertThat(mars.records("other.earth")).hasSize(2);
  }

  @Test
  void anApexIsNotAbsentThoughTheZoneAboveDeniesIt() {
    earth.create("clinic.earth.", "clinic.earth. 60 IN A 10.0.0.7");
    pin("clinic.earth");
    world.settle();
    assertThat(new HeldNames(mars.replica.state, Name.ROOT, true).read(null).names())
        .extracting(held -> held.name().name().toString())
        .contains("other.earth.")
        .doesNotContain("clinic.earth.");
  }

  @Test
  void onlyLookupsCountAsWeeksOfUse() {
    for (int day = 0; day < 25; day++) {
      mars.partials.usage().accept(Name.of("other.earth").hash());
      pass(1);
    }
    assertThat(new HeldNames(mars.replica.state, Name.ROOT, false).read(null).names())
        .allMatch(
            held -> held.weeks() == (held.name().name().equals(Name.of("other.earth")) ? 3 : 0));
  }

  @Test
  void aLongListIsKeptAndListedInPages() {
    IntStream.range(0, 1200).forEach(number -> pin("n" + number + ".earth"));
    world.scheduler.runFor(10_000);
    pass(50);
    assertThat(states())
        .hasSize(1201)
        .doesNotHaveDuplicates()
        .allMatch(row -> row.endsWith("held"));
  }

  @Test
  void missedNamesAreListedInPagesFromATimeOn() {
    pass(10);
    IntStream.range(0, 1100).forEach(number -> mars.ask("a" + number + ".earth"));
    world.scheduler.runFor(10_000);
    world.link(false);
    IntStream.range(0, 1100).forEach(number -> mars.ask("p" + number + ".earth"));

    assertThat(missed(0)).hasSize(2201).doesNotHaveDuplicates();
    assertThat(missed(mars.replica.state.clock().elapsed() - Holdings.DAY_MS))
        .hasSize(2200)
        .allMatch(row -> row.pending() == row.name().toString().startsWith("p"));
    assertThatThrownBy(() -> MissedNames.read(mars.tickets, Name.ROOT, 0, "p-1"))
        .hasMessageContaining("'from'");
  }

  private List<MissedNames.Missed> missed(long since) {
    MissedNames page = MissedNames.read(mars.tickets, Name.ROOT, since, null);
    List<MissedNames.Missed> all = new ArrayList<>(page.names());
    while (page.next() != null) {
      page = MissedNames.read(mars.tickets, Name.ROOT, since, page.next());
      all.addAll(page.names());
    }
    return all;
  }

  private void pin(String text) {
    Name name = Name.of(text);
    mars.replica.entry(
        () -> {
          mars.partials.keep(mars.partials.lookUp(name, Type.A));
          var _ = mars.partials.want(name, Type.A, false, Turn.ORDERED);
          mars.partials.keepForGood(name);
        });
  }

  private void drop(String label) {
    var held = new PartialCommand.HeldName(Name.of("earth"), Name.of(label + ".earth"));
    mars.replica.entry(() -> mars.partials.apply(new PartialCommand.Drop(List.of(held))));
  }

  private List<String> states() {
    List<String> rows = new ArrayList<>();
    for (Name from = Name.ROOT; from != null; ) {
      PinnedNames page = PinnedNames.read(mars.partials, Name.ROOT, from);
      page.names().forEach(pin -> rows.add(pin.name() + " " + pin.state()));
      from = page.next();
    }
    return rows;
  }

  private Stream<String> alarms() {
    return mars.replica.state.alarms().active().stream().map(Alarms.Alarm::kind);
  }

  private boolean holds(String label) {
    return mars.lookUp(label + ".earth").status() != Answer.Status.MISS;
  }

  private void pass(int days) {
    for (int day = 0; day < days; day++) {
      world.skippedMs += Holdings.DAY_MS;
      world.settle();
    }
  }
}
