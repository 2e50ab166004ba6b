# A load moves its file's base on

## The problem

Ann loads her export twice, adding a host each time. Bob copied it between her loads, and now copies his edit over her file and loads that. His load was taken, and deleted her second host (`copy_over_loaded_file_undoes_its_edit`).

A file's [base](load-bases.md) never changed. So the gateway let "the file that was loaded last" undo its own loads, and guessed which file that was: first by its records, then by a copy number, then by [its path](bugs/copy-of-an-export-undoes-its-edit.md). Each guess left a hole, since an overwritten file has the bytes and the path of an edited one. Where the last file was unknown, after `zone add` or on data of 0.5, every file got that exception.

## The options

| option | verdict |
|---|---|
| Guess better | There is nothing left to tell the two apart by. |
| Delete the exception, and have every load move the base | It saves about 200 lines. But a read-only file, or a signer's repeated `--base`, could no longer take back its own record, which the manual promises. |
| Take a load only if its base is the present version | It refuses files that only add, which work today. |
| Let the old base keep the exception until the new one has been used | Scripts that generate the file anew would go on working. But the plainest case would stay: a copy of the export itself overwrites the file after its first load. |
| **Move the base of a writable file, and end the exception only for a base that has moved** | Chosen. |

## The rule

The command says in a header that it will move the base. The gateway then stores a random number in place of the file's, so no file matches it, and replies with the version that the load made. No stored row changes its shape.
The next load of that file names the present version, and may change anything. A copy names an older one, and is held to the history.

`zone add` now notes its file too. Where the last file is unknown, no file gets the exception.

`BaseComments` finds the comment by the zone reader's own scanner, since a pattern would also match inside a TXT record. It replaces the file in one rename, follows links, and gives up if the file has changed since it was read. It goes by the mode as well as by access, so root leaves a read-only file alone.
A load that changes nothing moves the base too, so a load whose reply was lost can simply be repeated.

## What working through a restore showed

A restore cuts the history, and two rules had relied on a base that never changes.

- A `--no-updates` zone's own file was known by its base. Now that base may be of a load which the restore has lost. Such a zone has only leapt since its last load, so any base from that load up to the leap is taken (`hasSeenAllButLeaps`).
- A copy was refused outright only if it had the last file's base. A copy from two loads before has another, and could have brought back a deleted host. Now any base that the history does not reach is refused, if the last file had a base.

## Cost

- A script that writes the old base into a writable file again can add records, but no longer take back its own. Its bytes are those of Bob's copy. `copy_undoes_edit_that_was_taken_back` did so, and now edits its file in place. The older cases of `KeptUpdatesIT` load read-only files, and `MovedBaseIT` has the writable ones.
- The command reads and writes the file once more.
- A read-only file that is overwritten is still [a limit](../docs/reference/limits.md).
- An island that is formed from an export has no last file. Its first load takes a fresh export. At first it could add records, but an unedited copy then brought back what the edit had deleted. Having `form` move the base was weighed: each gateway is formed from the same files, and the lab would write to its scenario's.

## What an independent check tried

It took edits back, loaded stale copies, and used hard links, pipes, includes and a restore. A file that was mounted by itself could not be renamed over, so it lost its exception and never got a new base. It now keeps its base, like a read-only one.
A stale copy over an included file still undid a load, since only the outer file had a base.

## Included files

That was first filed as a limit, but the command can mark those files too (`LoadedFiles`, `MovedBaseIT.norDoesOneThatOverwritesAnIncludedFile`).

| option | verdict |
|---|---|
| Let no file with includes undo its own loads | It writes nothing, but an operator could not correct yesterday's address. |
| Put the base's comment into each part | Zones often share a part, and would give each other their bases. A copy from before the first load would have no comment, and pass. |
| Refuse a part that lacks the last load's comment | A script that writes the part anew could not even add a host. |
| **Give each part a comment for each zone, and send the first load's base if one lacks it** | Chosen. The gateway's rules for copies then apply, unchanged. |

The cost is that a part which is included later looks like a copy, and may need a fresh base. A read-only part gets no comment, like any read-only file.

## No exception

What was left of the exception still lost data: a stale copy over a read-only file undid its loads. It also needed the whole history in memory. So the option that was turned down above is now the rule: without `--force`, a load may not add or delete a record that has changed since its base, whatever file it comes from. A base that the history does not reach is refused.

| option | verdict |
|---|---|
| Keep the exception for read-only files, as a limit | A copy and an edit can have the same bytes and path, so it can always lose an acknowledged load. |
| Keep the new base in a file beside the read-only one | The folder may be read-only too, and a copy that overwrites the zone file would inherit it. |
| Count a read-only part as the oldest copy at every load | A part that never changes would then stop the writable ones from revising anything. |
| **No exception; print the new base; keep a hash of the read-only parts** | Chosen. The headers `Interisland-File` and `Interisland-Moves-Base` went with it. |

**Cost.** A script that loads one export again and again must pass each load's base to the next, or drop the comment and use `zone set --no-updates`. An export of an earlier life of a zone, or of another island, needs `--force`.
