# Going to format 7

**The problem.** Most of 0.7's mends change what a replicated command does, so its members may not apply one log beside members of 0.6. [The switch](changing-the-rules.md) needs the earlier program in the package.

## Which program is the last 0.6

| option | result |
|---|---|
| 0.6.0 as it is | It can log the switch and start its successor. But it has no command to replay its part of a log, so a salvage would stop at the first switch and lose the rest in silence. And its commands take any waiting gateway for the last 0.5. |
| **0.6.0 with about 100 lines more, and no changed rule** | Chosen, as 0.6.1. It has `replay` and `open-backup`, names itself by a new header, and lets `upgrade` follow an island through both switches. |
| Carry both sets of rules in one program | That was the way until 0.4, and [took 345 tests of the format's number](converter.md). |

## Who hands over to whom

This program could start each earlier one itself, which saves a start of Java, about a second, for data of 0.4 or 0.5. It would then have to keep what it knew of them: the guard of certificates for 0.4, and the one order to skip of 0.5.
It hands everything to the last 0.6 instead, which knows all that already.

The converter had to leave in any case. It writes the newest format of the program that holds it. Here that would be 7, and a member that had missed the switch from 0.4 would then apply its island's log of format 6 under the new rules.
So an island of 0.4 is converted by the last 0.6, and switches again by itself. That deleted about 3,300 lines, with the converter's tests, which stay in that program's commit.

The plan was to restore a backup of 0.4 through that program's `convert`. That reads the node's config, and would refuse a key of a later version. `open-backup` needs none.

The last 0.5 is told that the package has format 7, and not 6. With 6 it would accept a refill that it cannot run. So an island goes from 5 to 7 in one switch.

This version sends no header while it waits, as it cannot know what its successor's commands will need. The header of 0.6.0 was such a guess, and was wrong.

## What the tests found

- **A salvage across the switch from 0.6 failed.** Each program numbers its scratch folders from one, and both named their result `salvaged-3`. The last 0.5 uses another word, which had hidden that. A new scratch folder now passes over names that exist.
- **Putting an old checkpoint back does not make a log with two switches.** A gateway drops the entries before its spare checkpoint. All three programs still read the whole log from its remains, and rightly called it damaged. `TwoSwitchesIT` now appends the later entries to a copy of the old folder, as a member would have them that saved the log and could write no checkpoint.
- **Packets that an island of 0.5 left at a relay are not read,** as [that version is cut off](neighbours-at-0.5.md). Nothing is lost: the streams start again once the upgraded island is heard, and its held names are asked for once more. `StoredLabIT` expects that of the sample of 0.5. An independent check judged its count of requests looser than before, 3 to 6 in place of 3, and acceptable.

## The record of an upgrade

`checks/history run --upgrade`, from 0.6.0, took two islands of three, one of one and a relay to this version. It struck 8 leaders and emptied 5 folders, with each version refilling the other. No promise was broken in 165,234 answers.
That was one run at 500 lookups a second on a busy machine, so its times say little: it missed two time targets, which it was not asked to judge.

An independent check restored and salvaged folders of 0.6 beside a neighbour at 0.6, and gave the new commands at a gateway of 0.6.0. It found no fault there. It did not try data of 0.4 or 0.5.

**Tests.** `UpgradeFrom05IT`, `UpgradeFrom06IT`, `TwoSwitchesIT`, `PackageIT`, and the stored sample `formats-0.6.0.zip`.
