package interisland.cluster.member;

import interisland.base.codec.ByteWriter;
import interisland.cluster.apply.Applier;
import interisland.cluster.apply.Provenance;
import interisland.cluster.apply.Return;
import interisland.cluster.folder.CheckpointStore;
import interisland.cluster.log.EffectLog;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import java.nio.ByteBuffer;

/**
 * Both ends of a {@link Return}: a node that has started asks for the effects that it lacks, and
 * gives its own to others. The raft loop owns it.
 */
final class EffectExchange {
  private final Member self;
  private final Peers peers;
  private final Applier applier;
  private final CheckpointStore checkpoints;
  private final CatchUp catchUp;
  private final Provenance provenance;

  /**
   * Reused while a peer asks for more. G1 puts arrays this large outside the young generation, so
   * the heap grows by all that are made between two collections.
   */
  private ByteWriter buffer = new ByteWriter();

  /** How far the peer that was last asked had said that its log is committed. */
  private long committedThere;

  EffectExchange(
      Member self,
      Peers peers,
      Applier applier,
      CheckpointStore checkpoints,
      CatchUp catchUp,
      Provenance provenance) {
    this.self = self;
    this.peers = peers;
    this.applier = applier;
    this.checkpoints = checkpoints;
    this.catchUp = catchUp;
    this.provenance = provenance;
  }

  void ask(long after, RaftDriver raft) {
    Member leader = raft.leader();
    if (leader == null) {
      return;
    }
    // When nodes fail in turn, the leader may be on its way back too, and have no effects to give.
    Member source =
        isReturning(leader)
            ? raft.voters().stream().filter(peers::hasReturned).findFirst().orElse(leader)
            : leader;
    if (source.equals(self)) {
      applier.onReturn(Return::end);
    } else {
      PeerMessage.Hello hello = peers.current(source);
      committedThere = hello == null ? 0 : hello.committed();
      peers.send(source, new PeerMessage.WantEffects(after, catchUp.wantsShortcut()));
    }
  }

  private boolean isReturning(Member member) {
    PeerMessage.Hello hello = peers.current(member);
    return member.equals(self) || (hello != null && hello.returning());
  }

  void give(Member asker, PeerMessage.WantEffects want) {
    EffectLog effects = applier.effects();
    peers.send(
        asker,
        want.mayFetch()
                && want.after() < checkpoints.position()
                && effects.isTooFarBack(want.after())
            ? new PeerMessage.Shortcut(checkpoints.position())
            : new PeerMessage.EffectFrames(want.after(), read(want.after())));
  }

  private ByteBuffer read(long after) {
    applier.effects().read(after, buffer);
    ByteBuffer frames = ByteBuffer.wrap(buffer.array(), 0, buffer.size());
    if (buffer.size() < EffectLog.READ_BYTES) {
      buffer = new ByteWriter();
    }
    return frames;
  }

  /**
   * For a node whose state is in doubt. One that applies the log itself can settle who is right.
   */
  void giveNone(Member asker, PeerMessage.WantEffects want) {
    peers.send(asker, new PeerMessage.EffectFrames(want.after(), ByteBuffer.allocate(0)));
  }

  void received(PeerMessage.EffectFrames some) {
    if (some.frames().hasRemaining() && applier.isReturning()) {
      provenance.copying();
    }
    applier.onReturn(way -> way.received(some.after(), some.frames(), committedThere));
  }

  boolean wants(PeerMessage.Shortcut shortcut) {
    return applier.isReturning() && catchUp.wantsShortcut() && reached() < shortcut.checkpoint();
  }

  /** How far the state is, or will be once the checkpoint has been restored. */
  long reached() {
    return Math.max(applier.reached(), checkpoints.position());
  }
}
