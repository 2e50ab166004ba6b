/// The adapter to MicroRaft, which elects a leader and commits entries.
///
/// # Timing
///
/// - Heartbeats: every 100 to 120 ms, and about 180 ms while the log is idle.
/// - An election: after 400 ms of silence, or at once if the leader's connections close. A pre-vote
///   keeps a returning node from disturbing the leader, and it stands last.
/// - A leader hears no majority: it steps down after 400 ms, or after 900 ms if the followers that
///   it heard in that time are too few to elect another.
/// - Syncs take over 40 ms: heartbeats and elections stretch in proportion, up to 25 times.
/// - A voter reports slower syncs than this node has: a leader or a candidate waits for it as much
///   longer.
/// - The leader syncs or applies far more slowly than a follower: it hands over after 2 s.
/// - A neighbour does not answer the leader, while a follower hears it: that follower takes the
///   lead.
/// - A peer is silent: it is dialled anew after 1.6 s, as TCP would wait out its back-off.
/// - A command has no majority: it fails as unavailable after 5 s, with all updates that are queued
///   behind it, but may still take effect.
/// - A node cannot hear a leader that the others hear, or is not heard by it: its commands fail in
///   the same way within 1 s of the cut, and later ones within 0.2 s.
package interisland.cluster.raft;
