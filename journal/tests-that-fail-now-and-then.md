# Tests that fail now and then

A run of `.ci/run` passes whole or not at all, so a test that fails once in a hundred runs matters when there are hundreds of them. Each is listed with its cause.

## A killed gateway still held its lock

`SkipIT` kills a gateway and opens its folder. Once, it was told that the folder was in use.

The lab took a process for dead when it had no command line and one thread. But a killed process loses its command line first, and its last thread frees the memory before it closes the files.
If that last thread is also the first one, it is alone and not yet a zombie. The lab now waits for a lone zombie, or for no process at all.

A small program with seven threads and a lock was killed 750 times under each rule, on a busy machine. The lock was still held 10 times under the old rule, and never under the new.
Every test that kills a gateway and then starts it, or opens its folder, ran the same risk.

That left [a second cause](bugs/lab-kill-returns-early.md), which later failed a run of CI.

## A lab's port was taken

`DisksIT` once could not bind a UDP port, while dozens of other labs and several stock resolvers ran on the machine. What held the port was not found. Unbound picks its source ports from the whole range, so it may have been that.

Looking for it showed a real gap. A lab's block of ports is marked as taken by its emulator, and the tests of stored data stop that for some seconds. A test now holds its lab's blocks itself, until it ends.

This is KT4 in `KNOWN-BUGS.md`. The Unbound of `ValidatorsIT` is the one program in the tests that picks its own source ports below the kernel's range. It now avoids the labs' ports. No run has shown that it was the cause.

## The history checker ran beside the unit tests

This is KT7, found by reading. The checker allows 30 s of lag, and ran while the unit tests and five builds filled every core. It now runs alone, which adds about two minutes.

## `vouch` met a file that had just gone

`StoredLabSwitchIT` failed once with "000009.log: no such file". This was a bug of the product. `vouch` syncs every file of the folder, and did so with the log open, while RocksDB was deleting the write-ahead file that it had just recovered.
It now syncs first, in the last 0.4 too. The cause was found by reading, and no test forces that race.

## A copy of the wrong entry

`UpgradeFrom05IT` once found an update missing after a salvage. The test builds its log from a copy of the last entry that holds the update's name.
The kept log showed that this was the feed's message to the neighbour, which had been written just before the kill. So the salvaged log never had the update. The test now copies the first such entry.

## An order in the middle of the switch

On busy cores, `StoredBackupIT` once had its `upgrade` refused a connection. The island of 0.5 had begun to switch by itself, and was restarting. The test now repeats that order until it is taken. No independent check has read this change.

## A packet for a site that had just been removed

`DirectoryIT` once found `undeliverable` at the headquarters, 90 s after `site remove`. This was a bug of the product. A new federation clears that alarm, so it stayed only if a packet for the site arrived after the removal, and then for six hours. The test's last lookups of the dead site's names had left such packets under way.

`RemovedPartyTest` removes a party at each point of a packet's way, in simulated time. It also showed the mirror image: a packet from the removed party raised `unknown-party`, which nothing cleared until the federation next changed.

| option | verdict |
|---|---|
| Raise neither alarm for an hour after any change | A packet can wait for weeks in a conjunction, and a truly unknown node would be hidden meanwhile. |
| Tell the source to stop | It learns of the removal anyway, and what is under way would still come. |
| **Drop them quietly if the number is a removed party's** | Chosen. The federation already marks those numbers, so that none is given again. |

A removed party that goes on sending still raises `bad-bundles` at its neighbour, for ten minutes after its last bundle. An independent check saw that for bundles that were only under way, with advice to compare federations. The alarm now says that the party was removed, and when it will clear.

## Races found by reading

The tests of processes that 0.7 added were then read for the same kind of chance. None of these had been seen to fail.

| test | race |
|---|---|
| `DelegatedKeysIT` | Kea gives up an update after three short waits, which a cold gateway on busy cores can pass. It now waits for 30 s. |
| `ConjunctionIT` | It counted a lookup of a replica without waiting for that replica. |
| `QueryLogIT` | It could read the log's size between its rename and its reopening. |
| `ValidatedNamesIT` | It awaited one reply, and judged the next. |

## The longest plan came twice

`SmallMachineIT` once lost its site of 256 MiB to a full heap, on busy cores, just after a restart. This was a bug of the product. The first guess was that the replay held two or three plans. The kept folder showed otherwise: the acknowledgement had been late, so the authority had sent its plan of 12 MB again. To see whether that was a rival of the same version, `StatementLog` read the first one back, which holds it three times over, beside the new copy and both decoded plans.

The log now keeps each statement's digest, and reads a row only for a true rival. The site's heap is 89 MiB.

| that folder's replay | fails with | passes with |
|---|---|---|
| before | 89 MiB | 100 MiB |
| now | 73 MiB | 76 MiB |

The peak is now the check of the first copy's signature, for which the JDK makes two more copies. Only an Ed25519 of our own would avoid those.

## A fixed seed met an older bug

Other changes shift what the fixed seeds draw. Seed 132 then had an island deny a name of its primary's under `primary-behind`. This was a bug of the product, and a wrong answer.

The leader had logged the names that the refused version adds. Then the change from an earlier check, which had been held up, reached the log, and took those names away as any new version does. The leader remembered having logged them, and for an hour did not do so again. What it remembers now counts only while the zone's SOA is the same and the log still has those names. Refusing the late change was the other way, but it is a true version of the primary's.
