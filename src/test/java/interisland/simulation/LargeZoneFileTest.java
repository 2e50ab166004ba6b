package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import interisland.base.store.Folders;
import interisland.base.store.MemoryDisk;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.Manifest;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.federation.trust.CheapCurves;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.node.gateway.Restoration;
import interisland.origin.update.Transaction;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import interisland.zone.file.ZoneFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

/** A zone is large enough for a file of its own, which checkpoints share, and that goes bad. */
class LargeZoneFileTest {
  private static final Name EARTH = Name.of("earth.");
  private static final int NAMES = 100_000;

  private World world;
  private Site site;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneGatewayMendsItUnaided(boolean checkpointed) throws IOException {
    start(1);
    Machine node = site.machines().getFirst();
    save(node, "saved");
    if (checkpointed) {
      world.await(node.gateway().cluster().pinCheckpoint()).close();
    } else {
      world.run(15_000);
    }
    node.kill();
    damage(node);

    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
    var zone = world.await(node.gateway().fence().read()).zones().get(EARTH);
    assertThat(zone.at(Name.of("saved.earth."))).hasSize(1);
    assertThat(zone.size()).isEqualTo(NAMES + 2);
  }

  /** Version 0.4 leaves such copies, and the converter leaves some of their files unchanged. */
  @Test
  void anUncompressedCopyIsNotTakenForATwin() throws IOException {
    start(1);
    Machine node = site.machines().getFirst();
    node.kill();
    Path twins = node.disk.root().resolve("twins");
    Folders.list(twins).forEach(Folders::delete);
    Path checkpoint = newestCheckpoint(node);
    List<Path> plain = new ArrayList<>();
    for (Manifest.File file : Checkpoint.read(checkpoint).manifest().files()) {
      String name =
          "%08x-%d-%s".formatted(file.checksum(), file.size(), file.path().replace('/', '-'));
      plain.add(Files.copy(checkpoint.resolve(file.path()), twins.resolve(name)));
    }

    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
    save(node, "saved");
    world.await(node.gateway().cluster().pinCheckpoint()).close();
    world.run(100);
    assertThat(plain).isNotEmpty().noneMatch(Files::exists);
    node.kill();
    damage(node);
    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
  }

  @Test
  void updatesAreRefusedWhileThereIsStillRoomForSecondCopies() {
    start(1);
    Machine node = site.machines().getFirst();
    long bytes = Checkpoint.read(newestCheckpoint(node)).manifest().bytes();
    node.disk.setFreeBytes((256 << 20) + 5 * bytes / 2);
    world.run(1000);
    assertThat(node.gateway().cluster().diskNearlyFull()).isTrue();
  }

  @Test
  void aCheckpointWithNoRoomForItsCopiesDoesNotCount() {
    start(1);
    Machine node = site.machines().getFirst();
    save(node, "saved");
    Path before = newestCheckpoint(node);
    node.disk.setFreeBytes(32 << 20);
    assertThatThrownBy(() -> world.await(node.gateway().cluster().pinCheckpoint()))
        .hasMessageContaining("no room for second copies");
    assertThat(newestCheckpoint(node)).isEqualTo(before);

    node.disk.setFreeBytes(1L << 40);
    assertThat(world.runUntil(() -> !newestCheckpoint(node).equals(before), 20_000)).isTrue();
    world.run(1000);
    assertThat(Folders.list(node.disk.root().resolve("twins")))
        .hasSize(Checkpoint.read(newestCheckpoint(node)).manifest().files().size() + 1);
  }

  @Test
  void anIslandThatShrinksMakesSecondCopiesAtOnce() {
    start(3);
    world.run(15_000);
    Machine node = site.leader().orElseThrow();
    for (Machine other : others(node)) {
      world.await(node.gateway().cluster().remove(other.member.name()));
      other.kill();
    }
    world.run(5000);
    node.kill();
    Folders.delete(largestZoneFile(node));

    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
  }

  @Test
  void aLoneGatewayOnANearlyFullDiskKeepsASavedUpdate() throws IOException {
    Machine node = stoppedWithNoRoom();
    damage(node);

    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
    var zone = world.await(node.gateway().fence().read()).zones().get(EARTH);
    assertThat(zone.at(Name.of("saved.earth."))).hasSize(1);
    assertThat(zone.size()).isEqualTo(NAMES + 2);
  }

  @Test
  void soItDoesIfTheWholeFileIsLost() {
    Machine node = stoppedWithNoRoom();
    Folders.delete(largestZoneFile(node));

    node.start();
    assertThat(world.runUntil(node::serves, 20_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLoneGatewayWithNoRoomMendsItsManifestEachTime(boolean lost) throws IOException {
    Machine node = stoppedWithNoRoom();
    for (int round = 0; round < 2; round++) {
      Path manifest = newestCheckpoint(node).resolve("manifest");
      if (lost) {
        Folders.delete(manifest);
      } else {
        damage(manifest);
      }

      node.start();
      assertThat(world.runUntil(node::serves, 20_000)).isTrue();
      var zone = world.await(node.gateway().fence().read()).zones().get(EARTH);
      assertThat(zone.at(Name.of("saved.earth."))).hasSize(1);
      assertThat(zone.size()).isEqualTo(NAMES + 2);
      node.kill();
    }
  }

  @Test
  void soDoesASalvageThatComesBeforeAnyStart() throws IOException {
    Machine node = stoppedWithNoRoom();
    assertThat(Restoration.salvage("earth", node.disk, CheapCurves.INSTANCE).position())
        .isPositive();
    damage(newestCheckpoint(node).resolve("manifest"));

    Throwable refusal =
        catchThrowable(() -> Restoration.salvage("earth", node.disk, CheapCurves.INSTANCE));
    assertThat(refusal).isNull();
  }

  private Machine stoppedWithNoRoom() {
    start(1);
    Machine node = site.machines().getFirst();
    save(node, "saved");
    node.disk.setFreeBytes(200 << 20);
    world.run(1000);
    world.await(node.gateway().cluster().pinCheckpoint()).close();
    node.kill();
    return node;
  }

  @Test
  void aLeaderThatSendsItToAnEmptyMemberWritesItAfresh() throws IOException {
    start(3);
    world.run(15_000);
    Machine leader = site.leader().orElseThrow();
    Machine emptied = others(leader).getFirst();
    damage(leader);
    emptied.kill();
    emptied.disk = new MemoryDisk();
    emptied.start();

    assertThat(world.runUntil(emptied::serves, 40_000)).isTrue();
    save(emptied, "after");
    assertThat(leader.disk.root().resolve("set-aside")).doesNotExist();
  }

  @Test
  void aMemberThatFindsItWithoutAMajorityKeepsItsStateAndMendsLater() throws IOException {
    start(3);
    Machine damaged = site.leader().orElseThrow();
    List<Machine> others = others(damaged);
    others.forEach(Machine::kill);
    damage(damaged);
    damaged.gateway().cluster().scrub();
    world.run(30_000);

    others.getFirst().start();
    world.run(20_000);
    save(damaged, "after");
    damaged.kill();
    damaged.start();
    assertThat(world.runUntil(damaged::serves, 20_000)).isTrue();
  }

  @Test
  void aCopyThatTheReceiversDiskSpoilsLeavesTheSenderInTheLog() {
    start(3);
    Machine leader = site.leader().orElseThrow();
    Machine bad = others(leader).getFirst();
    bad.kill();
    bad.disk = new MemoryDisk();
    bad.disk.spoilFetchedFiles();
    bad.start();

    for (int i = 0; i < 100; i++) {
      world.run(100);
      assertThat(leader.alarms().active()).noneMatch(alarm -> alarm.kind().equals("disk-failed"));
    }
    assertThat(bad.serves()).isFalse();
    save(leader, "after");
  }

  private List<Machine> others(Machine one) {
    return site.machines().stream().filter(node -> !node.equals(one)).toList();
  }

  private void start(int count) {
    var small =
        ZoneFiles.parse(
            "earth. 300 IN SOA ns.test. root.test. 1 60 60 60 60\nearth. 300 IN NS ns.test.\n",
            "earth");
    ZoneEditor.Builder builder = new ZoneTables().newBuilder(EARTH);
    builder.add(small.soa());
    small.at(EARTH).forEach(builder::add);
    for (int i = 0; i < NAMES; i++) {
      builder.add(address("h" + i));
    }
    var own = List.of(new OwnZone(builder.finish(), World.DAY));
    var island = new Blueprint.Island("earth", count, List.of(EARTH), own, List.of(), true);
    world = new World(new Blueprint().island(island), 1).start();
    site = world.site("earth");
  }

  private static Rr address(String label) {
    return new Rr(Name.of(label + ".earth."), Type.A, 60, new byte[4]);
  }

  private void save(Machine node, String label) {
    var update = List.of(new Transaction(EARTH, List.of(), List.of(address(label))));
    assertThat(world.await(node.gateway().updater().apply(update)).count()).isOne();
  }

  private static Path newestCheckpoint(Machine node) {
    return Folders.list(node.disk.root().resolve("checkpoints")).getLast();
  }

  private static Path largestZoneFile(Machine node) {
    return Folders.list(newestCheckpoint(node)).stream()
        .filter(each -> each.getFileName().toString().startsWith("zone-"))
        .max(Comparator.comparingLong(LargeZoneFileTest::size))
        .orElseThrow();
  }

  private static void damage(Machine node) throws IOException {
    damage(largestZoneFile(node));
  }

  private static void damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private static long size(Path file) {
    try {
      return Files.size(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
