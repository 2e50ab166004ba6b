package interisland.post;

import interisland.consensus.ReplicatedLog;
import interisland.state.Replica;

/**
 * Proposes the leader's deliveries. In a backlog one is committed while the last is applied, so the
 * state loop does not wait for the disks, and other commands wait for two at most. State loop.
 */
final class Deliveries {
  private static final int BACKLOG_PIECES = 4 * Mail.DELIVERY_BYTES / Mail.PIECE_BYTES;

  private final Replica replica;
  private final Correspondents correspondents;
  private int inFlight;

  Deliveries(Replica replica, Correspondents correspondents) {
    this.replica = replica;
    this.correspondents = correspondents;
  }

  void lead() {
    if (inFlight == 0 && correspondents.busy().stream().anyMatch(Correspondent::hasLetter)) {
      propose();
    }
  }

  /** A delivery is about to be applied. */
  void applying() {
    if (inFlight < 2
        && correspondents.busy().stream()
            .anyMatch(them -> them.hasLetter() && them.undelivered() > BACKLOG_PIECES)) {
      propose();
    }
  }

  private void propose() {
    if (replica.log().role() != ReplicatedLog.Role.LEADER) {
      return;
    }
    inFlight++;
    var _ =
        replica
            .propose(new PostCommand.Deliver())
            .whenCompleteAsync(
                (_, failure) -> {
                  inFlight--;
                  if (failure == null) {
                    lead();
                  }
                },
                replica.loop());
  }
}
