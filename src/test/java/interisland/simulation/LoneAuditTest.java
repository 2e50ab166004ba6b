package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.health.Alarms;
import interisland.cluster.state.Timekeeper;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.dns.ZonePattern;
import interisland.node.config.Scenario.Noise;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.origin.update.Applied;
import interisland.origin.update.Transaction;
import interisland.replication.feed.model.FeedCommand;
import interisland.simulation.Blueprint.Hours;
import interisland.zone.file.RecordText;
import interisland.zone.file.ZoneFiles;
import interisland.zone.lookup.Answer.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A record of a lone gateway is changed behind the log's back, as bad memory would change it. */
class LoneAuditTest {
  private static final Name EARTH = Name.of("earth.");
  private static final Name OTHER = Name.of("other.earth.");
  private static final Rr RIGHT = RecordText.parse("www.earth. 60 IN A 10.0.0.1");
  private static final Rr WRONG = RecordText.parse("www.earth. 60 IN A 10.6.6.6");
  private static final long PATIENCE_MS = 20_000;

  private final World world = new World(blueprint(), 1).start();
  private final Machine earth = world.site("earth").machines().getFirst();
  private final Machine luna = world.site("luna").machines().getFirst();
  private final Machine mars = world.site("mars").machines().getFirst();

  private static Blueprint blueprint() {
    String head = "$TTL 60\n@ SOA ns root 1 60 60 60 60\n@ NS ns.test.\nwww A 10.0.0.1\n";
    List<OwnZone> own =
        Stream.of(EARTH, OTHER)
            .map(apex -> ZoneFiles.parse("$ORIGIN " + apex + "\n" + head, "zone"))
            .map(zone -> new OwnZone(zone, World.DAY))
            .toList();
    return new Blueprint()
        .island(new Blueprint.Island("earth", 1, List.of(EARTH), own, List.of(), true))
        .island(island("luna", List.of(new ZonePattern(EARTH))))
        .island(island("mars", List.of()))
        .link("earth", "luna", Hours.ALWAYS, 640_000, 100, Noise.NONE)
        .link("earth", "mars", Hours.ALWAYS, 640_000, 100, Noise.NONE);
  }

  private static Blueprint.Island island(String name, List<ZonePattern> replicas) {
    return new Blueprint.Island(name, 1, List.of(Name.of(name)), List.of(), replicas, true);
  }

  @Test
  void anOwnZoneIsWithheldFromAllUntilARestartHasRebuiltIt() {
    spoil(earth);
    assertThat(SideZones.lookUp(earth, Name.of("www.other.earth.")).status()).isEqualTo(Status.OK);
    assertThat(add(OTHER).count()).isOne();
    assertThat(add(EARTH).refusal()).hasMessageContaining("digest");
    world.await(mars.gateway().desk().issue(SideZones.HOST, RIGHT.owner(), Type.A, false));
    world.run(5000);
    assertThat(SideZones.lookUp(mars, RIGHT.owner()).status()).isEqualTo(Status.MISS);

    earth.kill();
    earth.start();
    awaitRight(earth);
    awaitRight(mars);
    assertThat(add(EARTH).count()).isOne();
  }

  @Test
  void aReplicaWhoseCheckpointIsWrongTooIsRefilled() {
    spoil(luna);
    world.await(luna.gateway().cluster().pinCheckpoint()).close();
    luna.kill();
    luna.start();
    world.run(PATIENCE_MS);
    assertWithheld(luna);

    world.await(luna.gateway().island().state().propose(new FeedCommand.Refill(EARTH)));
    awaitRight(luna);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreDoesNotPassWrongRecordsForRightOnes(boolean noticed) {
    if (noticed) {
      spoil(earth);
    } else {
      world.run(2000);
      changeRecord(earth);
      assertThat(add(OTHER).count()).isOne();
    }
    Site site = world.site("earth");
    site.restore(backUp(), site.machines(), 0);
    for (int ms = 0; ms < PATIENCE_MS; ms += 100) {
      assertThat(SideZones.lookUp(earth, RIGHT.owner()).records()).doesNotContain(WRONG);
      world.run(100);
    }
    assertWithheld(earth);
    assertThat(SideZones.lookUp(earth, Name.of("www.other.earth.")).status()).isEqualTo(Status.OK);
  }

  @Test
  void aCopyOfAnUnsoundZoneHoldsUpNoOtherZone() {
    subscribe(OTHER);
    subscribe(EARTH);
    spoil(earth);
    Site site = world.site("earth");
    site.restore(backUp(), site.machines(), 0);
    world.run(PATIENCE_MS);
    world.await(mars.gateway().island().state().propose(new FeedCommand.Adopt("earth")));
    world.run(PATIENCE_MS);
    assertThat(add(OTHER).count()).isOne();
    world.run(10 * PATIENCE_MS);
    assertThat(SideZones.lookUp(mars, RIGHT.owner()).records()).doesNotContain(WRONG);
    assertThat(SideZones.lookUp(mars, Name.of("new.other.earth.")).status())
        .as("unsound-copy-stalls-feed")
        .isEqualTo(Status.OK);
  }

  private void subscribe(Name apex) {
    var order = new FeedCommand.Subscribe(List.of(new ZonePattern(apex)));
    world.await(mars.gateway().island().state().propose(order));
  }

  private void spoil(Machine node) {
    world.run(2000);
    changeRecord(node);
    // Lookups see the planted record once any log entry has made a view.
    world.await(node.gateway().island().state().propose(new Timekeeper.Accept()));
    world.run(PATIENCE_MS);
    assertWithheld(node);
  }

  private static void changeRecord(Machine node) {
    node.gateway().island().state().zones().put(EARTH, WRONG.owner(), List.of(WRONG));
  }

  private Path backUp() {
    try (var pinned = world.await(earth.gateway().cluster().pinCheckpoint())) {
      return Operator.copy(pinned.folder());
    }
  }

  private static void assertWithheld(Machine node) {
    assertThat(SideZones.lookUp(node, RIGHT.owner()).status()).isEqualTo(Status.MISS);
    assertThat(node.alarms().active()).map(Alarms.Alarm::kind).contains("zone-unsound");
  }

  private void awaitRight(Machine node) {
    assertThat(
            world.runUntil(
                () ->
                    node.serves()
                        && SideZones.lookUp(node, RIGHT.owner()).records().equals(List.of(RIGHT)),
                PATIENCE_MS))
        .isTrue();
    assertThat(node.alarms().active()).isEmpty();
  }

  private Applied add(Name apex) {
    Rr added = RecordText.parse("new." + apex + " 60 IN A 10.0.0.2");
    return world.await(
        earth.gateway().updater().apply(List.of(new Transaction(apex, List.of(), List.of(added)))));
  }
}
