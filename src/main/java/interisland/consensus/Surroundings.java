package interisland.consensus;

import interisland.health.Alarms;
import interisland.peer.PeerNetwork;
import interisland.store.Disk;
import interisland.time.Loop;
import interisland.time.MissionClock;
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
public record Surroundings(
    Loop raft,
    Loop state,
    Executor background,
    Disk disk,
    PeerNetwork network,
    RandomGenerator random,
    MissionClock clock,
    Alarms alarms) {
  public Surroundings withClock(MissionClock other) {
    return new Surroundings(raft, state, background, disk, network, random, other, alarms);
  }
}
