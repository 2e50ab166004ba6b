package interisland.node.gateway;

import interisland.base.health.Alarms;
import interisland.base.store.Store;
import interisland.base.time.Loop;
import interisland.cluster.log.ReplicatedLog;
import interisland.cluster.state.IslandState;
import interisland.federation.trust.Curves;
import interisland.zone.ZoneEditor;
import interisland.zone.ZoneTables;
import java.util.concurrent.CompletableFuture;

/** Stands for the log and the loop while an island's state is written with no node running. */
public final class Offline implements ReplicatedLog, Loop {
  private Offline() {}

  /** An island with no zones yet. */
  public static Island island(String name, Store store, Curves curves, long time) {
    return island(name, store, new ZoneTables(), curves, time);
  }

  public static Island island(
      String name, Store store, ZoneEditor zones, Curves curves, long time) {
    Offline none = new Offline();
    var surroundings = new IslandState.Surroundings(none, none, () -> time, new Alarms());
    return Island.assemble(
        new IslandState(name, store, zones, none, surroundings, _ -> {}), curves);
  }

  @Override
  public CompletableFuture<Object> propose(byte[] command) {
    throw new IllegalStateException("the log is not running");
  }

  @Override
  public CompletableFuture<Long> barrier() {
    throw new IllegalStateException("the log is not running");
  }

  @Override
  public Role role() {
    return Role.CATCHING_UP;
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {}

  @Override
  public void execute(Runnable task) {}
}
