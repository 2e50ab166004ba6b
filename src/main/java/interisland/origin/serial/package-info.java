/// Keeps serials from going back: the last that an island showed at each apex, and the ceilings
/// that its own serials stay under, so that a restore can pass them.
///
/// # The last serial that was shown
///
/// An island remembers the last serial that it showed at each apex, even once the zone is gone:
///
/// - A zone comes back, or its suffix moves here, by `zone add` or `resolver add`: it goes on from
///   the last serial, and after a restore from above its ceiling.
/// - A zone is added under a suffix that was taken from a removed island: it begins at least a
///   million further on, past the serials that no other island saw.
/// - A primary has an older serial, also for a zone that was dropped, a catalog that is followed
///   again, or a catalog member that returns or has a new label: it is not taken, under
///   `primary-behind`.
/// - A zone follows a primary, and the island is restored: it is withheld until it has been
///   compared whole with the primary's copy, the newer one if it has two addresses, and passes its
///   ceiling at `primary remove`.
/// - A zone moved away before the island was restored: it awaits `resume`, and is withheld for good
///   once the island knows of the move.
/// - A zone goes, and a built-in private zone takes its place: that zone shows the last serial.
/// - A zone is signed, and the island is restored: it is withheld, under `awaits-signer`, until it
///   is loaded with a serial above its ceiling.
/// - A replica's new origin, epoch or side of a fork has an older serial, or is known to have other
///   records at the same one: it is withheld, under `older-serial`, until it has caught up.
@NullMarked
package interisland.origin.serial;

import org.jspecify.annotations.NullMarked;
