package interisland.cluster.member;

import interisland.base.health.Refusal;
import interisland.cluster.apply.Applier;
import interisland.cluster.apply.Proposer;
import interisland.cluster.apply.Provenance;
import interisland.cluster.folder.Checkpoint;
import interisland.cluster.folder.CheckpointStore;
import interisland.cluster.folder.DataFolder;
import interisland.cluster.folder.PinnedCheckpoint;
import interisland.cluster.log.ClusterStatus.Condition;
import interisland.cluster.log.Environment;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.Member;
import interisland.cluster.log.Programs;
import interisland.cluster.log.SideJournal;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which checkpoint a node gives, and when it asks for one and installs it. The raft loop
 * owns it.
 *
 * <p>A fresh checkpoint follows an entry that was proposed after its taker fell silent. A majority
 * committed that entry without it, so the checkpoint holds all that it may have acknowledged, and
 * no vote that it has forgotten can still elect a leader who lacks any of that.
 */
record Refills(
    Node node,
    Member self,
    Environment environment,
    RandomGenerator random,
    DataFolder data,
    Peers peers,
    StatusReporter standing,
    Proposer proposer,
    Applier applier,
    Provenance provenance,
    CheckpointStore checkpoints,
    SideJournal sideJournal,
    CatchUp catchUp,
    EffectExchange effects,
    Programs programs) {
  /** What a refill reads and changes of the node as a whole. */
  interface Node {
    Condition condition();

    /** Null while the node is out of the log. */
    @Nullable RaftDriver raft();

    /** Runs on the checkpoint that has just been installed. */
    void reopen(long position, boolean refilled);

    /** Ends this program in favour of that of another format. */
    void handOver(int format);
  }

  /** Pins the newest checkpoint; if fresh, one past an entry that is committed after this call. */
  CompletableFuture<PinnedCheckpoint> pin(boolean fresh) {
    if (!fresh) {
      return checkpoints.pinAtLeast(0);
    }
    return sideJournal
        .gather()
        .get()
        .thenCompose(_ -> pinNew())
        .whenCompleteAsync((_, _) -> {}, environment.raft());
  }

  CompletableFuture<PinnedCheckpoint> pinNew() {
    return applier
        .undisputedBarrier()
        .whenCompleteAsync((_, _) -> {}, environment.raft())
        .thenCompose(
            position -> {
              if (node.condition() != Condition.RUNNING) {
                throw new Refusal(Refusal.Reason.UNAVAILABLE, "this node has left the log");
              }
              applier.requestCheckpoint(position);
              return checkpoints.pinAtLeast(position);
            });
  }

  /** Asks to be refilled, if the node waits for that, has consent and knows of a leader. */
  void recover() {
    if (node.condition() != Condition.RECOVERING) {
      catchUp.notNeeded();
    }
    Member source = node.condition() == Condition.RECOVERING ? peers.claimedLeader() : null;
    if (source != null && peers.mayRefill(standing.voters(node.raft()))) {
      catchUp.from(source, new PeerMessage.Fetch(random.nextLong(), PeerMessage.Want.BARRIER));
    }
  }

  /** Copies a checkpoint that was asked for, or leaves that to a later program. */
  void offered(PeerMessage.Offer offer) {
    int format = Checkpoint.formatOf(offer.manifest());
    if (node.condition() == Condition.RECOVERING
        && format > programs.own()
        && programs.isAnothers(format)) {
      // A refill follows its island's rules. The mark keeps that program from handing back.
      data.distrust();
      node.handOver(format);
    } else {
      catchUp.offered(offer);
    }
  }

  /** Only a refill has a name for a new folder. */
  void install(Checkpoint copy, @Nullable Incarnation name) {
    RaftDriver raft = node.raft();
    if (name != null && node.condition() == Condition.RECOVERING) {
      provenance.copying();
      data.refill(copy, name, self, peers::passOn);
    } else if (name == null
        && raft != null
        && copy.position() > (proposer.isCurrent() ? raft.committed() : effects.reached())) {
      provenance.copying();
      data.publish(copy);
    } else {
      return;
    }
    node.reopen(copy.position(), name != null);
  }
}
