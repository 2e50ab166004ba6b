package interisland.cluster.log;

import interisland.base.health.Alarms;
import interisland.base.store.Disk;
import interisland.base.time.Loop;
import interisland.base.time.MissionClock;
import interisland.cluster.peer.PeerNetwork;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * What a node is given in place of threads, sockets, files and clocks.
 *
 * @param raft the loop that orders entries; it waits for the disk, and runs nothing else
 * @param state the loop that applies them
 * @param background writes and copies checkpoints
 * @param random used only while the node is built, to seed generators of its own
 */
public record Environment(
    Loop raft,
    Loop state,
    Executor background,
    Disk disk,
    PeerNetwork network,
    RandomGenerator random,
    MissionClock clock,
    Alarms alarms) {
  public Environment withClock(MissionClock other) {
    return new Environment(raft, state, background, disk, network, random, other, alarms);
  }
}
