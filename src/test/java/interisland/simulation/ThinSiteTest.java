package interisland.simulation;

import static interisland.simulation.World.SECOND;
import static interisland.simulation.WorldTest.first;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** Some of those sites are thin too, and have the burst ahead of their answers. */
  @Test
  void headquartersAnswersTheSitesThatAllAskForItsName() {
    Fleet fleet = new Fleet(20, 10, 1);
    Site thin = fleet.sites.get(4);
    assertThat(fleet.bitsPerSecond(thin)).isEqualTo(2400);
    List<Site> others = fleet.sites.stream().filter(site -> !site.equals(thin)).toList();
    fleet.world.run(90 * SECOND);
    fleet.cutOff(thin, true);
    others.forEach(site -> fleet.clients.ask(Fleet.gateway(site), Fleet.apex(thin.name()), 0));
    fleet.edit(fleet.leader(), Fleet.SHARED, 200);
    fleet.world.run(World.MINUTE);
    assertThat(others).allMatch(fleet.clients::isAnswered);

    fleet.cutOff(thin, false);

    assertThat(fleet.world.runUntil(() -> fleet.isCurrent(thin), World.MINUTE)).isTrue();
  }

  /** Its modem has a third of the plan's rate, and drops full datagrams. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 8, 11, 15, 21, 27})
  void spareRepairDoesNotKeepItsLinkFull(int seed) {
    Noise noise = new Noise(0.12, 4, 0.097, 0.155, new Fades(0.098, 4547), new Modem(25_445, 1184));
    Blueprint blueprint =
        WorldTest.islands(1, true)
            .speed(20)
            .link("earth", "tharsis", Hours.ALWAYS, 75_868, 7340, noise);
    world = new World(blueprint, seed).start();
    world.run(3 * SECOND);
    Random random = new Random(seed);
    while (edits < 480) {
      apply(Stream.generate(() -> addition(random)).limit(60).toList());
      world.run(300);
    }
    long written = world.now();

    assertThat(world.runUntil(this::isCurrent, 200 * SECOND)).isTrue();
    assertThat(world.now() - written).isLessThan(6 * World.MINUTE);
  }

  private Transaction addition(Random random) {
    byte[] text = new byte[120];
    random.nextBytes(text);
    return addition("TXT " + HexFormat.of().formatHex(text));
  }

  private Transaction addition(String data) {
    var add = List.of(RecordText.parse("h%d.earth. 300 IN %s".formatted(edits++, data)));
    return new Transaction(EARTH, List.of(), add);
  }

  private void apply(List<Transaction> transactions) {
    world.await(first(world, "earth").gateway().updater().apply(transactions));
  }

  private void edit() {
    apply(List.of(addition("A 10.0.0.1")));
  }

  private boolean isCurrent() {
    var zones = first(world, "tharsis").gateway().fence().latest().zones();
    return requireNonNull(zones.get(EARTH)).head().sequence() == edits;
  }
}
