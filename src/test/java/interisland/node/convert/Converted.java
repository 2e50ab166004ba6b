package interisland.node.convert;

import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.state.IslandState;
import interisland.federation.trust.Curves;
import interisland.node.gateway.Island;
import interisland.node.gateway.Offline;
import interisland.node.recovery.BackupFile;
import interisland.zone.ZoneTables;
import interisland.zone.Zones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An island of the {@link RichSample}, before and after the converter.
 *
 * @param old its state in format 4
 * @param island its subjects, loaded from the converter's output
 */
record Converted(Format4 old, Island island, Checkpoint input, Checkpoint output, RocksDisk disk)
    implements AutoCloseable {
  /** Converts one of {@link RichSample#ISLANDS}, in a new folder within the one given. */
  static Converted of(String name, Path temporary) throws IOException {
    Path folder = Files.createTempDirectory(temporary, name);
    Path backup = RichSample.unpack("backups/" + name, folder.resolve("backup"));
    BackupFile.unpack(backup, folder.resolve("in"));
    Converter.island(name, folder.resolve("in"), folder.resolve("out"));
    Checkpoint input = Checkpoint.read(folder.resolve("in"));
    Checkpoint output = Checkpoint.read(folder.resolve("out"));

    RocksDisk disk = new RocksDisk(folder.resolve("disk"));
    ZoneTables zones = new ZoneTables();
    zones.load(input.folder().resolve(IslandState.ZONES_FILE));
    Store before = disk.openCopy(input.store(), disk.root().resolve("old"));
    Format4 old = Format4.read(name, input.position(), before, zones.snapshot());
    Store after = disk.openCopy(output.store(), disk.root().resolve("next"));
    Island island = Offline.island(name, after, Curves.REAL, old.time());
    island.state().restore(output.folder(), output.position(), output.manifest().mark().voters());
    return new Converted(old, island, input, output, disk);
  }

  /** The rows in format 5. */
  Store store() {
    return island.state().store();
  }

  Zones zones() {
    return island.state().zones().snapshot();
  }

  @Override
  public void close() {
    old.store().close();
    store().close();
    disk.close();
  }
}
