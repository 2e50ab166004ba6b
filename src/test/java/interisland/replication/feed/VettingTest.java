package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.base.health.Alarms;
import interisland.dns.Name;
import interisland.dtn.directory.DirectoryCommand;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.federation.Federation;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** Luna adds a zone under a suffix from Earth, which it has yet to hear. */
class VettingTest {
  private static final String ZONE = "medical.earth.";
  private static final Name HOST = Name.of("host1." + ZONE);

  private final Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
  private final Island earth = sea.found("earth");
  private final Island luna = sea.found("luna");
  private final List<StreamMessage> late = new ArrayList<>();
  private Island mars;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHiddenZoneNeverLeaves(boolean whole) {
    earth.order(new FeedCommand.Hide(Archipelago.patterns(ZONE)));
    moveUnheard(whole);
    hearEarth();
    assertThat(sea.scheduler.runUntil(() -> atMars() == Status.OK, 130_000)).isFalse();
    assertThat(luna.feeds.isHidden(Name.of(ZONE))).isTrue();
    assertThat(alarms()).doesNotContain("hiding-unheard");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anotherLeavesOnceTheOldIslandIsHeard(boolean whole) {
    moveUnheard(whole);
    hearEarth();
    requireShown();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orOnAnOrder(boolean whole) {
    moveUnheard(whole);
    luna.order(new FeedCommand.Publish(Archipelago.patterns(ZONE)));
    requireShown();
  }

  @Test
  void aQuestionThatWasPassedOverIsPutAgainWhenTheSuffixReturns() {
    Federation lunas = askTooEarly();
    Federation marss = sea.giving(ZONE, "mars");
    sea.replan(marss);
    sea.run(10_000);
    sea.replan(lunas);
    luna.add(ZONE, 3);
    requireShown();
  }

  /** Earth never knows of a move from itself to Luna, so it tells Luna nothing unasked. */
  @Test
  @KnownBug("early-question-waits-an-hour")
  void aQuestionThatWasPassedOverIsAnsweredOnceTheOldIslandKnows() {
    Federation lunas = askTooEarly();
    Federation marss = sea.giving(ZONE, "mars");
    sea.replan(marss);
    sea.run(10_000);
    luna.order(new DirectoryCommand.Replace(lunas));
    sea.run(10_000);
    sea.replan(lunas);
    luna.add(ZONE, 3);
    sea.run(600_000);
    Status early = atMars();

    sea.run(3_600_000);
    requireShown();
    assertThat(early).as("early-question-waits-an-hour").isEqualTo(Status.OK);
  }

  /** Only Luna hears that the suffix is its own, and asks Earth. Gives that federation. */
  private Federation askTooEarly() {
    mars = sea.found("mars", "*.earth.");
    sea.run(70_000);
    Federation lunas = sea.giving(ZONE, "luna");
    luna.order(new DirectoryCommand.Replace(lunas));
    sea.run(10_000);
    return lunas;
  }

  private void moveUnheard(boolean whole) {
    mars = whole ? sea.found("mars", "*.earth.") : sea.found("mars");
    var _ = luna.addPartials();
    Partials partials = mars.addPartials();
    sea.run(70_000);
    sea.network.lost = sent -> sent.from().equals("earth") && late.add(sent);
    sea.replan(sea.giving(ZONE, "luna"));
    luna.add(ZONE, 3);
    // The first only has Luna's list followed.
    for (int ask = 0; ask < 2; ask++) {
      mars.replica.entry(() -> partials.want(HOST, Type.A, false));
      sea.run(5000);
    }
    sea.run(900_000);
    assertThat(atMars()).isEqualTo(Status.MISS);
    assertThat(alarms()).contains("hiding-unheard");
  }

  private void hearEarth() {
    sea.network.lost = _ -> false;
    late.forEach(sent -> (sent.to().equals("luna") ? luna : mars).transport.receive(sent));
  }

  private void requireShown() {
    sea.run(10_000);
    assertThat(atMars()).isEqualTo(Status.OK);
    assertThat(alarms()).doesNotContain("hiding-unheard");
  }

  private Status atMars() {
    return Lookup.answer(mars.zones(), HOST, Type.A, sea.now()).status();
  }

  private List<String> alarms() {
    return luna.replica.state.alarms().active().stream().map(Alarms.Alarm::kind).toList();
  }
}
