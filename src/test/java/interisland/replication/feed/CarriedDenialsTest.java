package interisland.replication.feed;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.zone.Zone;
import interisland.zone.lookup.Answer.Status;
import interisland.zone.lookup.Lookup;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Type;

/** Mars shows a moved zone's last version while the new island's copy is on its way. */
class CarriedDenialsTest extends AbsentSubscriber {
  @Test
  void itDeniesNoNameUntilItHasCaughtUp() {
    startAndCutMarsOff();
    reconnect();
    earth.edit(FARM, 10, 400, 200);
    sea.awaitEqual(FARM, earth, mars);
    offer("luna");
    sea.network.bytesPerSecond = 1000;
    Zone export = earth.zone(FARM);
    luna.replica.entry(() -> luna.install(export));
    sea.run(70_000);
    assertThat(mars.zone(FARM).info().origin()).isEqualTo("luna");

    luna.change(FARM, List.of(), "new." + FARM + " 60 IN A 10.0.0.1");
    sea.run(70_000);
    mars.restart();
    assertThat(statusAtMars("new")).isEqualTo(Status.MISS);
    assertThat(statusAtMars("host1")).isEqualTo(Status.OK);

    sea.run(1_500_000);
    sea.awaitEqual(FARM, luna, mars);
    assertThat(statusAtMars("new")).isEqualTo(Status.OK);
    assertThat(statusAtMars("absent")).isEqualTo(Status.NXDOMAIN);
  }

  private Status statusAtMars(String host) {
    return Lookup.answer(mars.zones(), Name.of(host + "." + FARM), Type.A, sea.now()).status();
  }
}
