package interisland.simulation;

import static interisland.simulation.World.SECOND;
import static interisland.simulation.WorldTest.first;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.node.config.Scenario.Noise;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** A site on a thin link must get its changes. */
class ThinSiteTest {
  private static final Name EARTH = Name.of("earth.");

  private World world;
  private int edits;

  /** It is cut off while its zone takes an edit each second. */
  @ParameterizedTest
  @CsvSource({
    "2400, 400, 8",
    "2400, 400, 20",
    "2400, 400, 180",
    "9600, 400, 180",
    "2400, 1200, 20",
    "2400, 1200, 180",
    "9600, 1200, 180",
    "2400, 3000, 600"
  })
  void itIsCurrentWithinAMinuteOfItsReturn(long rate, long delayMs, int cutSeconds) {
    Blueprint blueprint =
        WorldTest.islands(1, true)
            .speed(1)
            .link("earth", "tharsis", Hours.ALWAYS, rate, delayMs, Noise.NONE);
    world = new World(blueprint, 1).start();
    world.run(90 * SECOND);
    world.space.cutOff("tharsis", true);
    while (edits < cutSeconds) {
      edit();
      world.run(SECOND);
    }
    world.space.cutOff("tharsis", false);
    long back = world.now();

    assertThat(world.runUntil(this::isCurrent, World.HOUR)).isTrue();
    assertThat(world.now() - back).isLessThan((rate > 2400 ? 30 : 60) * SECOND);
  }

  @Test
  void itGetsAChangeWhileOtherSitesFillItsLinkWithRequests() {
    Fleet fleet = new Fleet(5, 10, 1);
    Site thin = fleet.sites.getLast();
    assertThat(fleet.bitsPerSecond(thin)).isEqualTo(2400);
    fleet.world.run(90 * SECOND);
    for (int second = 0; second < 80; second++) {
      Name name = Name.of("n" + second + "." + Fleet.apex(thin.name()));
      for (Site other : fleet.sites.subList(0, 4)) {
        var desk = Fleet.gateway(other).gateway().desk();
        fleet.world.await(desk.issue(TicketHolders.REQUESTERS.getFirst(), name, Type.A, false));
      }
      if (second == 20) {
        fleet.edit(fleet.leader(), Fleet.SHARED, 1);
      }
      fleet.world.run(SECOND);
    }
    boolean withinAMinute = fleet.isCurrent(thin);

    assertThat(fleet.world.runUntil(() -> fleet.isCurrent(thin), World.HOUR)).isTrue();
    assertThat(withinAMinute).isTrue();
  }

  private void edit() {
    var add = List.of(RecordText.parse("h%d.earth. 300 IN A 10.0.0.1".formatted(edits++)));
    var updater = first(world, "earth").gateway().updater();
    world.await(updater.apply(List.of(new Transaction(EARTH, List.of(), add))));
  }

  private boolean isCurrent() {
    var zones = first(world, "tharsis").gateway().fence().latest().zones();
    return requireNonNull(zones.get(EARTH)).head().sequence() == edits;
  }
}
