package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dtn.stream.Transport;
import interisland.external.resolver.Outside;
import interisland.external.resolver.OutsideCommand;
import interisland.replication.feed.Archipelago.Island;
import interisland.replication.partial.Partials;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Earth splits a zone, and its reply reaches Mars ahead of the list that has the new zone. */
class OvertakenListTest {
  private static final Name WWW = Name.of("www.lab.earth.");
  private static final String ADDRESS = WWW + " 60 IN A 10.0.0.1";

  private final Archipelago sea = new Archipelago("earth-mars");
  private final Island earth = sea.found("earth");
  private final Island mars = sea.found("mars");
  private final Partials partials = mars.addPartials();

  @BeforeEach
  void meet() {
    var _ = earth.addPartials();
    mars.replica.state.add(
        new Outside(
            mars.replica.state,
            mars.ledger,
            partials,
            () -> sea.federation,
            mars.feeds::infoChanged));
  }

  @Test
  void aHeldNameStays() {
    assertThat(missesAfterTheClockWasFastBy(0)).isFalse();
  }

  @Test
  void soItDoesAfterTheOriginsClockWasSetBack() {
    assertThat(missesAfterTheClockWasFastBy(600_000)).isFalse();
  }

  private boolean missesAfterTheClockWasFastBy(long fastMs) {
    earth.change("earth.", List.of(), ADDRESS);
    mars.order(new OutsideCommand.Preload(List.of(WWW), false));
    earth.clockErrorMs = fastMs;
    sea.run(70_000);
    assertThat(isAnswered()).isTrue();
    sea.network.damage =
        message -> {
          sea.network.notBeforeNanos =
              message.channel() == Transport.Channel.DELTA
                  ? mars.replica.state.loop().nanos() + 20_000_000_000L
                  : 0;
          return message;
        };

    earth.clockErrorMs = 0;
    Zone lab = interisland.ticket.Island.build("lab.earth.", 50, ADDRESS);
    earth.replica.entry(() -> earth.install(lab));

    return sea.scheduler.runUntil(() -> !isAnswered(), 60_000);
  }

  private boolean isAnswered() {
    return Lookup.answer(mars.zones(), WWW, Type.A, sea.now()).status() == Status.OK;
  }
}
