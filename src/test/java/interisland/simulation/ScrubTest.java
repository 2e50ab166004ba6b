package interisland.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.base.store.Folders;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.member.Founding;
import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.node.gateway.Genesis.OwnZone;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class ScrubTest {
  private static final Name EARTH = Name.of("earth.");

  /** Enough for a file of its own, which later checkpoints link to. */
  private static final int NAMES = 100_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneGatewayWritesAZoneAfreshWhoseFileWentBadLongAfterItsStart(boolean noticed)
      throws IOException {
    ZoneEditor.Builder builder = new ZoneTables().newBuilder(EARTH);
    builder.add(new Rr(EARTH, Type.SOA, 60, new byte[22]));
    builder.add(new Rr(EARTH, Type.NS, 60, Name.of("ns.luna.").wire()));
    for (int i = 0; i < NAMES; i++) {
      builder.add(new Rr(Name.of(i + ".earth."), Type.A, 60, new byte[4]));
    }
    var own = List.of(new OwnZone(builder.finish(), World.DAY));
    var island = new Blueprint.Island("earth", 1, List.of(EARTH), own, List.of(), true);
    World world = new World(new Blueprint().island(island), 1).start();
    Machine node = world.site("earth").machines().getFirst();
    world.run(World.MINUTE);
    try (PinnedCheckpoint pin = world.await(node.gateway().cluster().pinCheckpoint())) {
      Path file =
          Folders.list(pin.folder()).stream()
              .filter(each -> each.getFileName().toString().startsWith("zone-"))
              .findFirst()
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    if (noticed) {
      node.gateway().cluster().scrub();
    }
    assertThat(world.runUntil(() -> !node.serves(), noticed ? 5000 : 11 * World.MINUTE)).isFalse();
    node.kill();
    Founding.verify(Folders.list(node.disk.root().resolve("checkpoints")).getLast());
    node.start();
    assertThat(world.runUntil(node::serves, World.MINUTE)).isTrue();
    assertThat(node.gateway().fence().latest().zones().get(EARTH).size()).isEqualTo(NAMES + 1);
  }
}
