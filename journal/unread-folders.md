# What a recovery does with a folder that it cannot read

**The problem.** `salvage` and `restore --replace` read a gateway's log, to learn what it hid and how far its serials got. Where the log was damaged they took the part before the damage for the whole.
Three scripts showed it. A `hide` was lost. A void backup gave serial 100,000,122 after 2,027,010,850. A salvage did the same once the file `roll-call` was damaged too.
A folder of 0.4, and one that could not be read at all, were passed over with a note.

**The rule now.** Whatever cannot be read may have held anything. So the command needs `--leap`, and the island closes every suffix until `publish --suffix`.

| option | result |
|---|---|
| Say that the log is damaged, and go on | 0.6 did that for a restore. It is a warning, and lost the `hide` all the same. |
| Note each roll call outside the log, and ask for a leap only if the log ends before it | 0.6 did that for a salvage. It needed an exception for restored islands, trusted a zeroed note, and said nothing of hides. A checksum would have mended the second only. |
| Note each `hide` outside the log too | That is a second, partial copy of the log. The twin is a whole one. |
| Fail closed on any damage | 0.6 tried it, and took it back: one flipped bit on a lone gateway then cost a leap and all earlier backups. **It won now,** because a lone gateway's log has a twin, and a member of three is refilled. It takes two faults to get here. |
| Leap by 1,000 million unasked | A jump to a date is twice that, and only the operator knows of one. |
| Refuse a folder of 0.4 | The operator would move it away, and lose the `hide` as before. So it was taken, and the suffixes closed, [until it could be read](#a-sound-folder-of-04-is-read-after-all). |

`RoundFile` and its synced write at each roll call are gone.

**A forced leap must not make things worse.** A leap takes the place of the ceilings and of the folder's serials. With the rule as first planned, `--leap 1000000000` over a folder whose readable part showed 2,027,010,850 would have given 1,000,000,001, where 0.6 had been right.
So over a damaged folder each zone takes the furthest of three: the leap, its ceiling, and the serials that could be read. Members must begin alike, and the other machines do not know of the damage. So where that matters, `restore` refuses and prints the `--serial` options.

**Closing goes through the log.** For the same reason the founding cannot close the suffixes. The gateway tells its island, with the rest of the folder's recollection, and `resume` waits for that. A recollection that is itself damaged closes them too.

## A sound folder of 0.4 is read after all

Closing the suffixes kept a `hide`, but a jump after the backup still showed an older serial: 1,000,000,000 and a little after 2,027,010,500. We had thought that reading such a folder took a new command in the last 0.4.

| option | result |
|---|---|
| Treat it as damaged, and so ask for `--leap` | The usual leap is still below a date, and the operator has no way to learn of the jump. |
| Refuse it until the island has been upgraded | Written first, and never run. It would have turned away every restore of an old backup over its own folder, which is the usual case. |
| **Read it with the commands that the pinned programs have** | Chosen. The preview of the last 0.4's `salvage` applies the whole log, prints the serials, and leaves its checkpoint in `scratch/`. Wrapped as a backup of 0.4, that goes through the converter, and is then read as a folder of 0.5 is. |

It costs a restore one more conversion. A folder of 0.4 that its own program cannot read is damaged, like any other.

## The replicas' serials

A restored replica waits for its origin. If that origin had gone back too, it confirmed an older serial than the replaced folder had shown. The recollection now has each replica's last version, and the guard against older serials takes it as its own.
`serve-stale` promises the zones as they are held, so it forgets those versions for the zones that it frees. Without that, it would only have turned one reason to miss into another.

## A restore that is refused

`replaced.cbor` was written before the founding, and stayed if that was refused. The old state was then told of itself at its next start.
Writing the file inside the founding's rename would have put a file of the node into the log's code, and an earlier restore's entries must outlive that rename too. So each entry names the epoch that is to hear it, and any other epoch drops it.

## What an independent check found

- **Only whole zones passed their ceilings.** With `--leap 1000` over a damaged folder, the overrides went from 1,899,559,132 to 1,799,560,085, and a zone that was added again from 100,000,048 to 1,001. Those have no `--serial`, so the leap itself is now widened until it passes their ceilings. Across machines the command refuses instead.
- **The refusal misled on a second machine.** The operator added `--leap` there alone, and that member began another cluster, so its folder's damage counted for nothing. The refusal now sends the operator back to the first machine.

**Tests.** `UnreadFolderIT`, `RestorationTest.theLeapOverADamagedFolder…`, and the cases of replaced folders in `OlderSerialTest`.
