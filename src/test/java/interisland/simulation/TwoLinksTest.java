package interisland.simulation;

import static interisland.simulation.World.DAY;
import static interisland.simulation.World.HOUR;
import static interisland.simulation.World.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.dtn.directory.DirectoryCommand;
import interisland.federation.plan.Contact;
import interisland.node.config.Scenario.Fades;
import interisland.node.config.Scenario.Modem;
import interisland.node.config.Scenario.Noise;
import interisland.node.config.Scenario.NoisyContact;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Transaction;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ship with a wide link, and a capped backup. {@link Caps} checks every datagram. */
class TwoLinksTest {
  private static final Name SHORE = Name.of("shore.");
  private static final long CAP = 100_000;

  private World world;
  private int changes;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theBackupTakesOverAndHandsBackWithinAMinute(int gateways) {
    open(gateways, Hours.ALWAYS, Noise.NONE);
    arrivesWithin(change(1000), 5000);
    assertThat(onBackup()).isLessThan(1000);

    cut("vsat", true);
    arrivesWithin(change(1), MINUTE);
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("link-down") && alarm.contains("/vsat"));
    Name heldBack = change(5000);
    world.run(5 * MINUTE);
    assertThat(holds(heldBack)).isFalse();
    assertThat(alarms()).anyMatch(alarm -> alarm.contains("link-capped"));

    cut("vsat", false);
    arrivesWithin(heldBack, MINUTE);
    world.run(30_000);
    long before = onBackup();
    arrivesWithin(change(1000), 5000);
    assertThat(onBackup() - before).isLessThan(1000);
    assertThat(alarms()).isEmpty();
  }

  @Test
  void aBackupThatReturnsFirstIsFoundAfterBothHaveFailed() {
    open(1, Hours.ALWAYS, Noise.NONE);
    cut("vsat", true);
    cut("iridium", true);
    Name name = change(1);
    world.run(10 * MINUTE);

    cut("iridium", false);
    arrivesWithin(name, 5 * MINUTE);
  }

  @Test
  void aFailureOfOneDirectionIsEnough() {
    open(1, Hours.ALWAYS, Noise.NONE);
    world.space.direction("ship", "shore/vsat").down = true;
    world.run(MINUTE);
    assertThat(alarms()).filteredOn(alarm -> alarm.contains("link-down")).hasSize(2);
    arrivesWithin(change(1), 5000);
  }

  @Test
  void lossOnTheWideLinkSendsNothingByTheBackup() {
    open(1, Hours.ALWAYS, new Noise(0.2, 1, 0, 0, Fades.NONE, Modem.AS_PLANNED));
    for (int i = 0; i < 12; i++) {
      arrivesWithin(change(100), MINUTE);
      world.run(HOUR / 12);
    }
    assertThat(onBackup()).isLessThan(1500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"vsat", "iridium"})
  void aShipWhosePlanHasEndedLearnsTheNextByEitherLink(String failed) {
    Hours oneDay = new Hours(0, DAY, 0, Contact.FOR_EVER);
    world = new World(plan(1, oneDay, oneDay, Noise.NONE), 1).start();
    world.run(20_000);
    world.skip(2 * DAY);
    cut(failed, true);

    var next = plan(1, Hours.ALWAYS, Hours.ALWAYS, Noise.NONE).contacts;
    world.space.open(next);
    var order =
        new DirectoryCommand.SetPlan(next.stream().map(NoisyContact::contact).toList(), false);
    world.await(
        world.site("shore").machines().getFirst().gateway().island().state().propose(order));

    arrivesWithin(change(1), 30 * MINUTE);
  }

  private void open(int gateways, Hours wide, Noise noise) {
    world = new World(plan(gateways, wide, Hours.ALWAYS, noise), 1).start();
    world.run(20_000);
  }

  private static Blueprint plan(int gateways, Hours wide, Hours thin, Noise noise) {
    var follow = List.of(ZonePattern.of("shore."));
    return new Blueprint()
        .island(
            new Blueprint.Island(
                "shore", gateways, List.of(SHORE), zone("shore."), List.of(), true))
        .island(
            new Blueprint.Island(
                "ship", gateways, List.of(Name.of("ship.")), zone("ship."), follow, true))
        .link("shore", "ship", wide, 2_000_000, 300, noise)
        .via("vsat", false)
        .link("shore", "ship", thin, 128_000, 600, Noise.NONE)
        .via("iridium", true)
        .capped(CAP);
  }

  private static List<OwnZone> zone(String apex) {
    String text = "@ 300 IN SOA ns.@ root.@ 1 60 60 60 60\n@ 300 IN NS ns.@\n";
    return List.of(new OwnZone(ZoneFiles.parse(text.replace("@", apex), apex), 30 * DAY));
  }

  /** Adds so many names, of some 40 bytes each on the link, and gives the first. */
  private Name change(int names) {
    changes++;
    List<Rr> records =
        IntStream.range(0, names)
            .mapToObj(
                host -> {
                  byte[] text = new byte[32];
                  world.random.nextBytes(text);
                  return RecordText.parse(
                      "h%d.c%d.shore. 60 TXT %s"
                          .formatted(host, changes, HexFormat.of().formatHex(text)));
                })
            .toList();
    var updater = world.site("shore").machines().getFirst().gateway().updater();
    var _ = world.await(updater.apply(List.of(new Transaction(SHORE, List.of(), records))));
    return records.getFirst().owner();
  }

  private void arrivesWithin(Name name, long ms) {
    world.runUntil(() -> holds(name), ms);
    assertThat(holds(name)).as("%s has come", name).isTrue();
  }

  private boolean holds(Name name) {
    var zone =
        world.site("ship").machines().getFirst().gateway().fence().latest().zones().get(SHORE);
    return zone != null && !zone.at(name).isEmpty();
  }

  private void cut(String via, boolean down) {
    world.space.direction("shore", "ship/" + via).down = down;
    world.space.direction("ship", "shore/" + via).down = down;
  }

  private long onBackup() {
    return world.space.direction("shore", "ship/iridium").caps.bytes();
  }

  private List<String> alarms() {
    return world
        .machines()
        .flatMap(machine -> machine.alarms().active().stream())
        .map(Object::toString)
        .toList();
  }
}
