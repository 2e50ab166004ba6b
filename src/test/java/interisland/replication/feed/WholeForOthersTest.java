package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.Discards;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.wire.Control;
import interisland.replication.partial.Partials;
import interisland.zone.Head;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A hub has fetched names of a zone, and for a while holds it whole for an island behind it. */
class WholeForOthersTest {
  private static final List<Name> HELD = List.of(Name.of("host1.earth"), Name.of("earth"));

  private final Archipelago sea = new Archipelago("earth-hub", "hub-ceres");
  private final Island earth = sea.found("earth");
  private final Island hub = sea.found("hub");
  private final Island ceres = sea.found("ceres");
  private final Partials partials = hub.addPartials();

  @BeforeEach
  void fetch() {
    var _ = earth.addPartials();
    earth.edit("earth", 3, 1, 1);
    hub.replica.entry(() -> HELD.forEach(name -> partials.want(name, Type.A, false)));
    sea.run(70_000);
    assertThat(answers()).isTrue();
  }

  @Test
  void itsNamesAreAnsweredThroughABlackoutAndThenFollowAgain() {
    subscribe();
    sea.network.open = (from, to) -> !from.equals("earth") && !to.equals("earth");
    earth.edit("earth");
    unsubscribe();
    hub.restart();
    assertThat(hub.zone("earth").whole()).isFalse();
    assertThat(answers()).isTrue();
    assertThat(hub.ageMs("earth")).isGreaterThan(60_000);

    sea.network.open = (_, _) -> true;
    assertThat(sea.scheduler.runUntil(() -> !answers() || !hub.alarms().isEmpty(), 130_000))
        .isFalse();
    earth.edit("earth");
    sea.run(70_000);
    assertThat(hub.zone("earth").soa()).isEqualTo(earth.zone("earth").soa());
  }

  @Test
  void aNameThatChangedMeanwhileIsStillHeld() {
    subscribe();
    earth.add("earth", 1); // it no longer has host1
    sea.awaitEqual("earth", earth, hub);
    sea.run(70_000);
    unsubscribe();
    earth.add("earth", 3);
    sea.run(70_000);
    assertThat(answers()).isTrue();
    assertThat(hub.alarms()).isEmpty();
  }

  @Test
  void aReplyThatTheFeedOvertookIsNoFork() {
    subscribe();
    List<StreamMessage> slow = holdReplies();
    for (int i = 0; i < 2; i++) {
      earth.edit("earth");
      sea.run(70_000);
    }
    unsubscribe();
    deliver(slow);
    assertThat(hub.alarms()).isEmpty();
    assertThat(answers()).isTrue();
  }

  @Test
  void theAnswerToAnEarlierComparisonIsNoFork() {
    deliver(turnPartialTwice());
    assertThat(hub.alarms()).isEmpty();
    assertThat(answers()).isTrue();
    earth.edit("earth");
    sea.run(70_000);
    assertThat(hub.zone("earth").soa()).isEqualTo(earth.zone("earth").soa());
  }

  @Test
  void aForkIsStillFoundAfterTheAnswerToAnEarlierComparison() {
    List<StreamMessage> slow = turnPartialTwice();
    Head held = hub.zone("earth").head();
    var _ = fork();
    deliver(slow);
    // The origin has forgotten the hub's names, and says nothing until it is asked.
    hub.replica.entry(() -> partials.want(Name.of("host2.earth"), Type.A, false));
    sea.run(200_000);
    Head shown = hub.zone("earth").head();
    assertThat(shown.sequence()).isEqualTo(held.sequence());
    assertThat(held.chain()).startsWith(shown.chain()); // a seal has only its start
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  /** Returns the replies, none of which has arrived. */
  private List<StreamMessage> turnPartialTwice() {
    List<StreamMessage> slow = holdReplies();
    for (int i = 0; i < 2; i++) {
      earth.edit("earth");
      subscribe();
      unsubscribe();
    }
    return slow;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itKeepsTheWholeZoneUntilTheAdoption(boolean restored) {
    subscribe();
    Head held = hub.zone("earth").head();
    if (restored) {
      earth.restore();
    } else {
      fork();
    }
    sea.run(200_000);
    unsubscribe();
    assertThat(hub.shows("earth", held)).isTrue();

    hub.order(new FeedCommand.Adopt("earth"));
    sea.run(200_000);
    assertThat(hub.zone("earth").whole()).isFalse();
    assertThat(hub.zone("earth").soa()).isEqualTo(sea.islands.get("earth").zone("earth").soa());
    assertThat(answers()).isTrue();
  }

  @Test
  void aCopyDoesNotReplaceNamesThatAwaitAComparison() {
    Head held = hub.zone("earth").head();
    List<StreamMessage> slow = holdReplies();
    Island back = fork();
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(130_000);
    deliver(slow);
    assertThat(hub.zone("earth").head()).isEqualTo(held);
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));

    hub.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", back, hub, ceres);
  }

  @Test
  void aCopyWithAnotherHistoryAtTheSameVersionIsAFork(@TempDir Path folder) {
    expectForkFromCopy(folder, 1);
  }

  @Test
  void aCopyWithAnotherHistoryAtALaterVersionIsAFork(@TempDir Path folder) {
    expectForkFromCopy(folder, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatAHubPassesOn(boolean hubHeldIt, @TempDir Path folder) {
    Head held = subscribeBehindTheHub(hubHeldIt, false, () -> earth.copyMemory(folder));
    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
    assertThat(hub.alarms()).noneMatch(alarm -> alarm.startsWith("forked-history"));

    ceres.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, hub, ceres);
  }

  @Test
  void soIsOneThatAHubHasWhileTheOriginIsSilent(@TempDir Path folder) {
    Head held = subscribeBehindTheHub(true, true, () -> earth.copyDisk(folder));
    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  /** Its stamps then show no fork, so the names are served until it has compared their chain. */
  @Test
  void evenIfThatOriginResumedFromASnapshotOfItsMemory(@TempDir Path folder) {
    Head held = subscribeBehindTheHub(true, true, () -> earth.copyMemory(folder));
    ceres.restart();
    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    assertThat(Lookup.answer(ceres.zones(), HELD.getFirst(), Type.A, sea.now()).status())
        .isEqualTo(Status.OK);

    hearTheOriginAgain();

    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
    ceres.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, ceres);
  }

  @Test
  void andEvenIfItDidSoJustAfterItHadComparedThem(@TempDir Path folder) {
    fetchAtCeres();
    Runnable rollBack = earth.copyMemory(folder);
    sea.network.lost = sent -> sent.to().equals("hub") && sent.channel() == Transport.Channel.REPLY;
    earth.edit("earth");
    sea.run(70_000);
    Head held = ceres.zone("earth").head();
    sea.network.open = (from, to) -> !(from.equals("hub") && to.equals("earth"));
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(10_000);

    var _ = holdReplies();
    rollBack.run();
    earth.edit("earth", 2, 1, 4);
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("ceres");
    sea.network.open = (_, _) -> true;
    sea.run(900_000);

    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    hearTheOriginAgain();
    assertThat(ceres.zone("earth").head()).isEqualTo(held);
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  @Test
  void aCopyThatIsBehindTheNamesIsNotShownIfItPassesThemOnAnotherBranch(@TempDir Path folder) {
    fetchAtCeres();
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost =
        sent -> sent.from().equals("hub") && sent.to().equals("ceres") && slow.add(sent);
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth", earth, hub);
    sea.run(2000);
    Runnable rollBack = earth.copyMemory(folder);
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("hub");
    earth.edit("earth");
    sea.run(2000);
    slow.forEach(ceres.transport::receive);
    sea.run(2000);
    assertThat(ceres.zone("earth").whole()).isTrue();
    assertThat(ceres.zone("earth").info().withheld()).isTrue();

    var _ = holdReplies();
    rollBack.run();
    earth.edit("earth", 2, 1, 4);
    sea.awaitEqual("earth", earth, hub);
    sea.run(130_000);

    assertThat(ceres.zone("earth").info().withheld()).isTrue();
    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 70, 150, 260, 1000})
  void aBusyZonesCopyIsNotPutOff(int pauseMs) {
    fetchAtCeres();
    sea.network.sent.clear();
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    for (int edits = 0; !ceres.zone("earth").whole(); edits++) {
      assertThat(edits * pauseMs).isLessThan(3000);
      earth.edit("earth");
      sea.run(pauseMs);
    }
    sea.awaitEqual("earth", earth, hub, ceres);
    // A copy that is put off is declined in a new session.
    assertThat(sea.network.sent)
        .filteredOn(sent -> sent.channel() == Transport.Channel.CONTROL)
        .noneMatch(sent -> Control.decode(sent.bytes()).body() instanceof Control.Open);
  }

  @Test
  void aCopyThatWasPutOffComesOnceTheOriginAnswersAndHoldsUpNoOtherZone() {
    fetchAtCeres();
    var _ = holdReplies();
    putOffTheHubsCopy();
    earth.add("farm.earth", 3);
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("farm.earth.")));
    sea.awaitEqual("farm.earth", earth, ceres);
    assertThat(ceres.zone("earth").whole()).isFalse();

    hearTheOriginAgain();

    sea.awaitEqual("earth", earth, ceres);
    assertThat(ceres.alarms()).isEmpty();
    assertThat(ceres.discarded("earth")).isEmpty();
  }

  @Test
  void aHubThatCanCompareTheNamesNeedsNoOrigin() {
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth", earth, hub);
    fetchAtCeres();
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("ceres");
    earth.edit("earth", 2, 1, 4);
    sea.awaitEqual("earth", earth, hub);

    subscribe();
  }

  @Test
  void namesThatAHubsCopyReplacesAreKeptAndRaiseTheAlarmOnceTheOriginAnswers(@TempDir Path folder) {
    fetchAtCeres();
    Runnable rollBack = earth.copyMemory(folder);
    sea.network.lost = sent -> sent.to().equals("hub") && sent.channel() == Transport.Channel.REPLY;
    earth.edit("earth");
    sea.run(70_000);
    Zone lost = ceres.zone("earth");
    var _ = holdReplies();
    rollBack.run();
    copyFromTheHubWhileTheOriginIsSilent();

    hearTheOriginAgain();

    assertThat(ceres.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
    ceres.order(new FeedCommand.Adopt("earth"));
    earth.edit("earth");
    sea.run(70_000);
    sea.awaitEqual("earth", earth, ceres);
    assertThat(ceres.alarms()).isEmpty();
    assertThat(ceres.discarded("earth"))
        .contains(lost.soa())
        .containsAll(lost.verdict(HELD.getFirst()).records());
  }

  @Test
  void theyAreDroppedOnceTheOriginHasConfirmedThem() {
    fetchAtCeres();
    var _ = holdReplies();
    copyFromTheHubWhileTheOriginIsSilent();
    assertThat(ceres.discarded("earth")).isNotEmpty();

    hearTheOriginAgain();

    assertThat(ceres.discarded("earth")).isEmpty();
    assertThat(ceres.alarms()).isEmpty();
  }

  @Test
  void butNotACopyOfThemThatWasKeptForGood() {
    fetchAtCeres();
    var _ = holdReplies();
    ceres.replica.entry(() -> new Discards(ceres.replica.state).keep(ceres.zone("earth")));
    var kept = ceres.discarded("earth");
    copyFromTheHubWhileTheOriginIsSilent();

    hearTheOriginAgain();

    assertThat(ceres.discarded("earth")).isNotEmpty().isEqualTo(kept);
  }

  private void fetchAtCeres() {
    Partials partialsOfCeres = ceres.addPartials();
    ceres.replica.entry(() -> HELD.forEach(name -> partialsOfCeres.want(name, Type.A, false)));
    sea.run(70_000);
  }

  private void copyFromTheHubWhileTheOriginIsSilent() {
    putOffTheHubsCopy();
    sea.run(900_000);
    assertThat(ceres.alarms()).singleElement().asString().contains("interisland refill earth.");
    ceres.order(new FeedCommand.Refill(Name.of("earth")));
    sea.awaitEqual("earth", earth, hub, ceres);
    ceres.restart();
  }

  private void putOffTheHubsCopy() {
    earth.edit("earth", 2, 1, 4);
    hub.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth", earth, hub);
    sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("ceres");
    // The hub's history now begins after the version that Ceres has fetched.
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(130_000);
    assertThat(ceres.zone("earth").whole()).isFalse();
  }

  private void hearTheOriginAgain() {
    sea.network.lost = _ -> false;
    sea.run(3_700_000);
  }

  /** Gives the head that Ceres had fetched before Earth went back. */
  private Head subscribeBehindTheHub(
      boolean hubHeldIt, boolean originSilent, Supplier<Runnable> snapshot) {
    fetchAtCeres();
    Runnable rollBack = snapshot.get();
    sea.network.lost = sent -> sent.to().equals("hub") && sent.channel() == Transport.Channel.REPLY;
    earth.edit("earth");
    sea.run(70_000);
    Head held = ceres.zone("earth").head();
    var _ = holdReplies();
    rollBack.run();
    earth.edit("earth", 2, 1, 4);
    if (hubHeldIt) {
      hub.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
      sea.awaitEqual("earth", earth, hub);
    }
    if (originSilent) {
      sea.network.lost = sent -> sent.from().equals("earth") && sent.to().equals("ceres");
    }
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(900_000);
    return held;
  }

  private void expectForkFromCopy(Path folder, int otherTransactions) {
    Runnable rollBack = earth.copyMemory(folder);
    earth.edit("earth");
    sea.run(70_000);
    Head held = hub.zone("earth").head();
    var _ = holdReplies();
    rollBack.run();
    earth.edit("earth", otherTransactions, 1, 4);
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.run(900_000);
    assertThat(hub.zone("earth").head()).isEqualTo(held);
    assertThat(hub.alarms()).anyMatch(alarm -> alarm.startsWith("forked-history"));
  }

  private Island fork() {
    Island back = sea.rollBack("earth");
    var _ = back.addPartials();
    back.edit("earth", 5, 1, 2);
    return back;
  }

  private List<StreamMessage> holdReplies() {
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost = sent -> sent.channel() == Transport.Channel.REPLY && slow.add(sent);
    return slow;
  }

  private void deliver(List<StreamMessage> slow) {
    sea.network.lost = _ -> false;
    slow.forEach(hub.transport::receive);
    sea.run(130_000);
  }

  private void subscribe() {
    ceres.order(new FeedCommand.Subscribe(Archipelago.patterns("earth.")));
    sea.awaitEqual("earth", earth, hub, ceres);
  }

  private void unsubscribe() {
    ceres.order(new FeedCommand.Unsubscribe(Archipelago.patterns("earth.")));
    sea.run(70_000);
  }

  private boolean answers() {
    return HELD.stream().allMatch(name -> hub.zone("earth").verdict(name) != null)
        && Lookup.answer(hub.zones(), HELD.getFirst(), Type.A, sea.now()).status() == Status.OK;
  }
}
