package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Delta;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.Serials;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.replication.partial.ask.Arrival;
import interisland.replication.partial.ask.PartialListener;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.journal.Draft;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth goes back to a copy of its disk. Ceres is behind a hub, and must tell what was lost. */
class BranchesTest {
  private static final String ZONE = "old.earth.";
  private static final Name APEX = Name.of(ZONE);
  private static final Name HOST = Name.of("host1." + ZONE);

  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres", "hub-vesta");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private final Island ceres = sea.found("ceres");
  private final Partials partials = ceres.addPartials();
  @TempDir Path folder;

  @BeforeEach
  void addTheZone() {
    var _ = earth.addPartials();
    earth.add(ZONE, 3);
    earth.edit(ZONE);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aZoneThatIsRemovedOrHiddenJustAfterADeepRollbackIsDropped(boolean whole, boolean hidden) {
    subscribe(ceres, "late0.earth.");
    hold(whole);
    Runnable rollBack = earth.copyDisk(folder);
    for (int i = 0; i < 40; i++) {
      earth.add("late" + i + ".earth", 3);
    }
    sea.run(70_000);
    unheard(
        () -> {
          rollBack.run();
          if (hidden) {
            earth.order(new FeedCommand.Hide(Archipelago.patterns(ZONE)));
          } else {
            remove();
          }
        });

    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone(ZONE)).isNull();
      assertThat(island.zone("late0.earth").size()).isPositive();
      assertThat(island.alarms()).singleElement().asString().contains("1 zone(s)", "late0.earth");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 70_000})
  void aRemovedZoneWithAChangeThatOnlyReplicasHaveIsSetAside(int listedForMs) {
    hold(true);
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit(ZONE);
    sea.awaitEqual(ZONE, earth, hub, ceres);
    sea.run(listedForMs);
    Head held = ceres.zone(ZONE).head();
    unheard(
        () -> {
          rollBack.run();
          remove();
        });

    for (Island island : List.of(hub, ceres)) {
      island.restart();
      assertThat(island.zone(ZONE).head()).isEqualTo(held);
      assertThat(island.feeds.isWithdrawn(island.zone(ZONE))).isTrue();
      assertThat(status(island)).isEqualTo(Status.MISS);
      assertThat(island.alarms()).singleElement().asString().contains("can only be exported");
      island.order(new FeedCommand.Adopt("earth"));
      assertThat(island.zone(ZONE)).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForgottenZoneThatIsHiddenStopsBeingShownThoughTheQuestionAboutItWasLost(boolean noticed) {
    Runnable rollBack = earth.copyDisk(folder);
    earth.add("late.earth", 3);
    subscribe(ceres, "late.earth.");
    sea.awaitEqual("late.earth", earth, ceres);
    sea.network.lost = sent -> sent.from().equals("ceres") && sent.to().equals("earth");
    unheard(
        () -> {
          rollBack.run();
          earth.order(new FeedCommand.Hide(Archipelago.patterns("late.earth.")));
        });
    assertThat(ceres.zone("late.earth").info().withheld()).isFalse();

    sea.network.lost = _ -> false;
    if (noticed) {
      earth.transport.startOver();
    } else {
      sea.skippedMs += 3_600_000;
    }
    sea.run(70_000);
    assertThat(ceres.zone("late.earth").info().withheld()).isTrue();
  }

  @Test
  void aForgottenZoneStaysThoughAnotherHasComeAndGoneUnderItsNumber() {
    Runnable rollBack = earth.copyDisk(folder);
    earth.add("late.earth", 3);
    subscribe(ceres, "late.earth.");
    sea.awaitEqual("late.earth", earth, ceres);
    Head held = ceres.zone("late.earth").head();
    unheard(
        () -> {
          rollBack.run();
          earth.add("other.earth", 3);
          earth.replica.entry(() -> earth.remove(Name.of("other.earth")));
        });

    assertThat(ceres.shows("late.earth", held)).isTrue();
    assertThat(ceres.alarms()).singleElement().asString().contains("forked-history", "late.earth");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRemovedZonesCopyThatIsBehindItsNamesIsSetAsideOnlyAfterARollback(boolean rolledBack) {
    sea.awaitEqual(ZONE, earth, sea.found("vesta", ZONE)); // so that the hub keeps a copy
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit(ZONE);
    sea.awaitEqual(ZONE, earth, hub);
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("hub"));
    earth.edit(ZONE);
    hold(false);
    Rr shown = ceres.zone(ZONE).soa();
    subscribe(ceres, ZONE);
    sea.run(10_000);
    Head held = hub.zone(ZONE).head();
    assertThat(ceres.zone(ZONE).head()).isEqualTo(held);
    assertOnlyTheNamesAnswer(shown);

    unheard(
        () -> {
          if (rolledBack) {
            rollBack.run();
          }
          remove();
        });

    if (rolledBack) {
      assertThat(ceres.zone(ZONE)).extracting(Zone::head).isEqualTo(held);
      assertOnlyTheNamesAnswer(shown);
      ceres.order(new FeedCommand.Adopt("earth"));
    }
    assertThat(ceres.zone(ZONE)).isNull();
  }

  @Test
  void newLeadersAloneMakeNoRemovalAFork() {
    hold(true);
    earth.replica.state.interrupted();
    earth.edit(ZONE);
    sea.run(1000);
    earth.edit(ZONE);
    sea.awaitEqual(ZONE, earth, hub, ceres);
    unheard(
        () -> {
          earth.edit(ZONE);
          earth.replica.state.interrupted();
          earth.edit("earth");
          remove();
        });

    for (Island island : List.of(hub, ceres)) {
      assertThat(island.zone(ZONE)).isNull();
      assertThat(island.alarms()).isEmpty();
    }
  }

  @Test
  void aZoneThatNoListEverNamedIsDroppedIfItsOriginRemovedItKnowingly() {
    sea.network.lost = sent -> sent.to().equals("ceres") && sent.from().equals("hub");
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit(ZONE);
    hold(false);
    assertThat(ceres.feeds.isListed(APEX)).isFalse();
    rollBack.run();
    remove();
    ceres.replica.entry(() -> partials.want(Name.of("host1.earth"), Type.A, false));
    sea.run(130_000);
    assertThat(ceres.feeds.isForked(APEX)).isTrue();

    sea.network.lost = _ -> false;
    hub.restore();
    sea.run(900_000);
    assertThat(ceres.zone(ZONE)).isNull();
    assertThat(ceres.alarms()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 1", "1, 1", "1, 3"})
  void aHubsCopyOfAnotherBranchLeavesTheFetchedNames(int forgotten, int made) {
    hold(false);
    Runnable rollBack = earth.copyDisk(folder);
    earth.replica.state.interrupted();
    earth.edit(ZONE, forgotten, 1, 4);
    sea.run(70_000);
    Head held = ceres.zone(ZONE).head();
    silenceEarthAtCeres();
    rollBack.run();
    earth.edit(ZONE, made, 1, 4);
    subscribe(hub, ZONE);
    sea.awaitEqual(ZONE, earth, hub);

    subscribe(ceres, ZONE);
    sea.run(200_000);
    assertThat(ceres.zone(ZONE).head()).isEqualTo(held);
    assertThat(status(ceres)).isEqualTo(Status.OK);
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
    assertThat(hub.alarms()).isEmpty();
  }

  @Test
  void namesThatTheRollbackDidNotTouchGiveWayToAHubsCopyOnceTheOriginHasComparedThem() {
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit("earth");
    hold(false);
    silenceEarthAtCeres();
    rollBack.run();
    earth.edit(ZONE, 2, 1, 4);
    subscribe(hub, ZONE);
    sea.awaitEqual(ZONE, earth, hub);

    subscribe(ceres, ZONE);
    sea.run(70_000);
    assertThat(status(ceres)).isEqualTo(Status.OK);
    assertThat(ceres.alarms()).noneMatch(alarm -> alarm.startsWith("forked-history"));

    sea.network.lost = _ -> false;
    sea.run(3_700_000);
    sea.awaitEqual(ZONE, earth, ceres);
    assertThat(ceres.alarms()).isEmpty();
  }

  /** Nothing shows the fork when the copy comes, since the hub has not heard of either branch. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3})
  void aCopyThatIsBehindTheNamesIsShownOnlyIfItCatchesUpOnTheirBranch(int madeAfterRollback) {
    hold(false);
    sea.awaitEqual(ZONE, earth, sea.found("vesta", ZONE)); // so that the hub keeps a copy
    sea.run(10_000);
    Runnable rollBack = earth.copyDisk(folder);
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("hub"));
    earth.edit(ZONE);
    sea.run(5000);
    assertThat(ceres.zone(ZONE).soa()).isEqualTo(earth.zone(ZONE).soa());
    Rr shown = ceres.zone(ZONE).soa();
    subscribe(ceres, ZONE);
    sea.run(10_000);
    assertThat(ceres.zone(ZONE).whole()).isTrue();
    assertOnlyTheNamesAnswer(shown);

    if (madeAfterRollback >= 0) {
      rollBack.run();
      earth.edit(ZONE, madeAfterRollback, 1, 4);
    }
    ceres.restart();
    sea.network.open = (_, _) -> true;
    sea.run(200_000);
    if (madeAfterRollback >= 0) {
      assertOnlyTheNamesAnswer(shown);
      assertThat(ceres.alarms()).singleElement().asString().startsWith("forked-history");
      earth.edit(ZONE);
      sea.run(70_000);
      assertOnlyTheNamesAnswer(shown);
      assertThat(ceres.alarms()).singleElement().asString().startsWith("forked-history");
      ceres.order(new FeedCommand.Adopt("earth"));
    }
    if (madeAfterRollback == 0) {
      // The kept branch has other records at the very serial that the names showed.
      sea.run(70_000);
      assertThat(status(ceres)).isEqualTo(Status.MISS);
      assertThat(ceres.alarms()).singleElement().asString().startsWith("older-serial");
      earth.edit(ZONE);
    }
    sea.awaitEqual(ZONE, earth, ceres);
    sea.run(2000);
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void aWholeReplicaIsNotReplacedThoughItsOriginHasNoHistoryLeftToCompare() {
    Runnable rollBack = earth.copyDisk(folder);
    earth.edit(ZONE);
    hold(true);
    Head held = ceres.zone(ZONE).head();
    unheard(
        () -> {
          rollBack.run();
          for (int i = 0; i < 20; i++) {
            earth.edit(ZONE, 10, 400, 250);
          }
          assertThat(earth.ledger.oldestSequence(APEX)).isGreaterThan(held.sequence());
        });
    sea.run(900_000);

    for (Island island : List.of(hub, ceres)) {
      assertThat(island.shows(ZONE, held)).isTrue();
      assertThat(island.alarms()).singleElement().asString().startsWith("forked-history");
    }
    hub.order(new FeedCommand.Adopt("earth"));
    ceres.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual(ZONE, earth, hub, ceres);
  }

  /** The sequence that was shown is of the lost branch, so only the serials can be compared. */
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 5", "false, 0", "false, 5"})
  void aZoneWhoseRemovalWasForgottenShowsNoOlderSerial(boolean whole, int made) {
    hold(whole);
    Runnable rollBack = earth.copyDisk(folder);
    raiseSerial(1000);
    sea.run(70_000);
    remove();
    sea.run(70_000);
    assertThat(ceres.zone(ZONE)).isNull();
    unheard(
        () -> {
          rollBack.run();
          earth.edit(ZONE, made, 1, 4);
        });
    ceres.replica.entry(() -> partials.want(HOST, Type.A, false));
    sea.run(200_000);
    assertThat(status(ceres)).isEqualTo(Status.MISS);
    assertThat(ceres.alarms()).singleElement().asString().startsWith("older-serial");

    raiseSerial(2000);
    sea.run(70_000);
    assertThat(status(ceres)).isEqualTo(Status.OK);
  }

  @Test
  void withNoRollbackASerialThatHasComeRoundIsShownOnceTheListHasItsRun() {
    hold(false);
    remove();
    sea.run(70_000);
    sea.network.open = (from, to) -> !(from.equals("hub") && to.equals("ceres"));
    earth.add(ZONE, 3);
    raiseSerial(1_500_000_000);
    raiseSerial(1_500_000_000);
    ceres.replica.entry(() -> partials.want(HOST, Type.A, false));
    sea.run(70_000);
    assertThat(ceres.alarms()).isEmpty();

    sea.network.open = (_, _) -> true;
    sea.run(70_000);
    assertThat(status(ceres)).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norIsAReplyThatOvertakesANewListingAFork(int editsSinceTheCopy) {
    String apex = "idle.earth.";
    earth.add(apex, 3);
    sea.awaitEqual(apex, earth, sea.found("vesta", apex)); // so that the hub keeps a copy
    earth.edit(apex, editsSinceTheCopy, 1, 4);
    ceres.replica.entry(() -> partials.want(Name.of("host1." + apex), Type.A, false));
    sea.run(70_000);
    sea.network.open = (from, to) -> !(from.equals("earth") && to.equals("hub"));
    earth.order(new FeedCommand.Hide(Archipelago.patterns(apex)));
    earth.order(new FeedCommand.Publish(Archipelago.patterns(apex)));
    ceres.replica.entry(() -> partials.want(Name.of("host2." + apex), Type.A, false));
    sea.run(5000);
    subscribe(ceres, apex);
    sea.run(10_000);
    assertThat(ceres.alarms()).isEmpty();

    sea.network.open = (_, _) -> true;
    sea.run(70_000);
    sea.awaitEqual(apex, earth, ceres);
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void namesThatAreAdoptedAtALaterSequenceShowNoOlderSerial() {
    hold(false);
    Runnable rollBack = earth.copyDisk(folder);
    raiseSerial(1000);
    sea.run(70_000);
    unheard(
        () -> {
          rollBack.run();
          earth.edit(ZONE, 5, 1, 4);
        });
    ceres.order(new FeedCommand.Adopt("earth"));
    sea.run(70_000);

    assertThat(status(ceres)).isEqualTo(Status.MISS);
    assertThat(ceres.alarms()).singleElement().asString().startsWith("older-serial");
  }

  /** Ceres gets three changes, and this takes Earth back to before them. */
  private Runnable changesToBeLost() {
    hold(true);
    Runnable rollBack = earth.copyDisk(folder);
    for (int i = 0; i < 3; i++) {
      earth.edit(ZONE);
    }
    sea.awaitEqual(ZONE, earth, hub, ceres);
    return rollBack;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aForkedParentDoesNotDenyTheNamesThatWereMergedIntoIt(boolean childWasKnown) {
    String child = "lab." + ZONE;
    Name merged = Name.of("host1." + child);
    if (childWasKnown) {
      earth.add(child, 3);
    }
    Runnable rollBack = changesToBeLost();
    unheard(
        () -> {
          rollBack.run();
          if (!childWasKnown) {
            earth.add(child, 3);
            sea.run(1000);
          }
          earth.change(ZONE, List.of(), merged + " 60 IN A 10.0.0.7");
          earth.replica.entry(() -> earth.remove(Name.of(child)));
        });

    for (Island island : List.of(hub, ceres)) {
      assertThat(status(island)).isEqualTo(Status.OK);
      assertThat(Lookup.answer(island.zones(), merged, Type.A, sea.now()).status())
          .isEqualTo(Status.MISS);
      island.order(new FeedCommand.Adopt("earth"));
      sea.run(70_000);
      assertThat(island.zone(child)).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void butItAnswersThoseThatWereMergedBeforeTheFork(boolean anotherFollows, boolean memory) {
    hold(true);
    Name early = merge("lab." + ZONE);
    sea.run(70_000);
    Runnable rollBack = memory ? earth.copyMemory(folder) : earth.copyDisk(folder);
    for (int i = 0; i < 3; i++) {
      earth.edit(ZONE);
    }
    sea.awaitEqual(ZONE, earth, hub, ceres);
    List<Name> late = new ArrayList<>();
    unheard(
        () -> {
          rollBack.run();
          if (anotherFollows) {
            late.add(merge("yard." + ZONE));
          }
        });

    for (Island island : List.of(hub, ceres)) {
      island.restart();
      sea.run(70_000);
      assertThat(island.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
      assertThat(Lookup.answer(island.zones(), early, Type.A, sea.now()).status())
          .isEqualTo(Status.OK);
      for (Name name : late) {
        assertThat(Lookup.answer(island.zones(), name, Type.A, sea.now()).status())
            .isEqualTo(Status.MISS);
      }
    }
  }

  /** Adds a zone, merges it into the zone above, and returns one of its names. */
  private Name merge(String child) {
    Name name = Name.of("host1." + child);
    earth.add(child, 3);
    sea.run(1000);
    earth.change(ZONE, List.of(), name + " 60 IN A 10.0.0.7");
    earth.replica.entry(() -> earth.remove(Name.of(child)));
    return name;
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void aForkedReplicaIsConfirmedByNoReplyUntilItIsAdopted(boolean changed, boolean noticed) {
    List<Arrival> arrivals = new ArrayList<>();
    partials.listen(
        new PartialListener() {
          @Override
          public void arrived(Name name, Arrival arrival) {
            arrivals.add(arrival);
          }

          @Override
          public void zoneChanged(Name apex) {}
        });
    Runnable rollBack = changesToBeLost();
    rollBack.run();
    if (changed) {
      earth.change(ZONE, List.of(), "new." + ZONE + " 60 IN A 10.0.0.7");
    }
    sea.run(noticed ? 260_000 : 0);
    ceres.replica.entry(() -> partials.want(Name.of("new." + ZONE), Type.A, true));
    sea.run(260_000);
    assertThat(arrivals).doesNotContain(Arrival.REPLY);

    for (Island island : List.of(hub, ceres)) {
      island.order(new FeedCommand.Adopt("earth"));
      sea.run(70_000);
    }
    assertThat(arrivals).contains(Arrival.REPLY);
  }

  private void hold(boolean whole) {
    if (whole) {
      subscribe(ceres, ZONE);
      sea.awaitEqual(ZONE, earth, hub, ceres);
    } else {
      ceres.replica.entry(() -> partials.want(HOST, Type.A, false));
    }
    sea.run(70_000);
    assertThat(status(ceres)).isEqualTo(Status.OK);
  }

  private static void subscribe(Island island, String pattern) {
    island.order(new FeedCommand.Subscribe(Archipelago.patterns(pattern)));
  }

  private void remove() {
    earth.replica.entry(() -> earth.remove(APEX));
  }

  private void raiseSerial(int by) {
    earth.replica.entry(
        () -> {
          Draft draft = earth.ledger.draft(APEX);
          int serial = Serials.of(draft.soa()) + by;
          draft.apply(new Delta(Serials.with(draft.soa(), serial), List.of(), List.of()));
          earth.ledger.commit(draft);
        });
  }

  /** Does something while Earth's link is down, and then lets all islands hear of it. */
  private void unheard(Runnable atEarth) {
    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    sea.run(1000);
    atEarth.run();
    sea.network.open = (_, _) -> true;
    sea.run(260_000);
  }

  private void silenceEarthAtCeres() {
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("ceres");
  }

  /** The copy is withheld, and the names that it replaced answer as they did. */
  private void assertOnlyTheNamesAnswer(Rr shown) {
    assertThat(ceres.zone(ZONE).info().withheld()).isTrue();
    assertThat(Lookup.answer(ceres.zones(), HOST, Type.A, sea.now()).zones())
        .singleElement()
        .matches(source -> !source.zone().whole() && shown.equals(source.zone().soa()));
  }

  private Status status(Island island) {
    return Lookup.answer(island.zones(), HOST, Type.A, sea.now()).status();
  }
}
