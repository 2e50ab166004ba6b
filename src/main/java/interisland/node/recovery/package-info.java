/// The operator's recovery: changes of members, backups, restores and salvage.
///
/// # Skips and vouching
///
/// In a skip, an island that has not yet switched from 0.5 would also lose the later changes of the
/// gateway that made the entry. So `skip` refuses there if the log holds any. To keep them, leave
/// every gateway stopped, and run `skip` with `--force` on each. Then preview a salvage on each,
/// and salvage from the one that is furthest, since another may lack saved updates. If you start
/// the gateways after `--force`, those changes are lost.
///
/// Such a folder keeps one order at a time, and refuses a second. A salvage also leaves out every
/// entry that fails without hanging or ending the process. If only one gateway stops, empty its
/// data folder instead. `skip` refuses an entry that the gateway is known to have applied, as
/// serials would be used again. If an upgrade makes such an entry fail, go back to the earlier
/// version, or salvage.
///
/// Vouch only for the folder that the node last ran on, and delete the original. A folder that a
/// running peer knows to be old is refilled all the same, and `vouch` refuses it from then on, as
/// it does another member's. Where nobody knows better, as on an island of one, an older copy can
/// lose updates and fork the zones' history.
///
/// # Backups
///
/// A backup holds all that was saved before the command began, including **the island's private
/// keys**, unencrypted. It replaces an existing file only once it has been read back, and follows a
/// symbolic link. If two backups to one file overlap, the first to finish is kept and the other
/// fails. So does one that a `--supersede` overtakes. Keep the configs and `secrets.toml` with it.
/// Back up again after a restore, a salvage or a key rotation, since a restore brings back the
/// backup's keys and plan.
///
/// Other backups wait for a `backup --supersede`. If it was killed, the next backup takes the new
/// ceilings back. If it may have saved its file by then, that backup finishes its work instead, and
/// says that all earlier ones are void.
///
/// # Restores
///
/// `--replace` reads the old data folder, and starts each own zone above the serial that it finds
/// there. `--leap` or `--serial` overrides this. If all gateways need the same `--serial`,
/// `restore` stops and prints the options. A followed zone or a replica is not shown below the
/// folder's serial, until `rewind`. What the folder hid stays hidden, and a suffix that had moved
/// away is left out of `resume --all`. What you leave out goes on missing. When the island hears of
/// the move, an alarm asks you to compare the old zone with the new one, and to remove it with
/// `--force`. If you left something out by mistake, `resume` it by name. A later `--all` passes it
/// over, even after another restore. `resume` is refused until every gateway has started, since
/// each tells the island what its replaced data folder knew. If one cannot run, add `--without
/// earth-3`.
///
/// If the data folders were lost, the island takes your word, since it holds the same bytes whether
/// or not a later order was given. A forgotten `hide` publishes that zone unless a neighbour tells
/// of it, a forgotten `primary add` can show an older serial if the primary later jumped past the
/// ceiling, and a zone that had moved away shows its old records until the move is heard. A suffix
/// that was closed in the backup stays closed.
///
/// `resume` raises the new serials further if its clock shows five minutes more than the gateways
/// have counted, as after a restore by a slow clock. So **set the clocks before you resume.** As a
/// last guard, other islands report the serials that they hold when they hear of the restore. A
/// zone that is not above such a serial then jumps 100 million past it.
///
/// Restores add up: each raises the first serial of a new zone further. Once that reaches 2^31,
/// `zone add` needs `--keep-serial`, and `primary remove` needs `--drop`.
///
/// # A restored headquarters
///
/// A backup lacks the sites that joined after it, and the zone above a site's suffix would deny its
/// names. So a restored headquarters raises `awaits-joins` until it has heard from all three sites
/// that store joins. Publishing also waits for every other site, so a fleet with a site out of
/// reach needs `--no-wait`. Another island that holds the suffix above a site's waits likewise, for
/// headquarters or else for all its neighbours. The alarm names those that are still missing.
/// Meanwhile:
///
/// - After `resume` the zones answer here and take updates. Names that they lack miss until the
///   alarm clears, even under a wildcard or a delegation.
/// - A later order adds to the saved one. But naming a suffix that a saved `--all` has resumed
///   takes back the rest of that `--all`.
/// - A name that may be an unknown site's gets a ticket, here and at the sites. It is answered or
///   refused once the alarm has cleared.
/// - `site add` is refused, since a forgotten site may have that name or suffix. It works again
///   after `--no-wait`.
/// - `party add` takes a new party only with a high number, which it names. To bring back a
///   forgotten one, give it the file from `party export NAME` at that party.
/// - `plan replace` leaves alone the links that this island has forgotten. To end those too, give
///   it again once the alarm has cleared.
///
/// `--no-wait` publishes the zones at once. It takes your word: a wildcard, DNAME or delegation
/// answers for a forgotten suffix that you leave out. Other names that the zones lack still miss,
/// on every island, until the alarm clears. What your saved order left out goes on waiting. An
/// authority whose backup shows no fleet may have forgotten its first site, so it raises
/// `awaits-joins` too, until it has heard its nearest islands. Its zones answer meanwhile, with
/// their wildcards, but a name that they lack misses.
///
/// If no site has joined since the backup, and no `hide` is missing, `interisland resume --all
/// --no-wait` ends that with no link. Give it soon in a blackout, since a miss can stop a host's
/// search list. Absent names do not miss if one `restore --replace` or `salvage` reads sound
/// folders of at least half the gateways, and they show no party or suffix that would be forgotten.
///
/// # Salvage
///
/// `salvage` also takes a damaged folder, and says what it leaves out. A zone whose history is
/// damaged keeps its records. A damaged log is replayed up to the first entry that is needed and
/// cannot be read. If that loses the end of the log, more steps are needed. It refuses if the
/// zones' records or other rows of the state cannot be read from either checkpoint or from their
/// twins; then restore.
///
/// # Adoption
///
/// A restored origin says which history its backup had, so the lost transactions of a whole zone
/// are known, and `history ZONE --after SERIAL` lists them. They are not known after a rebuilding
/// or a fork, or for a partial replica. If another restore or fork is heard meanwhile, it starts
/// again with the new list. An island that passes the zones on to others must adopt before they do.
///
/// `adopt` keeps a copy of every replica that it lists. These copies are never served, are part of
/// backups, and stay until you remove them. Making them holds up the island's updates for about a
/// second for each million names.
package interisland.node.recovery;
