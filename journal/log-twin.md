# A second copy of a lone gateway's log

## The problem

Checkpoints have [twins](damaged-files.md) on a small island, but the log had none. One flipped bit in the middle of a lone gateway's write-ahead file lost 52 of 100 acknowledged updates, and their names were then denied. All but one of them were still sound on the disk.
`checks/mended/lone_log_damage_loses_saved_updates.py` shows it. The ticket journal had the same gap for the tickets of the last half second.

## What the second copy is

Only the chosen design was built. The others lost on reading.

| option | verdict |
|---|---|
| Read on past the bad entry | Every later command depends on the state that it made, so the result would be a history that nobody saw. |
| Parity beside the log | Each small sync would write its parity block again, which is a second write all the same, and a lost file is not mended. |
| An archive of the log, or a standby member | An asynchronous one loses its last seconds, and a synchronous one is another voter. Either would be an option, which a small site will not have. |
| A plain file of entries, each with its position, term and checksum | This was the first plan. It needs its own rules for torn ends, for cutting off old entries and for the vote, and its own model of a power cut in the simulation. |
| **A second store that gets the same writes** | Chosen. It is a whole log, so mending is one rename. RocksDB, the count of synced writes and the simulated disk serve both copies. It costs a second write buffer. |

The journal's twin is a second pair of files with the same bytes. Its mark, `journaled`, already says which copy has every record that was shown.

## Who has one

The first plan gave it to islands of two as well. But there each member has saved every committed entry already, and the rule that the longer copy wins could bring back a deposed leader's entries.
So a node has a twin while any list of voters at or after its horizon names it alone. The twin is made before the entry that leaves one voter is synced, since MicroRaft counts by a list as soon as it is in the log.

## Which copy is the log

The twin wins if the first copy cannot be loaded, names a stamp that is gone, or is shorter. The last two matter after a power cut: the count of synced writes is then [as old as the kernel's write-back](torn-tails.md), and damage past it looks like a torn end. An end that both copies lack is a torn one.

The first plan left the stamps out of the twin, to spare an idle disk. Then nothing would show that a twin is current, and a copy of a running gateway's folder, whose log is often unreadable, could pass for the present one. We looked for a cheaper tie.

| tie | why it lost |
|---|---|
| A stamp of the twin's own, made at each start | An older twin from the same run passes. |
| Keep the last stamp file that the twin names | An older `log/` that names it passes too, which it does not today. |
| The twin names the next stamp as well, whose file is made early | A copy from before the last burst of writes passes. |

So stamps are synced in both. Only the note of the applied position, which may lag anyway, waits for the twin's next sync.

A twin counts if the stamp that it names exists. Whether that file is the very one is judged afterwards, as for any log. So a folder that is copied off a failing disk mends, and then waits for `vouch`.

A twin that differs from a trusted log is deleted and made again. Bringing it up to date in place would save a copy of up to 32 MiB after some kills, but needs a second set of rules for a crash in between.

## A wrong guess

We took a sound copy of the journal to be always better than a damaged one. After `vouch` the mark is gone, and a copy that has lost its newest record looks sound. A test lost the fifth of five records that way. With no mark, a start now takes the records of both.

## What it costs

`bench/idle-site --span 60 --spans 15`, minutes 6 to 15, for each of two sites. There was one run of each build, side by side on four busy cores.

| an idle site | 0.6.0 | with the twins |
|---|---|---|
| MB a day at the device | 675, 704 | 808, 845 |
| MB a day, by the process's own count | 80, 86 | 146, 147 |
| wake-ups a second | 27.9, 28.5 | 29.1, 29.6 |
| CPU, in % of a core | 1.1, 1.1 | 1.1, 1.1 |

The device takes a fifth more, though the process writes nearly twice as much. We take it that two syncs side by side share one commit of the file system's journal. The time of an update was not measured.

## What an independent check found

It cut the power of a lone gateway 12 times on ext4 under updates, and each time damaged, deleted or replaced one copy. It also took an island from three members to one and back, and started on a full disk. No update was lost. It issued no tickets.
A twin that is deleted while the gateway runs is made again only at the next start, and no alarm says so.

## What is left

Both copies lie on one disk, so they do not outlast it. If both are damaged, `salvage` takes each entry from the copy that has it, and stops at the first that both lack.
A folder of 0.6 has no twin until its island has switched.
