package interisland.cluster.message;

import interisland.cluster.log.AddressBook;
import interisland.cluster.log.Incarnation;
import interisland.cluster.log.LogStore;
import interisland.cluster.log.Member;
import interisland.cluster.log.Whereabouts;
import interisland.cluster.log.Whereabouts.Seat;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets one machine at a time speak as each member, since two could make two majorities.
 *
 * <p>A second trusted folder for a member comes only from a refill, which needs the consent of a
 * majority of the voters. A node that has consented follows that member to no other address until
 * it has heard the new folder's name, and after that it recognizes the old one. The exception is a
 * machine that itself asks to be refilled, since the first may have been given up. The raft loop
 * owns it.
 */
final class Seats {
  /** What becomes of a message from some address. */
  enum Claim {
    TAKEN,
    /** The config does not put the member there. */
    NOT_CONFIGURED,
    /** A machine at another address may have been refilled as that member. */
    SUPERSEDED
  }

  private final Member self;
  private final AddressBook addresses;
  private final Map<Member, Whereabouts> known = new HashMap<>();
  private @Nullable LogStore log;

  Seats(Member self, AddressBook addresses) {
    this.self = self;
    this.addresses = addresses;
  }

  void recall(LogStore source) {
    known.putAll(source.whereabouts());
    known.remove(self);
    known.forEach((peer, whereabouts) -> addresses.move(peer, whereabouts.address()));
  }

  /** Keeps the peers' whereabouts in this log from now on, or in memory alone if there is none. */
  void keepIn(@Nullable LogStore trusted) {
    log = trusted;
    if (trusted != null && !trusted.whereabouts().equals(known)) {
      copyTo(trusted);
      trusted.sync();
    }
  }

  void copyTo(LogStore other) {
    known.forEach(other::remember);
  }

  /**
   * Judges a peer's claim to be at an address, and follows it there if that is safe.
   *
   * @param wantsRefill whether it says that it has no folder to come back to. One that is only
   *     stopped names no folder either.
   */
  Claim claim(Member peer, String address, Incarnation folder, boolean wantsRefill) {
    if (!addresses.allows(peer, address)) {
      return Claim.NOT_CONFIGURED;
    }
    if (!address.equals(addresses.of(peer))) {
      if ((isRefilling(peer) && !wantsRefill) || isOutdated(peer, folder)) {
        return Claim.SUPERSEDED;
      }
      note(peer, new Whereabouts(address, isRefilling(peer) ? Seat.TAKEN_OVER : Seat.SETTLED));
    } else if (seatOf(peer) == Seat.TAKEN_OVER && log != null && !folder.equals(Incarnation.NONE)) {
      // The other machine's copy would lack whatever an earlier folder went on to acknowledge.
      if (folder.origin() <= log.incarnationOf(peer).origin()) {
        return Claim.SUPERSEDED;
      }
      note(peer, new Whereabouts(address, Seat.REFILLING));
    }
    return Claim.TAKEN;
  }

  /** Agrees to a refill of the machine that speaks as a peer now. It needs a log. */
  void consent(Member peer) {
    if (!isRefilling(peer)) {
      note(peer, new Whereabouts(addresses.of(peer), Seat.REFILLING));
    }
  }

  /** The log now remembers the folder for which a peer speaks. */
  void settled(Member peer) {
    if (isRefilling(peer)) {
      note(peer, new Whereabouts(addresses.of(peer), Seat.SETTLED));
    }
  }

  private boolean isRefilling(Member peer) {
    return seatOf(peer) != Seat.SETTLED;
  }

  private Seat seatOf(Member peer) {
    Whereabouts whereabouts = known.get(peer);
    return whereabouts == null ? Seat.SETTLED : whereabouts.seat();
  }

  private boolean isOutdated(Member peer, Incarnation folder) {
    return log != null
        && !folder.equals(Incarnation.NONE)
        && folder.origin() < log.incarnationOf(peer).origin();
  }

  private void note(Member peer, Whereabouts whereabouts) {
    if (log != null) {
      log.remember(peer, whereabouts);
      log.sync();
    }
    known.put(peer, whereabouts);
    addresses.move(peer, whereabouts.address());
  }
}
