package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.wire.Control;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone's new origin has not got its suffix straight from the island that hid it. */
class EarlierIslandsTest {
  private static final String SUFFIX = "lab.earth.";
  private static final String VAULT = "vault.lab.earth.";
  private static final String OPEN = "open.lab.earth.";

  private final Archipelago sea =
      new Archipelago("earth-luna", "earth-mars", "earth-io", "luna-mars", "luna-io", "io-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars", "*.earth.");
  private final List<StreamMessage> late = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuffixMovesTwiceBeforeItsFirstIslandIsHeard(boolean addedOnTheWay) {
    Island luna = sea.found("luna");
    Island io = sea.found("io", "*.earth.");
    hideAndCutOffEarth();
    move(SUFFIX, "luna");
    if (addedOnTheWay) {
      luna.add(VAULT, 3);
      sea.run(70_000);
    }
    move(SUFFIX, "io");
    luna.restart();
    requireVetted(io);
  }

  @Test
  void itComesBackToTheSecond() {
    Island luna = sea.found("luna");
    sea.found("io");
    hideAndCutOffEarth();
    List.of("luna", "io", "luna", "io", "luna").forEach(heir -> move(SUFFIX, heir));
    requireVetted(luna);
  }

  @Test
  void aPartOfItMovesOn() {
    sea.found("luna");
    Island io = sea.found("io");
    hideAndCutOffEarth();
    move(SUFFIX, "luna");
    move(VAULT, "io");
    move(OPEN, "io");
    requireVetted(io);
  }

  @Test
  void itIsNarrowedBeforeItsFirstIslandIsHeard() {
    Island luna = sea.found("luna");
    sea.found("io");
    hideAndCutOffEarth();
    // Earth never hears that the wide suffix was Luna's.
    luna.order(new DirectoryCommand.Replace(sea.giving(SUFFIX, "luna")));
    sea.run(70_000);
    sea.federation = sea.giving(VAULT, "luna");
    move(OPEN, "luna");
    requireVetted(luna);
  }

  @ParameterizedTest
  @ValueSource(strings = {"earth.", SUFFIX})
  void itIsNobodysInBetween(String given) {
    Island luna = sea.found("luna");
    sea.found("io");
    hideAndCutOffEarth();
    move("earth.", "nobody");
    move("other.luna.", "io");
    luna.restart();
    move(given, "luna");
    requireVetted(luna);
  }

  @Test
  void islandsThatNameEachOtherAreAskedOnlyOnce() {
    sea.found("luna");
    Island io = sea.found("io");
    hideAndCutOffEarth();
    sea.network.lost = sent -> late.add(sent);
    List.of("luna", "earth", "luna", "io").forEach(heir -> move(SUFFIX, heir));
    hearEarth();
    io.add(OPEN, 3);
    sea.awaitEqual(OPEN, io, mars);
    assertThat(io.feeds.isHidden(Name.of(VAULT))).isTrue();
    int before = sea.network.sent.size();
    sea.run(600_000);
    assertThat(sea.network.sent.stream().skip(before))
        .filteredOn(sent -> sent.channel() == Transport.Channel.CONTROL)
        .noneMatch(sent -> Control.decode(sent.bytes()).body() instanceof Control.Gained);
  }

  @Test
  void aZoneThatTheFirstListedDoesNotWaitForIt() {
    Island io = sea.found("io", "*.earth.");
    earth.add(OPEN, 3);
    hideAndCutOffEarth();
    move(SUFFIX, "io");
    io.add(OPEN, 5);
    sea.run(70_000);
    assertThat(io.alarms()).noneMatch(alarm -> alarm.startsWith("hiding-unheard"));
  }

  @Test
  void anIslandJoinsWithTheSuffix() {
    hideAndCutOffEarth();
    requireVetted(join());
  }

  @Test
  void oneThatIsFormedWithTheFederationWaitsForNobody() {
    hideAndCutOffEarth();
    move(SUFFIX, "luna");
    Island luna = sea.found("luna");
    luna.add(OPEN, 3);
    sea.awaitEqual(OPEN, luna, mars);
  }

  @Test
  void anIslandJoinsWithASuffixThatTheOneAboveHadGivenToAnother() {
    Island io = sea.found("io");
    move(SUFFIX, "io");
    io.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    Island luna = join();
    requireHidden(luna);
    sea.awaitEqual(OPEN, luna, mars);
  }

  @Test
  @KnownBug("hidden-moved-to-a-new-island")
  void anIslandJoinsWithTheSuffixOfOneThatHasNoneAboveIt() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    join("earth.").add(VAULT, 3);
    sea.run(260_000);
    assertThat(atMars(VAULT)).as("hidden-moved-to-a-new-island").isNotEqualTo(Status.OK);
  }

  @Test
  @KnownBug("formed-with-a-vacant-suffix")
  void anIslandJoinsWithASuffixThatWasNobodys() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    earth.add(VAULT, 3);
    sea.run(70_000);
    move("earth.", "nobody");
    join().add(VAULT, 3);
    sea.run(260_000);
    assertThat(atMars(VAULT)).as("formed-with-a-vacant-suffix").isNotEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {SUFFIX, VAULT, "earth."})
  void theLastIslandNeverHearsOfTheSecond(String first) {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    hideAtLuna(first, earth, luna, mars);
    earth.restart();
    if (first.equals(VAULT)) {
      sea.federation = sea.giving(VAULT, "nobody");
    }
    move(SUFFIX, "io");
    requireHidden(io);
    sea.awaitEqual(OPEN, io, mars);
    assertThat(io.alarms()).noneMatch(alarm -> alarm.startsWith("hiding-unheard"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"io", "mars"})
  void theSecondNeverHearsThatItHadTheSuffix(String second) {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    give(SUFFIX, second, earth, luna);
    hideAtLuna(SUFFIX, earth, luna);
    earth.restart();
    move(SUFFIX, "io");
    requireHidden(io);
    sea.awaitEqual(OPEN, io, mars);
  }

  @Test
  void onlyTheSecondMissesTheFirstMove() {
    sea.found("luna");
    Island io = sea.found("io");
    earth.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    give(SUFFIX, "luna", earth, mars, io);
    move(SUFFIX, "io");
    requireHidden(io);
    sea.awaitEqual(OPEN, io, mars);
  }

  @Test
  void whatTheFirstSaidAtAnEarlierMoveComesLate() {
    Island luna = sea.found("luna");
    Island io = sea.found("io", "*.earth.");
    sea.run(70_000);
    sea.network.lost = sent -> sent.from().equals("earth") && late.add(sent);
    give(SUFFIX, "io", earth, luna, mars);
    hideAtLuna(SUFFIX, earth, luna, mars);
    move(SUFFIX, "io");
    requireVetted(io);
  }

  @Test
  void theAnswerToAnEarlierQuestionComesLate() {
    Island io = sea.found("io", "*.earth.");
    move("warm.earth.", "io");
    sea.network.lost = sent -> sent.from().equals("earth") && late.add(sent);
    move(SUFFIX, "io");
    List<StreamMessage> stale = List.copyOf(late);
    late.clear();
    move(SUFFIX, "nobody");
    earth.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    move(SUFFIX, "io");
    io.restart();
    stale.stream().filter(sent -> sent.to().equals("io")).forEach(io.transport::receive);
    sea.run(70_000);
    requireVetted(io);
  }

  @Test
  void aPartMovesOnAsTheRestComesBack() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    hideAtLuna(SUFFIX, earth, luna, mars);
    sea.federation = sea.giving(SUFFIX, "nobody");
    sea.federation = sea.giving(OPEN, "io");
    move(VAULT, "io");
    requireHidden(io);
    sea.awaitEqual(OPEN, io, mars);
  }

  @Test
  @KnownBug("two-moves-heard-as-one")
  void norDoesTheFirst() {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    hideAtLuna(SUFFIX, luna, mars);
    move(SUFFIX, "io");
    io.add(VAULT, 3);
    sea.run(260_000);
    assertThat(atMars(VAULT)).as("two-moves-heard-as-one").isNotEqualTo(Status.OK);
  }

  @Test
  @KnownBug("two-moves-heard-as-one")
  void itComesBackFromAnIslandThatHeardOfNoMove() {
    Island luna = sea.found("luna");
    sea.found("io");
    hideAtLuna(SUFFIX, earth, luna, mars);
    give(SUFFIX, "io", earth, luna, mars);
    move(SUFFIX, "nobody");
    earth.add(VAULT, 3);
    sea.run(260_000);
    assertThat(atMars(VAULT)).as("two-moves-heard-as-one").isNotEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(strings = {SUFFIX, VAULT, "earth."})
  void anIslandThatGaveTheSuffixBackIsNotAskedAgain(String last) {
    Island luna = sea.found("luna");
    Island io = sea.found("io");
    hideAtLuna(SUFFIX, earth, luna, mars, io);
    move(SUFFIX, "nobody");
    earth.order(new FeedCommand.Publish(Archipelago.patterns(VAULT)));
    move(last, "io");
    io.add(VAULT, 3);
    sea.awaitEqual(VAULT, io, mars);
    assertThat(io.feeds.isHidden(Name.of(VAULT))).isFalse();
  }

  @Test
  @KnownBug("hidden-moved-unheard")
  void noOtherIslandLearnsTheApexOfAZoneThatIsHeldBack() {
    Island luna = sea.found("luna");
    hideAndCutOffEarth();
    move(SUFFIX, "luna");
    luna.add(SUFFIX, 3);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(SUFFIX)));
    luna.add(VAULT, 3);
    sea.run(70_000);
    assertThat(mars.zone(VAULT)).as("hidden-moved-unheard").isNull();
  }

  private Island join() {
    return join(SUFFIX);
  }

  /** Luna is formed from an export, which has the version of the order that added it. */
  private Island join(String suffix) {
    move(suffix, "luna");
    Map<String, Long> versions = Map.of("party luna", sea.now());
    sea.federation = new Federation(sea.federation.parties(), sea.federation.contacts(), versions);
    return sea.found("luna");
  }

  private void give(String suffix, String heir, Island... informed) {
    sea.federation = sea.giving(suffix, heir);
    List.of(informed).forEach(island -> island.order(new DirectoryCommand.Replace(sea.federation)));
    sea.run(70_000);
  }

  private void hideAtLuna(String suffix, Island... informed) {
    give(suffix, "luna", informed);
    sea.islands.get("luna").order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
  }

  private void requireHidden(Island heir) {
    heir.add(VAULT, 3);
    heir.add(OPEN, 3);
    assertThat(sea.scheduler.runUntil(() -> atMars(VAULT) == Status.OK, 260_000)).isFalse();
    assertThat(heir.feeds.isHidden(Name.of(VAULT))).isTrue();
  }

  private void hideAndCutOffEarth() {
    earth.order(new FeedCommand.Hide(Archipelago.patterns(VAULT)));
    earth.add(VAULT, 3);
    sea.run(70_000);
    sea.network.lost = sent -> sent.from().equals("earth") && late.add(sent);
  }

  private void move(String suffix, String heir) {
    sea.replan(sea.giving(suffix, heir));
    sea.run(70_000);
  }

  private void hearEarth() {
    sea.network.lost = _ -> false;
    late.stream()
        .filter(sent -> sea.islands.containsKey(sent.to()))
        .forEach(sent -> sea.islands.get(sent.to()).transport.receive(sent));
  }

  private void requireVetted(Island heir) {
    heir.add(VAULT, 3);
    heir.add(OPEN, 3);
    assertThat(sea.scheduler.runUntil(() -> atMars(VAULT) == Status.OK, 900_000)).isFalse();
    assertThat(atMars(OPEN)).isEqualTo(Status.MISS);
    heir.restart();
    hearEarth();
    assertThat(sea.scheduler.runUntil(() -> atMars(VAULT) == Status.OK, 130_000)).isFalse();
    assertThat(heir.feeds.isHidden(Name.of(VAULT))).isTrue();
    sea.awaitEqual(OPEN, heir, mars);
    assertThat(heir.alarms()).noneMatch(alarm -> alarm.startsWith("hiding-unheard"));
  }

  private Status atMars(String apex) {
    return Lookup.answer(mars.zones(), Name.of("host1." + apex), Type.A, sea.now()).status();
  }
}
