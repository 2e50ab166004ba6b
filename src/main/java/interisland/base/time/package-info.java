/// Real time and mission time, in forms that a simulation can replace.
///
/// # Clocks that are set
///
/// Once clocks are set back, the last confirmations of followed and outside zones are set back with
/// them. A clock that starts behind the island's time keeps no alarm once it is set right. One that
/// is slow by less than the island's outage cannot be told from a right one, so its correction
/// counts as a step forward. A new island takes its first time from a majority of its gateways too,
/// so one wrong clock does not set it.
///
/// A gateway that starts with another time than the island's cannot tell a wrong clock from an
/// outage. It waits until its peers' clocks have settled that, or the stale marks are in place.
/// That takes a moment, or 5 s if its clock is ahead and too few peers run to outvote it. Meanwhile
/// it passes DNS queries to a peer, and if it leads, the leader's work waits.
package interisland.base.time;
