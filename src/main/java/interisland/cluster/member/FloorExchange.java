package interisland.cluster.member;

import interisland.base.time.Loop;
import interisland.cluster.apply.Proposer;
import interisland.cluster.log.Member;
import interisland.cluster.message.PeerMessage.GivenFloor;
import interisland.cluster.message.PeerMessage.WantFloor;
import interisland.cluster.message.Peers;
import interisland.cluster.raft.RaftDriver;
import org.jspecify.annotations.Nullable;

/**
 * Gets a node that has started its floor in the read fence from a peer, long before it has a view
 * of its own, and does the same for its peers. The raft loop owns it.
 *
 * <p>The floor that the node forgot was the position of a view of committed entries. The peer reads
 * through the log after it was asked, so its newest view is then at least that new.
 */
final class FloorExchange {
  private final Member self;
  private final Loop loop;
  private final Peers peers;
  private final Proposer proposer;
  private final Readers readers;
  private final long nonce;
  private @Nullable GivenFloor given;
  private boolean taken;

  /** How often the floor was found to be too low, and the last of those times that is made good. */
  private int losses;

  private int regained;
  private boolean regaining;

  /** The nonce must differ at each start. */
  FloorExchange(
      Member self, Loop loop, Peers peers, Proposer proposer, Readers readers, long nonce) {
    this.self = self;
    this.loop = loop;
    this.peers = peers;
    this.proposer = proposer;
    this.readers = readers;
    this.nonce = nonce;
  }

  /** Asks every voter, as the leader may have no view either. Repeat it, as messages get lost. */
  void ask(RaftDriver raft) {
    if (given == null
        && raft.leader() != null
        && raft.voters().contains(self)
        && (!proposer.joined().isDone() || readers.lacksFloor())) {
      raft.voters().stream()
          .filter(voter -> !voter.equals(self))
          .forEach(voter -> peers.send(voter, new WantFloor(nonce)));
    }
  }

  void asked(Member asker, WantFloor want) {
    if (proposer.isCurrent()) {
      var _ = proposer.barrier().thenAccept(read -> give(asker, want, read));
    }
  }

  private void give(Member asker, WantFloor want, long read) {
    readers
        .floorForPeer()
        .ifPresent(floor -> peers.send(asker, new GivenFloor(want.nonce(), read, floor)));
  }

  void received(GivenFloor answer, RaftDriver raft) {
    if (given == null && answer.nonce() == nonce && answer.floor().voters().contains(self)) {
      given = answer;
      takeIfDue(raft);
    }
  }

  /**
   * Takes the floor once the peer's read is in this node's log. By then a leader has compared that
   * log with what the node acknowledged, so a folder that is old has been found out.
   */
  void takeIfDue(RaftDriver raft) {
    if (!taken && given != null && raft.committed() >= given.read()) {
      taken = true;
      readers.takeFloor(given.floor());
    }
    if (regained < losses && !regaining && proposer.isCurrent()) {
      regain(losses);
    }
  }

  /**
   * Another folder has counted as this member, so the floor that this process has may be too low.
   */
  void lose() {
    losses++;
    readers.loseFloor();
  }

  /** The node is in the log again. As at a start, a read through the log makes its view a floor. */
  private void regain(int loss) {
    regaining = true;
    var _ =
        proposer
            .barrier()
            .whenCompleteAsync(
                (_, failure) -> {
                  regaining = false;
                  if (failure == null && loss == losses) {
                    regained = loss;
                    readers.regainFloor();
                  }
                },
                loop);
  }
}
