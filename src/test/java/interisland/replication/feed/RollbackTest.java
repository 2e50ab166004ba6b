package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.AlarmKind;
import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** An island has forgotten some of its past, and has not been restored. */
class RollbackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatItsOriginHasForgottenStaysUntilTheAdoption(boolean numberUsedAgain) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.", "*.earth.");
    earth.add("late.earth", 3);
    earth.edit("late.earth");
    sea.awaitEqual("late.earth", earth, luna);
    Head held = luna.zone("late.earth").head();

    Island back = sea.rollBack("earth");
    if (numberUsedAgain) {
      back.add("other.earth", 3);
    }
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost =
        sent ->
            sent.from().equals("earth")
                && sent.channel() == Transport.Channel.CONTROL
                && slow.add(sent);
    sea.run(130_000);
    sea.network.lost = _ -> false;
    slow.forEach(luna.transport::receive);
    sea.run(130_000);
    luna.restart();
    sea.run(130_000);
    assertThat(luna.shows("late.earth", held)).isTrue();
    assertThat(luna.alarms()).singleElement().asString().startsWith("forked-history earth");
    assertThat(luna.feeds.adoptionLoss("earth").zones()).hasSize(1);

    luna.order(new FeedCommand.Adopt("earth"));
    back.edit("earth");
    sea.awaitEqual("earth", back, luna);
    sea.run(70_000);
    assertThat(luna.zone("late.earth")).isNull();
    assertThat(luna.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherZonesGoOnBesideAForgottenOne(boolean addedAgain) {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.", "*.earth.");
    earth.add("late.earth", 3);
    sea.awaitEqual("late.earth", earth, hub, ceres);
    Head held = ceres.zone("late.earth").head();
    Island back = sea.rollBack("earth");
    sea.run(130_000);

    back.add("other.earth", 4);
    if (addedAgain) {
      back.add("late.earth", 5);
    }
    back.edit("earth");
    sea.awaitEqual("earth", back, hub, ceres);
    sea.awaitEqual("other.earth", back, hub, ceres);
    back.order(new FeedCommand.Hide(Archipelago.patterns("other.earth.")));
    sea.run(70_000);

    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone("other.earth")).isNull();
      assertThat(island.shows("late.earth", held)).isTrue();
      assertThat(island.ageMs("late.earth")).isGreaterThan(200_000);
      assertThat(island.alarms())
          .singleElement()
          .asString()
          .contains("forked-history", "late.earth");
      assertThat(island.feeds.adoptionLoss("earth").zones()).hasSize(1);
      island.order(new FeedCommand.Adopt("earth"));
    }
    sea.run(70_000);
    if (addedAgain) {
      back.edit("late.earth");
      sea.awaitEqual("late.earth", back, hub, ceres);
    } else {
      assertThat(ceres.zone("late.earth")).isNull();
    }
  }

  @Test
  void aHubGivesANewSubscriberNoCopyOfAForkedZone() {
    Archipelago sea = new Archipelago("earth-hub", "hub-vesta", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub", "earth.");
    Island vesta = sea.found("vesta", "earth.");
    Island ceres = sea.found("ceres");
    earth.edit("earth", 3, 1, 1);
    sea.awaitEqual("earth", earth, hub, vesta);
    Island back = sea.rollBack("earth");
    back.edit("earth", 5, 1, 2);
    sea.run(200_000);
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));

    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(200_000);
    assertThat(ceres.zone("earth").whole()).isFalse();

    hub.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", back, hub, ceres);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3039, 20_260, 40_520})
  void anIslandThatWasFormedAgainWithholdsAKeptCopyUntilItIsCurrent(int laterMs) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth", "luna.");
    sea.awaitEqual("earth", earth, sea.found("luna", "earth."));
    earth.edit("earth", 20, 20, 250);
    sea.run(70_000 + laterMs);
    sea.network.bytesPerSecond = 10_000;

    Island luna = sea.found("luna", "earth.");
    List<Long> shown = new ArrayList<>();
    BooleanSupplier shows =
        () -> {
          Zone zone = luna.zone("earth");
          return zone != null
              && zone.whole()
              && !zone.info().withheld()
              && shown.add(zone.head().sequence());
        };
    sea.scheduler.runUntil(() -> shows.getAsBoolean() || luna.suffixes.isResumeDue(), 200_000);
    luna.order(Resume.ALL);
    sea.scheduler.runUntil(shows, 200_000);

    assertThat(shown).containsExactly(20L);
  }

  /** Earth never knew Luna, so Luna shows its copy before it finds out. */
  @Test
  void soItDoesACopyThatItHadBegunToShow() {
    Archipelago sea = new Archipelago("earth-luna", "luna-mars");
    sea.found("mars", "luna.");
    sea.awaitEqual("luna", sea.found("luna"), sea.islands.get("mars"));
    sea.network.open = (from, to) -> !from.equals("mars") && !to.equals("mars");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    sea.awaitEqual("earth", earth, luna);

    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    assertThat(sea.scheduler.runUntil(luna.suffixes::isResumeDue, 200_000)).isTrue();
    luna.order(Resume.ALL);
    assertThat(luna.zone("earth").info().withheld()).isTrue();

    sea.network.open = (_, _) -> true;
    sea.awaitEqual("earth", earth, luna);
  }

  /** The rollback comes before any list has named the update. */
  @Test
  void aShortRollbackShowsAsAForkThoughTheSessionLasts(@TempDir Path folder) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    sea.awaitEqual("earth", earth, luna);
    sea.run(70_000);
    Runnable rollBack = earth.copyMemory(folder);
    int before = sea.network.sent.size();
    earth.edit("earth");
    sea.awaitEqual("earth", earth, luna);
    sea.run(2000);

    // The stream takes as many messages for repeats as the origin has forgotten.
    Predicate<StreamMessage> ofFeed =
        sent -> sent.from().equals("earth") && sent.channel() == Transport.Channel.DELTA;
    AtomicLong repeats =
        new AtomicLong(sea.network.sent.stream().skip(before).filter(ofFeed).count());
    sea.network.lost = sent -> ofFeed.test(sent) && repeats.getAndDecrement() > 0;
    rollBack.run();
    sea.run(900_000);

    assertThat(luna.zone("earth").head()).isNotEqualTo(earth.zone("earth").head());
    assertThat(luna.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
    assertThat(luna.ageMs("earth")).isGreaterThan(300_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFetchedNamesOfAZoneThatItsOriginHasForgottenStayUntilTheAdoption(
      boolean numberUsedAgain) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna");
    var _ = earth.addPartials();
    Partials partials = luna.addPartials();
    Name host = Name.of("host1.late.earth");
    earth.add("late.earth", 3);
    luna.replica.entry(() -> partials.want(host, Type.A, false));
    sea.run(70_000);
    assertThat(Lookup.answer(luna.zones(), host, Type.A, sea.now()).status()).isEqualTo(Status.OK);

    Island back = sea.rollBack("earth");
    var _ = back.addPartials();
    if (numberUsedAgain) {
      back.add("other.earth", 3);
    }
    sea.run(260_000);
    assertThat(Lookup.answer(luna.zones(), host, Type.A, sea.now()).status()).isEqualTo(Status.OK);
    assertThat(luna.ageMs("late.earth")).isGreaterThan(200_000);
    luna.replica.entry(() -> partials.want(Name.of("host2.late.earth"), Type.A, false));
    int asked = sea.network.sent.size();
    sea.run(5000);
    assertThat(sea.network.sent.stream().skip(asked))
        .noneMatch(sent -> sent.channel() == Transport.Channel.REQUEST);
    assertThat(luna.alarms()).singleElement().asString().contains("forked-history", "late.earth");
    assertThat(luna.feeds.adoptionLoss("earth").removed()).isOne();

    luna.order(new FeedCommand.Adopt("earth"));
    sea.run(70_000);
    assertThat(luna.zone("late.earth")).isNull();
    assertThat(luna.alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenZoneStaysThoughItsNumberWasGivenOutAgainAndHasGone(boolean whole) {
    Island luna = forgetAndReuse(whole, 1);
    assertThat(luna.zone("late.earth").size()).isPositive();
    assertThat(luna.alarms()).singleElement().asString().contains("forked-history", "late.earth");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesAfterManyZonesHaveComeAndGone(boolean whole) {
    Island luna = forgetAndReuse(whole, 17);
    assertThat(luna.zone("late.earth").size()).isPositive();
    assertThat(luna.alarms()).singleElement().asString().contains("forked-history", "late.earth");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkedPartialReplicaThatIsHiddenAndPublishedFillsAgain(boolean askedMeanwhile) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna");
    var _ = earth.addPartials();
    Partials partials = luna.addPartials();
    Name apex = Name.of("earth");
    Runnable ask = () -> luna.replica.entry(() -> partials.want(apex, Type.SOA, false));
    earth.edit("earth");
    ask.run();
    sea.run(70_000);
    Island back = sea.rollBack("earth");
    var _ = back.addPartials();
    sea.run(260_000);
    assertThat(luna.feeds.isForked(apex)).isTrue();

    back.order(new FeedCommand.Hide(Archipelago.patterns("earth.")));
    sea.run(70_000);
    if (askedMeanwhile) {
      ask.run();
      sea.run(5000);
    }
    back.order(new FeedCommand.Publish(Archipelago.patterns("earth.")));
    sea.run(70_000);
    ask.run();
    sea.run(130_000);
    assertThat(luna.alarms()).singleElement().asString().startsWith("older-serial");
    back.edit("earth");
    back.edit("earth");
    sea.run(130_000);
    assertThat(Lookup.answer(luna.zones(), apex, Type.SOA, sea.now()).status())
        .isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource({"true,17,16", "false,17,16", "true,1,30", "true,60,30"})
  void aForgottenZoneStaysThoughManyLaterOnesWereForgottenToo(boolean whole, int made, int later) {
    Island luna = forgetAndReuse(whole, made, later);
    assertThat(luna.zone("late.earth")).isNotNull();
    assertThat(luna.zone("late.earth").size()).isPositive();
    assertThat(luna.alarms()).singleElement().asString().contains("forked-history");

    luna.order(new FeedCommand.Adopt("earth"));
    assertThat(luna.zone("late.earth")).isNull();
  }

  @Test
  void soItDoesAtAnIslandThatLagsFarBehindItsHub() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    var _ = sea.found("hub");
    Island ceres = sea.found("ceres", "*.earth.");
    earth.add("late.earth", 3);
    sea.run(70_000);
    sea.network.open = (_, to) -> !to.equals("ceres");
    for (int i = 0; i < 20; i++) {
      earth.add("later" + i + ".earth", 3);
    }
    sea.run(70_000);
    Island back = sea.rollBack("earth");
    for (int i = 0; i < 20; i++) {
      back.add("other.earth", 3);
      back.replica.entry(() -> back.remove(Name.of("other.earth")));
    }
    sea.run(260_000);
    sea.network.open = (_, _) -> true;
    sea.run(260_000);
    assertThat(ceres.zone("late.earth")).isNotNull();
    assertThat(ceres.alarms()).singleElement().asString().contains("forked-history", "late.earth");
  }

  @Test
  void afterSuchARollbackIsAdoptedARemovalIsNoFork() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "*.earth.");
    for (int i = 0; i < 20; i++) {
      earth.add("late" + i + ".earth", 3);
    }
    sea.run(70_000);
    Island back = sea.rollBack("earth");
    back.add("other.earth", 3);
    back.replica.entry(() -> back.remove(Name.of("other.earth")));
    sea.run(260_000);
    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone("late0.earth")).isNotNull();
      island.order(new FeedCommand.Adopt("earth"));
      sea.run(70_000);
    }

    for (int i = 0; i < 20; i++) {
      back.add("late" + i + ".earth", 3);
    }
    sea.awaitEqual("late0.earth", back, hub, ceres);
    ceres.restart();
    back.replica.entry(() -> back.remove(Name.of("late0.earth")));
    sea.run(130_000);
    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone("late0.earth")).isNull();
      assertThat(island.alarms()).isEmpty();
    }
  }

  private static Island forgetAndReuse(boolean whole, int zones) {
    return forgetAndReuse(whole, zones, 0);
  }

  private static Island forgetAndReuse(boolean whole, int zones, int later) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = whole ? sea.found("luna", "*.earth.") : sea.found("luna");
    var _ = earth.addPartials();
    Partials partials = luna.addPartials();
    earth.add("late.earth", 3);
    for (int i = 0; i < later; i++) {
      earth.add("later" + i + ".earth", 3);
    }
    luna.replica.entry(() -> partials.want(Name.of("host1.late.earth"), Type.A, false));
    sea.run(70_000);

    Island back = sea.rollBack("earth");
    var _ = back.addPartials();
    for (int i = 0; i < zones; i++) {
      back.add("other.earth", 3);
      back.replica.entry(() -> back.remove(Name.of("other.earth")));
    }
    sea.run(260_000);
    return luna;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkedZoneThatIsPublishedAgainIsShownAsItWas(boolean restored) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, luna);
    Head held = luna.zone("earth").head();
    Island back = sea.rollBack("earth");
    sea.run(130_000);
    back.order(new FeedCommand.Hide(Archipelago.patterns("earth.")));
    sea.run(70_000);
    assertThat(luna.shows("earth", held)).isFalse();
    if (restored) {
      luna.restore();
      sea.run(200_000);
    }

    back.order(new FeedCommand.Publish(Archipelago.patterns("earth.")));
    sea.run(130_000);

    if (restored) {
      assertThat(luna.shows("earth", held)).isFalse();
      luna.order(new FeedCommand.ServeStale("earth"));
    }
    assertThat(luna.shows("earth", held)).isTrue();
  }

  @Test
  void aForkedZoneThatItsOriginHidesIsKeptButNotShown() {
    Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
    Island earth = sea.found("earth");
    Island hub = sea.found("hub");
    Island ceres = sea.found("ceres", "earth.");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, hub, ceres);
    Head held = hub.zone("earth").head();
    Island back = sea.rollBack("earth");
    sea.run(130_000);
    assertThat(ceres.shows("earth", held)).isTrue();

    back.order(new FeedCommand.Hide(Archipelago.patterns("earth.")));
    sea.run(70_000);
    ceres.restore();
    ceres.order(new FeedCommand.ServeStale("earth"));
    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone("earth").head()).isEqualTo(held);
      assertThat(island.zone("earth").info().withheld()).isTrue();
      assertThat(island.feeds.isWithdrawn(island.zone("earth"))).isTrue();
      island.order(new FeedCommand.Adopt("earth"));
      assertThat(island.zone("earth")).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200_000})
  void forkedZonesCanBeServedStaleAfterARestore(int heardForMs) {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.", "*.earth.");
    earth.add("late.earth", 3);
    earth.edit("earth");
    sea.awaitEqual("late.earth", earth, luna);
    sea.awaitEqual("earth", earth, luna);
    sea.rollBack("earth");
    sea.run(130_000);

    luna.restore();
    sea.run(heardForMs);
    assertThat(luna.zone("late.earth").info().withheld()).isTrue();
    luna.order(new FeedCommand.ServeStale("earth"));
    sea.run(130_000);
    for (String apex : List.of("earth", "late.earth")) {
      assertThat(luna.shows(apex, earth.zone(apex).head())).as(apex).isTrue();
      assertThat(luna.ageMs(apex)).isGreaterThan(Archipelago.BOUND_MS);
    }
  }

  @Test
  void anOriginThatWentBackKeepsItsAlarmUntilItIsRestored() {
    Archipelago sea = new Archipelago("earth-luna");
    Island earth = sea.found("earth");
    Island luna = sea.found("luna", "earth.");
    earth.edit("earth");
    sea.awaitEqual("earth", earth, luna);
    Island back = sea.rollBack("earth");
    sea.run(130_000);
    for (boolean restored : List.of(false, true)) {
      back.replica.state.alarms().clear(AlarmKind.ROLLED_BACK, "luna");
      if (restored) {
        back.restore();
      }
      back.restart();
      sea.run(2000);
      assertThat(back.alarms().toString().contains("rolled-back luna")).isEqualTo(!restored);
    }
  }
}
