# A load names its base

## The problem

`FileGuard` worked out from a zone's history which updates a load would undo. History is cut, a restore has none, and loads under an earlier version cannot be told from updates. So it also kept the
last 100 loads, the last export, and exceptions for a file with the zone's own serial and for one that only renewed signatures. Each exception was a way to lose an update, and the one for
[a forced first load](bugs/first-load-forgets-earlier-updates.md) was still open. The guard inferred a file's age, which only the file can tell.

## The rule

An export names the zone's last update in a comment. A load that changes anything must name that same update, or be forced. Forcing changes nothing for the next load.

| option | why not |
|---|---|
| the export's position in the origin's timeline, and a test of ancestry | Sound, but it needs the timeline, and a row written at each update. Not built. |
| the export's epoch, sequence and chain, checked against history | History is cut, which is the old fault again. |
| the file's serial | An operator who raises it by hand hits the zone's own by chance. |
| **the chain hash of the version that the last update made, compared for equality** | Chosen. A hash chain differs across epochs, forks and rollbacks, so no order is needed. |

Only loads write: a row has the version that the load made, and the last update before it. If the zone is at any other version, that version *is* the last update. So an update costs nothing.
A restore, a leap, a primary's change and the upgrade count as updates without any code for them, and the converter only deletes the old rows.
The row is written by the command that applies the load. The old note was a second command, which could be lost.

A replica cannot tell loads from updates, so its export names its present version. The origin takes that too, while it is still at that version.

`zone add` takes over its file's base, since an export has updates folded into it. A zone that came by a deed counts as updated even if its file has lost the comment.

## Files as people save them

The comment is found after a byte order mark, with any line ending, anywhere in the file, and with its spacing or case changed. A damaged one is refused with its line, and so are two different ones.
Signers drop comments, so the refusal of a file with no base names that cause and `--base`. The test of a UTF-16 file gave "relative name", because its first line is now a comment that hid the zero bytes. Its byte order mark is now recognised.

## Cost

- A file that an AXFR or a signer wrote needs `--base`, where the zone's own serial used to do.
- Any update makes an export stale, even if the load would have kept that update. A zone with an update each second is best changed by updates.
- After the upgrade, a zone that is kept in files needs `zone set --no-updates` once. That order is the operator's word that earlier updates no longer matter, and is the only way but `--force` to lose one.
- The refusal no longer lists the records. `--dry-run` and `history --after` do.

`FileGuard`, `FiledVersions` and `UndoneUpdates` had 430 lines. `LastUpdates` and `Base` have 170.

## Checks

`KeptUpdatesIT` and `BaseTest`, and the simulation's story `Filing`, whose invariant only looks at which records a load deleted. `checks/plant` makes a load forget the last update, and sees that caught.
