package interisland.simulation;

import interisland.base.store.Disk;
import interisland.base.store.RocksDisk;
import interisland.base.store.Store;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A data folder on RocksDB, as one process has it. Closing it closes what the process left open.
 */
final class RealFiles implements Disk, AutoCloseable {
  long freeBytes = 1L << 40;

  private final RocksDisk disk;
  private final List<Store> stores = new ArrayList<>();

  RealFiles(Path root) {
    disk = new RocksDisk(root);
  }

  @Override
  public Path root() {
    return disk.root();
  }

  @Override
  public Store open(Path folder) {
    stores.add(disk.open(folder));
    return stores.getLast();
  }

  @Override
  public Store openApart(Path folder, Path working) {
    stores.add(disk.openApart(folder, working));
    return stores.getLast();
  }

  @Override
  public Store openCopy(@Nullable Path saved, Path working) {
    stores.add(disk.openCopy(saved, working));
    return stores.getLast();
  }

  @Override
  public Store openRemains(Path folder) {
    return disk.openRemains(folder);
  }

  @Override
  public Store gatherRemains(Path folder, byte[] from, Path working, Consumer<byte[]> afterGap) {
    return disk.gatherRemains(folder, from, working, afterGap);
  }

  @Override
  public void checkTable(Path file) {
    disk.checkTable(file);
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  @Override
  public void sync(Path path) {}

  @Override
  public void close() {
    stores.forEach(Store::close);
    disk.close();
  }
}
