package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** Earth goes back to before it had two zones, adds them in the other order, and hides one. */
class HiddenAfterRollbackTest {
  private static final Name HOST = Name.of("host1.a.earth.");

  private final Archipelago sea = new Archipelago("earth-luna");

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void noReplicaShowsItThoughAWholeOneIsKept(boolean whole, boolean hiddenAtOnce) {
    Island earth = sea.found("earth");
    Island luna = whole ? sea.found("luna", "*.earth.") : sea.found("luna");
    var _ = earth.addPartials();
    Partials partials = luna.addPartials();
    earth.add("a.earth", 3);
    earth.add("b.earth", 3);
    luna.replica.entry(() -> partials.want(HOST, Type.A, false));
    sea.run(70_000);
    assertThat(at(luna)).isEqualTo(Status.OK);

    Island back = sea.rollBack("earth");
    var _ = back.addPartials();
    back.add("b.earth", 3);
    if (hiddenAtOnce) {
      back.add("a.earth", 3);
    } else {
      sea.run(260_000);
      assertThat(at(luna)).isEqualTo(Status.OK);
    }
    back.order(new FeedCommand.Hide(Archipelago.patterns("a.earth.")));
    sea.run(260_000);
    luna.restart();
    sea.run(260_000);
    assertThat(at(luna)).isNotEqualTo(Status.OK);
    if (whole) {
      assertThat(luna.zone("a.earth").size()).isPositive();
      luna.order(new FeedCommand.Adopt("earth"));
      sea.run(70_000);
    }
    assertThat(luna.zone("a.earth")).isNull();
    assertThat(luna.alarms()).isEmpty();
  }

  private Status at(Island island) {
    return Lookup.answer(island.zones(), HOST, Type.A, sea.now()).status();
  }
}
