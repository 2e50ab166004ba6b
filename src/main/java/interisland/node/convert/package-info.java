/// Hands the data of earlier versions to the programs that run and convert it.
///
/// # Versions
///
/// This program knows one stored *format*, 8, and one set of rules for commands. The package also
/// has the last programs of 0.7, 0.6, 0.5 and 0.4, which run formats 7, 6, 5, and 1 to 4. This
/// program hands older data to the last 0.7, which passes on what is older still. An old log is
/// never applied under new rules: members hold checkpoints at different positions, so they would
/// end in different states. `/v1/status` shows `cluster.format`.
///
/// - Has the file `format-5`, and a checkpoint that holds the file `format-8`: this program.
/// - Has the file `format-5`, and another checkpoint: the last 0.7 or 0.6 if the checkpoint holds
///   `format-7` or `format-6`, and otherwise the last 0.5. So do `vouch` and `skip`. In a
///   `salvage`, each program applies its own part of the log. This program starts on such a folder
///   if it is known to be old.
/// - Has state, and no `format-5`: the last 0.4. So do `vouch`, `skip` and `salvage`.
/// - Is an empty gateway's: whichever program its peers run. It asks them, in a message that both
///   understand.
/// - Is an empty relay's: this program.
///
/// # From formats 5 to 7
///
/// 1. Each member that has joined tells the others which format it runs, and which it is ready for.
///    It is not ready while it hears a peer whose certificate this program would refuse.
/// 2. Once all voters are ready, and no replacement is being added, the leader logs a *switch*.
///    That entry ends every session, so no command of the old program is applied after it.
/// 3. A member applies nothing after the switch. It writes a checkpoint of format 8, and goes on
///    voting and answering lookups.
/// 4. The members start this program in the order of the voters. Each waits until the earlier ones
///    have joined, or 30 s for each that has not, and 8 s if that one is silent.
///
/// If an earlier program is offered a refill of a later format, it marks its folder as old, and
/// leaves the refill to this program. A gateway that opens a checkpoint of another format, at a
/// start or after a refill, starts that format's program. The log, the votes and the links carry
/// on, and rows need no conversion. So this program restores a backup of 0.5 to 0.7 itself.
///
/// # From formats 1 to 4
///
/// `interisland upgrade` takes an island to format 6, from which it goes on by itself. The last 0.4
/// does steps 1 to 5.
///
/// 1. Every member converts a trial checkpoint. A failure refuses the order.
/// 2. The island closes its era of tickets, and opens no other. The entry that completes this is
///    the *final entry*, and later entries have no effect.
/// 3. Each member waits until a majority report the same digest of the whole state at that entry.
/// 4. It runs the last 0.6's *converter* on its checkpoint, and answers lookups from its last view
///    meanwhile.
/// 5. It puts the result in place, sets the old state aside, writes `format-5`, and starts the last
///    0.6 in its own process.
/// 6. The members elect a leader, and go on from the final entry, in the same epoch and with the
///    same serials.
///
/// The converter is a function of the state alone, so all members get the same result. Its output
/// counts only once it has been read back. The two programs' peer messages and fence keys differ,
/// so neither takes the other's for its own. A member that missed the switch hears of it from the
/// others. It converts its last checkpoint, and catches up as any member that lags. One whose
/// folder is untrusted, or whose final state differs, sets that aside and is refilled.
///
/// A relay converts its store in the same way. It keeps its keys and directory, and drops the
/// packets that it holds, which their senders send again. `restore` has the last 0.4 raise an older
/// backup to format 4, and the last 0.6 convert it.
package interisland.node.convert;
