package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport;
import interisland.origin.serial.OwnSerials;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.feed.model.FeedCommand;
import interisland.replication.partial.Partials;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** What is hidden stays hidden, whatever comes late. Restores are in the simulation's tests. */
class HidingTest {
  private static final List<ZonePattern> MEDICAL = Archipelago.patterns("medical.earth.");

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");

  @Test
  void aReplyThatTheListHasOvertakenDoesNotBringAHiddenZoneBack() {
    Island mars = sea.found("mars", "earth.");
    var _ = earth.addPartials();
    Partials partials = mars.addPartials();
    earth.add("medical.earth", 3);
    sea.run(5000);
    List<StreamMessage> slow = new ArrayList<>();
    sea.network.lost = sent -> sent.channel() == Transport.Channel.REPLY && slow.add(sent);
    mars.replica.entry(() -> partials.want(Name.of("host1.medical.earth"), Type.A, false));
    sea.run(5000);
    int before = slow.size();
    earth.order(new FeedCommand.Hide(MEDICAL));
    sea.run(5000);
    assertThat(mars.zone("medical.earth")).isNull();

    slow.subList(0, before).forEach(mars.transport::receive);
    sea.run(1000);
    assertThat(mars.zone("medical.earth")).isNull();

    List<StreamMessage> rest = List.copyOf(slow.subList(before, slow.size()));
    sea.network.lost = _ -> false;
    rest.forEach(mars.transport::receive);
    earth.order(new FeedCommand.Publish(MEDICAL));
    sea.run(5000);
    mars.replica.entry(() -> partials.want(Name.of("host1.medical.earth"), Type.A, false));
    sea.run(70_000);
    assertThat(mars.zone("medical.earth").verdict(Name.of("host1.medical.earth"))).isNotNull();
    assertThat(mars.alarms()).isEmpty();
  }

  @Test
  void aHiddenZoneStaysHiddenWhenItsNewIslandAddsItFromAFileOfItsOwn() {
    Archipelago moving = new Archipelago("earth-luna", "earth-mars", "luna-mars");
    Island old = moving.found("earth");
    Island luna = moving.found("luna");
    Island mars = moving.found("mars", "*.earth.");
    old.order(new FeedCommand.Hide(Archipelago.patterns("medical.earth.")));
    old.add("medical.earth", 3);
    moving.run(70_000);
    assertThat(mars.zone("medical.earth")).isNull();

    moving.offer("medical.earth", "luna");
    moving.run(70_000);
    luna.add("medical.earth", 3);
    old.replica.entry(() -> old.remove(Name.of("medical.earth")));
    moving.run(130_000);
    Name host = Name.of("host1.medical.earth");
    assertThat(Lookup.answer(mars.zones(), host, Type.A, moving.now()).status())
        .isNotEqualTo(Status.OK);
  }

  @Test
  void aHiddenZoneThatIsRemovedBeforeItsSuffixMovesStaysHidden() {
    for (String pattern : List.of("medical.earth.", "*.earth.")) {
      Archipelago moving = new Archipelago("earth-luna");
      Island old = moving.found("earth");
      Island luna = moving.found("luna");
      old.order(new FeedCommand.Hide(Archipelago.patterns(pattern)));
      old.add("medical.earth", 3);
      old.replica.entry(
          () -> new OwnSerials(old.replica.state, old.ledger).end(old.zone("medical.earth")));

      moving.offer("medical.earth", "luna");
      moving.run(70_000);

      assertThat(luna.feeds.isHiddenByName(Name.of("medical.earth"))).isTrue();
    }
  }
}
