package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.Federation;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** What an island hid stays hidden wherever its suffix goes. Mars takes every zone whole. */
class HiddenMoveTest {
  private static final String SUFFIX = "lab.earth.";
  private static final String VAULT = "vault.lab.earth.";
  private static final String OPEN = "open.lab.earth.";

  private final Archipelago sea =
      new Archipelago("earth-luna", "earth-mars", "earth-io", "luna-mars", "luna-io", "io-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "*.earth.");

  @ParameterizedTest
  @ValueSource(strings = {"luna", "luna io", "luna io luna io", "luna earth io"})
  void aZoneStaysHiddenAlongAChainOfIslandsThatNeverAddIt(String chain) {
    List.of("luna", "io").forEach(sea::found);
    hide(earth, VAULT);
    earth.add(VAULT, 3);
    List<String> takers = List.of(chain.split(" ", -1));
    for (String taker : takers) {
      move(SUFFIX, taker);
      sea.islands.get(taker).restart();
    }
    requireOnlyTheOpenZoneLeaves(sea.islands.get(takers.getLast()));
  }

  @Test
  void aPartOfTheSuffixMovesOnAsTheRestComesBack() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    move(SUFFIX, "luna");
    hide(luna, VAULT);
    sea.offer(SUFFIX, "nobody");
    sea.offer(OPEN, "io");
    move(VAULT, "io");
    requireOnlyTheOpenZoneLeaves(io);
  }

  @Test
  void aSuffixThatNobodyIsToHaveStaysWithItsHolderUntilSomebodyIs() {
    Island luna = sea.found("luna");
    hide(earth, VAULT);
    move("earth.", "nobody");
    assertThat(atMars("earth.")).isEqualTo(Status.MISS);
    assertThat(mars.zones().claim(Name.of(VAULT)).island()).isEqualTo("earth");
    move("earth.", "luna");
    requireOnlyTheOpenZoneLeaves(luna);
  }

  /** Io hears both moves at once. */
  @Test
  void aZoneThatTheFirstIslandPublishedAndTheSecondHidIsHiddenAtTheThird() {
    Island luna = sea.found("luna");
    Island io = sea.found("io", "*.earth.");
    earth.add(VAULT, 3);
    sea.awaitEqual(VAULT, earth, io);
    sea.couriers.holdUp("io");
    move(SUFFIX, "luna");
    hide(luna, VAULT);
    move(SUFFIX, "io");
    sea.couriers.release("io");
    requireOnlyTheOpenZoneLeaves(io);
  }

  @Test
  void theIslandInBetweenSignsBeforeTheNextHasTheSuffix() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    move(SUFFIX, "luna");
    hide(luna, VAULT);
    sea.couriers.holdUp("luna");
    move(SUFFIX, "io");
    assertThatThrownBy(() -> io.directory.federation().requireOrigin(Name.of(VAULT), "io"))
        .hasMessageContaining("still held by luna");
    sea.couriers.release("luna");
    sea.run(5000);
    requireOnlyTheOpenZoneLeaves(io);
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth", "io"})
  void aZoneThatALaterIslandPublishedIsNotHiddenAgain(String last) {
    Island luna = sea.found("luna");
    sea.found("io");
    hide(earth, VAULT);
    move(SUFFIX, "luna");
    luna.order(new FeedCommand.Publish(Archipelago.patterns(VAULT)));
    move(SUFFIX, last);
    Island holder = sea.islands.get(last);
    holder.add(VAULT, 3);
    sea.awaitEqual(VAULT, holder, mars);
  }

  @ParameterizedTest
  @ValueSource(strings = {VAULT, "*.earth.", "*.lab.earth."})
  void noOtherIslandLearnsTheApexOfAHiddenZoneThatIsOnItsWay(String pattern) {
    Island luna = sea.found("luna");
    hide(earth, pattern);
    earth.add(VAULT, 3);
    sea.offer(SUFFIX, "luna");
    assertThat(sea.scheduler.runUntil(() -> mars.zone(VAULT) != null, 130_000)).isFalse();
    assertThat(luna.feeds.isAwaited(Name.of(VAULT))).isTrue();
    assertThat(atMars(VAULT)).isEqualTo(Status.REFUSED);
    luna.add(VAULT, 3);
    assertThat(sea.scheduler.runUntil(() -> mars.zone(VAULT) != null, 130_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {SUFFIX, "earth."})
  void anIslandThatIsFormedFromAnExportPublishesNothingUntilItHasReadTheDeed(String suffix) {
    hide(earth, VAULT);
    sea.couriers.holdUp("luna");
    move(suffix, "luna");
    sea.federation = earth.directory.federation();
    Island luna = sea.found("luna");
    luna.add(VAULT, 3);
    luna.add(OPEN, 3);
    sea.run(130_000);
    assertThat(List.of(atMars(VAULT), atMars(OPEN))).containsOnly(Status.MISS);

    sea.couriers.release("luna");
    requireOnlyTheOpenZoneLeaves(luna);
  }

  @Test
  void itsOwnFileDoesNotPassForAZoneThatTheDeedPromised() {
    earth.add(OPEN, 5);
    earth.add(SUFFIX, 3);
    sea.couriers.holdUp("luna");
    move(SUFFIX, "luna");
    sea.federation = earth.directory.federation();
    Island luna = sea.found("luna");
    luna.add(OPEN, 3);
    luna.replica.entry(() -> luna.install(Archipelago.zone(SUFFIX, 3, 1)));
    sea.couriers.release("luna");

    sea.awaitEqual(SUFFIX, luna, mars);
    assertThat(atMars(OPEN)).isEqualTo(Status.MISS);
    assertThat(luna.suffixes.outdatedZones()).containsExactly(Name.of(OPEN));
  }

  @Test
  void aSuffixThatIsTakenFromARemovedIslandIsClosed() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    move(SUFFIX, "luna");
    hide(luna, VAULT);
    earth.order(new DirectoryCommand.Remove("luna", false));
    move(SUFFIX, "io");
    requireClosedUntilPublished(io);
  }

  @Test
  void soIsOneThatComesToAnIslandThatWasEverRestored() {
    Island luna = sea.found("luna");
    luna.restore();
    move(SUFFIX, "luna");
    requireClosedUntilPublished(luna);
  }

  @Test
  void soIsOneWhosePatternsTheTakerHasNoRoomFor() {
    Island luna = sea.found("luna");
    hide(earth, VAULT);
    luna.order(
        new FeedCommand.Hide(
            IntStream.range(0, 1000).mapToObj(i -> ZonePattern.of("z" + i + ".luna.")).toList()));
    move(SUFFIX, "luna");
    luna.order(new FeedCommand.Publish(Archipelago.patterns("z0.luna.")));
    requireClosedUntilPublished(luna);
  }

  /** A statement that was made before there were deeds changes only the parties' entries. */
  @Test
  void soIsOneThatChangesHandsWithNoDeed() {
    Island luna = sea.found("luna");
    hide(earth, VAULT);
    sea.replan(sea.giving(SUFFIX, "luna"));
    requireClosedUntilPublished(luna);
  }

  @Test
  void aRestoredIslandSignsNothingUntilItHasResumed() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    move(SUFFIX, "luna");
    luna.restoreClosed();
    move(SUFFIX, "io");
    assertThat(io.directory.federation().holder(Name.of(VAULT))).isEqualTo("luna");

    hide(luna, VAULT);
    luna.order(Resume.ALL);
    sea.run(5000);
    requireOnlyTheOpenZoneLeaves(io);
  }

  @Test
  void aLocalOrderMovesNothing() {
    Island luna = sea.found("luna");
    var order =
        new DirectoryCommand.Introduce(
            new Federation(
                Archipelago.giving(earth.directory.federation(), SUFFIX, "luna"), List.of()),
            false,
            true);
    for (Island island : List.of(earth, luna, mars)) {
      island.order(order);
      sea.run(5000);
      assertThat(island.directory.federation().holder(Name.of(VAULT))).isEqualTo("earth");
    }
  }

  private void move(String suffix, String taker) {
    sea.offer(suffix, taker);
    sea.run(70_000);
  }

  private static void hide(Island island, String pattern) {
    island.order(new FeedCommand.Hide(Archipelago.patterns(pattern)));
  }

  private void requireClosedUntilPublished(Island holder) {
    holder.add(VAULT, 3);
    holder.add(OPEN, 3);
    sea.run(130_000);
    assertThat(List.of(atMars(VAULT), atMars(OPEN))).containsOnly(Status.MISS);
    assertThat(holder.alarms()).anyMatch(alarm -> alarm.startsWith("suffix-closed"));
    hide(holder, VAULT);
    holder.order(new FeedCommand.Open(List.of(Name.of(SUFFIX))));
    requireOnlyTheOpenZoneLeaves(holder);
  }

  private void requireOnlyTheOpenZoneLeaves(Island holder) {
    holder.add(VAULT, 3);
    holder.add(OPEN, 3);
    assertThat(sea.scheduler.runUntil(() -> mars.zone(VAULT) != null, 130_000)).isFalse();
    assertThat(holder.feeds.isHidden(Name.of(VAULT))).isTrue();
    sea.awaitEqual(OPEN, holder, mars);
  }

  private Status atMars(String apex) {
    return Lookup.answer(mars.zones(), Name.of("host1." + apex), Type.A, sea.now()).status();
  }
}
