package interisland.node.gateway;

import interisland.base.store.Disk;
import interisland.cluster.raft.Founding;
import interisland.cluster.raft.Salvage;
import interisland.cluster.state.IslandState;
import interisland.federation.trust.Curves;
import java.nio.file.Path;

/**
 * Brings a backup's checkpoint to format 4, the only one that the next program converts. It does
 * what the island would have done had it been upgraded at the time of the backup, so every machine
 * gets the same state from one backup.
 */
public final class Raising {
  private Raising() {}

  /**
   * Writes a sealed checkpoint into a new folder.
   *
   * @param scratch holds the input, and whatever else is needed meanwhile
   * @param time the mission time of the backup
   */
  public static void toNewestFormat(
      String island, Disk scratch, Path from, Path to, long time, Curves curves) {
    Path checkpoint = Salvage.readable(scratch, from, new Salvager(island, scratch, curves));
    long position = Founding.verify(checkpoint);
    Founding.rewrite(
        scratch,
        checkpoint,
        to,
        (store, voters) -> {
          IslandState state = Offline.island(island, store, curves, time).state();
          state.restore(checkpoint, position, voters);
          state.raise(time);
          state.checkpoint(to).run();
        });
  }
}
