package interisland.simulation;

import interisland.base.store.Disk;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.IslandState;

/**
 * Has one follower of an island keep forgetting all that it holds only in memory. A command whose
 * result depends on that then breaks {@link Invariant#EQUAL_STATE}.
 */
final class Reloading {
  private Reloading() {}

  static void begin(Site site) {
    site.world.outside.repeat(
        100,
        () -> {
          Machine last = site.machines().getLast();
          if (last.serves()) {
            IslandState state = last.gateway().island().state();
            state.loop().execute(() -> reload(state, last.disk));
          }
        });
  }

  private static void reload(IslandState state, Disk disk) {
    if (state.log().role() == ReplicatedLog.Role.FOLLOWER && disk.freeBytes() > 0) {
      var _ = state.beginDigest(0); // which first writes what is buffered
      state.redone(state.position(), state.view().voters());
    }
  }
}
