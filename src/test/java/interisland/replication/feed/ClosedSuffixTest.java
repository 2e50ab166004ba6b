package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.external.resolver.WayOut;
import interisland.external.xfr.Server;
import interisland.origin.suffixes.Resume;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.feed.model.FeedEvent;
import interisland.replication.partial.Partials;
import interisland.zone.Verdict;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Earth has the suffixes {@code earth.} and {@code base.earth.}, and the second is closed. */
class ClosedSuffixTest {
  private static final Name BASE = Name.of("base.earth.");
  private static final String HOST = "host1.lab.base.earth.";

  private final Archipelago sea = new Archipelago("earth-mars");
  private Island earth;
  private Island mars;
  private Partials serving;
  private Partials asking;

  private void start(String... replicated) {
    sea.federation = sea.giving("base.earth", "earth");
    earth = sea.found("earth");
    serving = earth.addPartials();
    mars = sea.found("mars", replicated);
    asking = mars.addPartials();
  }

  private void close() {
    earth.replica.entry(() -> earth.suffixes.arrived(BASE, true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsNamesAreServedAtHomeAndMissElsewhereUntilItIsPublished(boolean whole) {
    start(whole ? new String[] {"earth.", "*.earth."} : new String[0]);
    close();
    earth.add("lab.base.earth", 3);
    ask(HOST, "absent.base.earth.", "host1.earth.");
    earth.restart();
    sea.run(70_000);

    assertThat(status(earth, HOST)).isEqualTo(Status.OK);
    assertThat(status(mars, "host1.earth.")).isEqualTo(Status.OK);
    assertThat(List.of(HOST, "absent.base.earth."))
        .allMatch(name -> status(mars, name) == Status.MISS);
    assertThat(mars.zone("lab.base.earth")).isNull();
    assertThat(earth.alarms()).singleElement().asString().startsWith("suffix-closed");

    assertThat(earth.order(new FeedCommand.Publish(Archipelago.patterns("base.earth.")))).isTrue();
    sea.run(70_000);
    assertThat(status(mars, HOST)).isEqualTo(Status.OK);
    assertThat(status(mars, "absent.base.earth.")).isEqualTo(Status.NXDOMAIN);
    assertThat(earth.alarms()).isEmpty();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void theServedNamesAreLookedAtAgainWhenAnOwnClaimChanges() {
    start();
    List<Name> heard = new ArrayList<>();
    earth.feeds.events().listen(FeedEvent.HidingChanged.class, event -> heard.add(event.apex()));

    sea.replan(sea.giving("depot", "earth"));

    assertThat(heard).contains(Name.of("depot."));
  }

  @Test
  void theOrderThatOpensItWithdrawsNoPatternOfTheSameNameEvenIfRepeated() {
    start("earth.", "*.earth.");
    close();
    earth.order(new FeedCommand.Hide(Archipelago.patterns("base.earth.")));
    earth.add("base.earth", 3);
    earth.add("lab.base.earth", 3);

    assertThatThrownBy(
            () -> earth.order(new FeedCommand.Publish(Archipelago.patterns("base.earth."))))
        .hasMessageContaining("--suffix");
    assertThatThrownBy(() -> earth.order(new FeedCommand.Open(List.of(Name.of(HOST)))))
        .hasMessageContaining("not among this island's suffixes");
    assertThat(earth.order(new FeedCommand.Open(List.of(BASE)))).isTrue();
    assertThat(earth.order(new FeedCommand.Open(List.of(BASE)))).isFalse();
    sea.run(70_000);

    assertThat(status(mars, HOST)).isEqualTo(Status.OK);
    assertThat(mars.zone("base.earth")).isNull();
  }

  @Test
  void aResolversZoneAboveTellsNothingOfItAndTakesBackWhatItHad() {
    Name apex = Name.of("out.earth.");
    Name name = Name.of("db.camp.out.earth.");
    sea.federation = sea.giving("camp.out.earth", "earth");
    start("earth.");
    var _ =
        earth.replica.state.add(
            new Outside(
                earth.replica.state,
                earth.ledger,
                serving,
                () -> sea.federation,
                earth.feeds::infoChanged));
    Server server = new Server("192.0.2.53", 53, null);
    earth.order(
        new OutsideCommand.Open(
            new WayOut(apex, server, Archipelago.BOUND_MS, 60, 100, List.of())));
    sea.run(70_000);
    ask(name.toString());
    Rr address = new Rr(name, Type.A, 300, new byte[] {10, 0, 0, 1});
    earth.order(
        new OutsideCommand.Resolved(
            apex, name, new Verdict(Verdict.Kind.EXISTS, List.of(address), List.of())));
    sea.run(70_000);
    assertThat(status(mars, name.toString())).isEqualTo(Status.OK);

    earth.replica.entry(() -> earth.suffixes.arrived(name.parent(), true));
    ask(name.toString());
    sea.run(70_000);

    assertThat(status(earth, name.toString())).isEqualTo(Status.OK);
    assertThat(mars.zone("out.earth").verdict(name)).isNull();
  }

  @Test
  void aSuffixThatComesToARestoredIslandIsClosed() {
    start();
    earth.replica.entry(() -> earth.suffixes.arrived(BASE, false));
    assertThat(earth.suffixes.closed()).isEmpty();

    earth.restore();
    earth.replica.entry(() -> earth.suffixes.arrived(BASE, false));
    assertThat(earth.suffixes.closed()).containsExactly(BASE);
  }

  @Test
  void resumeOpensNoSuffixThatTheBackupHadClosed() {
    start();
    close();
    earth.restore();
    assertThat(earth.suffixes.awaiting()).isEmpty();
    assertThat(earth.suffixes.closed()).containsExactly(BASE);
  }

  @Test
  void aSuffixThatIsNotResumedMissesEverywhere() {
    start("earth.", "*.earth.");
    earth.add("lab.base.earth", 3);
    sea.awaitEqual("lab.base.earth", earth, mars);
    earth.restoreClosed();
    sea.run(70_000);
    assertThat(mars.alarms()).isEmpty();

    assertThatThrownBy(() -> earth.order(new Resume(List.of(Name.of("mars.")), List.of())))
        .hasMessageContaining("not among this island's suffixes");
    assertThatThrownBy(() -> earth.order(new Resume(List.of(), List.of(Name.of(HOST)))))
        .hasMessageContaining("no suffix or zone");
    earth.order(new Resume(List.of(Name.of("earth.")), List.of()));
    sea.run(70_000);
    assertThat(mars.feeds.adoptionLoss("earth").removed()).isOne();
    mars.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, mars);
    ask(HOST);
    assertThat(List.of(earth, mars)).allMatch(island -> status(island, HOST) == Status.MISS);
    assertThat(earth.alarms()).singleElement().asString().contains("awaits-resume", "base.earth.");

    assertThat(earth.order(Resume.ALL)).isEmpty();
    assertThat(earth.order(new Resume(List.of(BASE), List.of()))).containsExactly(BASE);
    sea.awaitEqual("lab.base.earth", earth, mars);
    assertThat(earth.alarms()).isEmpty();
  }

  @Test
  void aZoneThatIsLeftOutMissesEverywhereAndItsParentDoesNotDenyIt() {
    start("earth.", "*.earth.");
    earth.add("shop.earth", 3);
    sea.awaitEqual("shop.earth", earth, mars);
    earth.restoreClosed();

    earth.order(new Resume(List.of(), List.of(Name.of("shop.earth."))));
    sea.run(70_000);
    mars.order(new FeedCommand.Adopt("earth"));
    sea.awaitEqual("earth", earth, mars);
    ask("host1.shop.earth.");

    assertThat(List.of(earth, mars))
        .allMatch(island -> status(island, "host1.shop.earth.") == Status.MISS);
  }

  @Test
  void theZoneAboveDeniesNothingThatStillWaitsThoughNoZoneIsThere() {
    start();
    earth.add("shop.earth", 3);
    earth.restoreClosed();
    earth.order(new Resume(List.of(Name.of("earth.")), List.of(Name.of("shop.earth."))));
    earth.replica.entry(() -> earth.remove(Name.of("shop.earth.")));
    earth.restart();
    List<String> names = List.of(HOST, "host1.shop.earth.");
    assertThat(names).allMatch(name -> status(earth, name) == Status.MISS);

    earth.order(new Resume(earth.suffixes.awaiting(), List.of()));
    assertThat(names).allMatch(name -> status(earth, name) == Status.NXDOMAIN);
  }

  @Test
  void aZoneThatIsAddedBeforeResumeWaitsForItToo() {
    start();
    earth.restoreClosed();
    earth.add("late.earth", 3);
    earth.restart();
    assertThat(status(earth, "host1.late.earth.")).isEqualTo(Status.MISS);

    earth.order(Resume.ALL);
    earth.restart();
    assertThat(earth.zones().all()).map(Zone::info).noneMatch(info -> info.withheld());
  }

  private void ask(String... names) {
    for (String name : names) {
      mars.replica.entry(() -> asking.want(Name.of(name), Type.A, false));
    }
    sea.run(5000);
  }

  private Status status(Island island, String name) {
    return Lookup.answer(island.zones(), Name.of(name), Type.A, sea.now()).status();
  }

  @Test
  void whatWasLeftOutWaitsForItsNameThroughAnotherRestore() {
    start();
    earth.restoreClosed();
    earth.order(new Resume(List.of(), List.of(BASE)));

    earth.restoreClosed();
    earth.order(Resume.ALL);
    sea.run(5000);

    assertThat(earth.suffixes.awaiting()).containsExactly(BASE);
    assertThat(earth.order(new Resume(List.of(BASE), List.of()))).containsExactly(BASE);
  }
}
