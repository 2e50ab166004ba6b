package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.KnownBug;
import interisland.dns.Name;
import interisland.replication.feed.Archipelago.Island;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** An island in format 3 has hidden a zone, which moves to one in format 4 without an export. */
class HiddenAtOlderIslandTest {
  @Test
  @KnownBug("hidden-moved-from-older-island")
  void itStaysHidden() {
    Archipelago sea = new Archipelago("earth-luna", "earth-mars", "luna-mars");
    Island earth = sea.found("earth", 3);
    Island luna = sea.found("luna");
    Island mars = sea.found("mars", "*.earth.");
    earth.order(new FeedCommand.Hide(Archipelago.patterns("medical.earth.")));
    earth.add("medical.earth", 3);
    sea.run(70_000);

    sea.replan(sea.giving("medical.earth", "luna"));
    sea.run(70_000);
    luna.add("medical.earth", 3);
    sea.run(130_000);
    assertThat(
            Lookup.answer(mars.zones(), Name.of("host1.medical.earth"), Type.A, sea.now()).status())
        .as("hidden-moved-from-older-island")
        .isNotEqualTo(Status.OK);
  }
}
