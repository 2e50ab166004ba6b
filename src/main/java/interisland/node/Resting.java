package interisland.node;

import interisland.base.time.ThreadLoop;
import interisland.cluster.log.ReplicatedLog;
import interisland.node.gateway.Gateway;
import interisland.node.gateway.Island;
import java.util.List;

/**
 * Lets the loops of an idle gateway {@linkplain ThreadLoop#allowRest rest}, if it has neither a
 * peer to watch nor a contact to wait for. The thread that polls it owns it.
 */
final class Resting {
  private static final int IDLE_POLLS = 30;

  private final Gateway gateway;
  private final List<ThreadLoop> loops;
  private long committed;
  private long idlePolls;

  Resting(Gateway gateway, List<ThreadLoop> loops) {
    this.gateway = gateway;
    this.loops = loops;
  }

  /** Call it about once a second. */
  void poll() {
    long position = gateway.cluster().status().committed();
    idlePolls = position == committed && isAllAlone() ? idlePolls + 1 : 0;
    committed = position;
    loops.forEach(loop -> loop.allowRest(idlePolls >= IDLE_POLLS));
  }

  private boolean isAllAlone() {
    Island island = gateway.island();
    return gateway.cluster().role() == ReplicatedLog.Role.LEADER
        && island.state().view().voters().size() == 1
        && island.directory().federation().parties().size() == 1
        && island.state().alarms().active().isEmpty();
  }
}
