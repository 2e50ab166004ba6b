/// One gateway's life as a member of its island. {@link interisland.cluster.member.ClusterNode}
/// runs a node, and {@link interisland.cluster.member.Founding} prepares its folder.
///
/// On the raft loop, {@code Participant} keeps the data folder and has MicroRaft order entries into
/// it. On the state loop, {@code Proposer} sends commands to the leader and {@code Applier} reads
/// committed entries back from disk, so a slow machine holds neither memory nor elections.
///
/// # Founding
///
/// A cluster begins with an offline step, `interisland form`, which writes the first checkpoint and
/// an identity: a hash of the members and the input. Nodes with different identities ignore each
/// other, and a node with an empty folder never starts a cluster. A restore or a salvage is a new
/// founding. A member is founded once in an epoch, since a second folder would be trusted like the
/// first. So `form` and `restore` note the epoch in `NODE.epoch` beside the config, and so does a
/// gateway that starts, outside a lab.
///
/// On an island of several members they refuse an `--epoch` that is noted there, unless the folder
/// is still unused, or that is over six hours old. A machine can be lost with that note. So a
/// member that was given `--epoch` helps to elect no leader until it has heard every other member,
/// any of which may remember an earlier folder. It follows a leader that the others elect, and
/// `vouch` ends the wait too.
///
/// A founding or a refill writes the new contents apart, and one rename makes them count. If it is
/// interrupted, it is whole or absent, and can be repeated.
///
/// # Members
///
/// Members change one at a time, under load. The log knows a member by its name and the address
/// with which it joined, and its data folder remembers both. So a member that keeps its folder can
/// move to another address. Each message says where its sender is now, and a peer believes that if
/// its own config agrees. A message also names its receiver, so gateways may swap addresses. An
/// empty folder at a new address is a new member, since the old one may still be running.
///
/// A peer that has heard a member at its new address remembers that on its disk. It ignores
/// whatever speaks in that name from the old address, in the log and in the fence. An empty gateway
/// is refilled only once a majority of the voters have agreed. Before it copies anything, it names
/// its new folder, and a majority must note that name on their disks. Until then, a voter that has
/// agreed follows that member to another address only if the machine there asks to be refilled too.
///
/// They then refuse the member's earlier folders at every address, in the log and in the fence, so
/// two machines never count as one member. Only then does the gateway ask for the checkpoint that
/// it starts from. An earlier folder that returns after that point is refilled too, even if the
/// copy never ended.
///
/// - A new node becomes a voter once it has fetched a checkpoint.
/// - A removal is refused unless a majority of those who stay answer the leader.
/// - `replace` waits for the new node, adds it, and then removes the old one, so the island keeps
///   its spare. It removes first a member that is down, or whose name or address the new one takes.
/// - A `replace` that was interrupted can be given again at any gateway, and takes the step that is
///   left. The log notes it before its first step, so an order with a mistaken name is refused.
/// - An even number of members survives no more faults than one fewer. With two, a lost disk needs
///   the operator.
///
/// # A gateway that comes back
///
/// Every node notes the *effects* of log entries: what they wrote to the store and the zones, which
/// is quicker to redo than the entries are to apply. Of the zones' history they hold only its place
/// in the store's files, so that is written once. A node keeps as many bytes of effects as its
/// checkpoint has, from 64 MiB to 1 GiB. A node that starts takes four steps.
///
/// 1. It opens its newest checkpoint. From here on it votes and receives the log. A peer gives it a
///    floor, with which it counts in the fence and passes lookups on.
/// 2. It redoes its own effects, up to a position at which its peers' lead on. This needs no
///    leader, so a whole island does it during its election.
/// 3. It redoes the leader's effects. It applies the log where there are none, as for a full copy,
///    while members differ, or if the leader is silent for 2 s. It also turns to the log once two
///    runs of effects in a row have brought it no nearer, as under steady updates to very many
///    zones. It fetches the leader's checkpoint instead if that is smaller, or if the log no longer
///    reaches back.
/// 4. It catches up with the fence, and `/healthz` passes. Wait for that before you stop the next
///    node.
///
/// Until the end of step 3 the state is a *draft*, which nothing reads. So effects overwrite the
/// zones in place, and the subjects load only once. The entry that opens the node's session comes
/// with the leader's last effects, so it can answer before it has applied any entry itself. A node
/// that gets no effects for a second adopts its draft, so that it has a status to report.
///
/// # A folder that comes back old, empty or damaged
///
/// Raft assumes that disks remember. So a node that may have forgotten something takes no part in
/// votes, appends or the fence. It first fetches a checkpoint past an entry that a majority
/// committed without it. An intact folder is trusted at once, so two nodes of three recover from a
/// power cut unaided. A majority must first bar the member's earlier folders.
///
/// A checkpoint of over 32 MiB comes from a follower, if one is fit. The node slows the copy when a
/// queue builds up on the way, since lookups would wait in it, and has a slow copy compressed.
/// After a failure or a restart it keeps the files that it has. The fetch outlasts elections. It
/// leaves a source that makes no offer, and doubles its patience each time, so a slow one finishes
/// in the end.
///
/// - Empty: There is no checkpoint.
/// - Damaged: A checksum fails, or entries are missing, in the log, a checkpoint or the ticket
///   journal. A torn tail that was never synced is no damage.
/// - A copy of the files: The log records the inode and change time of a *stamp* file, which is
///   replaced at each start and each second of writing.
/// - Another member's, as on a cloned disk: The log names its member.
/// - Current but for an older copy of `tickets/`: The file `journaled` has the number of the
///   journal's newest record.
/// - A snapshot, or an older folder: Peers remember its run and its count of stamps, and the leader
///   knows what it acknowledged.
///
/// Each start begins a *run* with a random name, and the folder lists its runs. A peer ignores a
/// node that has started again until that node confirms that it has been through the run and count
/// which the peer remembers. So restarts do not make an old folder look new. Members also tell each
/// other what they remember of the rest. A running node that learns that its folder is old leaves
/// the fence too.
///
/// An older `stamps/` alone shows as a copy, and so does an older `log/` that has no twin. An older
/// `checkpoints/` or `effects/` loses nothing if the log still reaches back to it, and counts as
/// damage if not. Moving a folder to another file system also makes it look like a copy. So do
/// `chown -R` and `chmod -R`, on a file system that cannot reserve room for a file. If that befalls
/// a majority, the island waits until the operator vouches for the folders.
///
/// A node that was vouched for counts in no election and for no leader until each peer has accepted
/// it, or for 5 s from when a majority is running. Each further peer that starts gives the others 5
/// s more. The node is refilled if one knows its folder to be old.
package interisland.cluster.member;
