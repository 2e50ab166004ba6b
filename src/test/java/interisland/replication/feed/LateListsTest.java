package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.MemoryTransport.StreamMessage;
import interisland.dtn.stream.Transport.Channel;
import interisland.zone.lookup.Answer.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A suffix moves to Luna, which then adds a zone there. Its reply to Vesta overtakes two of its
 * lists: one from before the deed, and one from between the deed and the zone (seed 20101443).
 */
class LateListsTest {
  private static final String FARM = "farm.void.";
  private static final String WWW = "www." + FARM;

  private final Archipelago sea = new Archipelago("earth-luna", "earth-vesta", "luna-vesta");
  private final Asker earth = new Asker(sea, "earth");
  private final Asker luna = new Asker(sea, "luna");
  private final Asker vesta = new Asker(sea, "vesta");
  private final List<StreamMessage> late = new ArrayList<>();

  @BeforeEach
  void overtakeTheLists() {
    sea.offer("void.", "earth");
    sea.run(5000);
    assertThat(earth.status(WWW)).isEqualTo(Status.REFUSED);
    sea.network.lost =
        message ->
            message.from().equals("luna")
                && message.to().equals("vesta")
                && message.channel() == Channel.DELTA
                && late.add(message);
    vesta.ask("host1.luna.");
    sea.run(5000);
    sea.offer(FARM, "luna");
    sea.run(70_000);
    luna.add(FARM, List.of(WWW));
    sea.run(1000);
    vesta.ask(WWW);
    sea.run(5000);
    assertThat(vesta.status(WWW)).isEqualTo(Status.OK);
  }

  @Test
  void theZoneIsNotRefusedInBetween() {
    sea.network.lost = _ -> false;
    for (StreamMessage message : late) {
      vesta.island.transport.receive(message);
      vesta.island.restart();
      assertThat(vesta.ask(WWW)).isIn(Status.OK, Status.MISS);
    }
    sea.run(130_000);
    assertThat(vesta.status(WWW)).isEqualTo(Status.OK);
    assertThat(vesta.tickets.open()).isZero();
  }

  @Test
  void itIsRefusedOnceItHasBeenRemoved() {
    luna.island.replica.entry(() -> luna.island.remove(Name.of(FARM)));
    sea.run(5000);
    sea.network.lost = _ -> false;
    for (StreamMessage message : late) {
      vesta.island.transport.receive(message);
      vesta.ask(WWW);
    }
    sea.run(130_000);
    assertThat(vesta.status(WWW)).isEqualTo(Status.REFUSED);
    assertThat(vesta.tickets.open()).isZero();
  }
}
