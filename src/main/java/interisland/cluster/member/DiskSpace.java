package interisland.cluster.member;

import static java.util.Objects.requireNonNull;

import interisland.cluster.folder.CheckpointPolicy;
import interisland.cluster.folder.CheckpointStore;
import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Environment;
import interisland.cluster.log.LogStore;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import org.jspecify.annotations.Nullable;

/**
 * Decides how much log and how many effects a node keeps, and frees room when its disk is short of
 * it. The raft loop owns it.
 */
final class DiskSpace {
  private static final long MAX_EFFECT_BYTES = 1L << 30;

  private final Environment environment;
  private final CheckpointPolicy policy;
  private final Peers peers;
  private final StatusReporter standing;
  private final CheckpointStore checkpoints;
  private final EffectLog effects;
  private final Reclaimer reclaimer;

  DiskSpace(
      Environment environment,
      CheckpointPolicy policy,
      Peers peers,
      StatusReporter standing,
      CheckpointStore checkpoints,
      EffectLog effects,
      Reclaimer reclaimer) {
    this.environment = environment;
    this.policy = policy;
    this.peers = peers;
    this.standing = standing;
    this.checkpoints = checkpoints;
    this.effects = effects;
    this.reclaimer = reclaimer;
  }

  void measure() {
    standing.measureDisk();
    checkpoints.allowSpare(!standing.wantsRoom());
  }

  void limitEffects() {
    effects.keep(
        standing.ownDiskNearlyFull()
            ? 0
            : Math.clamp(checkpoints.bytes(), policy.keptLogBytes() / 2, MAX_EFFECT_BYTES),
        checkpoints.position());
  }

  /** The log and its driver are null while the node is out of the log. */
  void makeRoom(@Nullable LogStore log, @Nullable RaftDriver raft) {
    if (raft != null && standing.wantsRoom()) {
      reclaimer.tick(
          requireNonNull(log).store(), checkpoints.bytesToWrite(), checkpoints.areCopied());
    }
    if (standing.ownDiskNearlyFull()) {
      trimLog(log, raft);
      environment.state().execute(effects::trim);
      if (raft != null && standing.majorityHasRoom(raft.voters())) {
        raft.stepAside();
      }
    }
  }

  void trimLog(@Nullable LogStore log, @Nullable RaftDriver raft) {
    if (log != null) {
      long needed = peers.lowestCommitted(standing.voters(raft), log.base());
      boolean forPeers = standing.voters(raft).size() > 1 && !standing.ownDiskNearlyFull();
      log.dropThrough(checkpoints.droppable(forPeers ? policy.keptLogBytes() : 0, needed));
    }
  }
}
