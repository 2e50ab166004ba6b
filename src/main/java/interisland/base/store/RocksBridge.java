package interisland.base.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Predicate;

/**
 * Carries a store across damage in its write-ahead files. RocksDB reads it up to the first fault,
 * and the later batches are redone on a copy. Unlike {@link RocksRemains}, it accounts for every
 * synced write.
 */
final class RocksBridge {
  private final long synced;
  private final Predicate<byte[]> outdates;
  private final Store target;
  private long nextWrite;

  /** Whether writes are lost that may yet be needed. */
  private boolean lacking;

  private RocksBridge(long found, long synced, Predicate<byte[]> outdates, Store target) {
    nextWrite = found + 1;
    this.synced = synced;
    this.outdates = outdates;
    this.target = target;
  }

  /** See {@link Disk#copyPastDamage}. */
  static boolean copy(Path folder, Predicate<byte[]> outdates, Store target) {
    try (RocksStore start = RocksStore.readOnly(folder, RocksSettings.durable(true))) {
      RocksBridge bridge =
          new RocksBridge(start.writeCount(), SyncMark.read(folder), outdates, target);
      if (bridge.isWhole()) {
        return false;
      }
      Page.copy(start, new byte[0], new byte[] {-1}, target);
      for (Path file : RocksRemains.numbered(folder, "log")) {
        WriteAheadFile.read(file, bridge::redo, () -> WriteAheadFile.Resume.NEXT_RECORD);
      }
      return bridge.isWhole();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isWhole() {
    return !lacking && nextWrite > synced;
  }

  private void redo(WrittenBatch batch) {
    boolean afterGap = batch.first() > nextWrite;
    // A gap past the mark is the torn tail of a power cut.
    if (batch.first() < nextWrite || (afterGap && nextWrite > synced)) {
      return;
    }
    lacking |= afterGap;
    nextWrite = batch.end();
    batch.redo(
        target,
        (key, value) -> {
          target.put(key, value);
          lacking &= !outdates.test(key);
        });
  }
}
