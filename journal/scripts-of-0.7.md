# The scripts, the earlier releases and the package, at the end of 0.7

[Earlier runs of the scripts](checks-of-0.7.md#the-scripts) had left four doubts, and two checks had never been run.

## The runs

All 630 scripts ran once on the product of 3e9692a1a. Those that judge times had four cores to themselves, on a machine that was otherwise full. The others shared their cores, about one each. **None showed a loss or a wrong answer, but four targets of speed are missed.**

| scripts | passed |
|---|---|
| `checks/mended` | 256 of 256 |
| the first scripts of this version's goals: losses, round trips, clients and failures | 14 of 14, 5 of 5, 6 of 6 and 10 of 10 |
| those of its speed | **3 of 7** |
| the first scripts of earlier bugs | 329 of 332; three had no verdict |

| script | result | cause |
|---|---|---|
| `answering_tickets_writes_kilobytes_each` | ten times the tickets cost 1.8 times the writes each, where 1.3 is allowed | [known](cheaper-misses.md#two-things-that-were-only-measured) |
| `first_copy_is_slow_and_writes_much` | 8.5 times Knot's time, and 7.0 in a second run, where 5 is allowed | a known issue; not traced here |
| `resigning_writes_ten_times_knot` | 3.5 times Knot's writes, where 3 is allowed | probably the second copy of a lone gateway's log |
| `idle_gateway_wears_its_disk` | 7 times Knot's wake-ups, where 5 is allowed | [known](idle-sites.md) |
| `formed_again_member_outvotes_saved_update` | no verdict | It can no longer set itself up. Its replacement in `checks/mended` passed. |
| `restore_readmits_removed_secondary` | no verdict, and passed in a second run | [its folder's name](#faults-of-the-rigs) |
| `unsubscribe_exhausts_heap` | no verdict, and passed in a second run on free cores | Its preload of a million names took over the 90 s allowed, on crowded cores. |

Two changes to the product earlier, 291 of these had run at 49eddbcac. All passed but `formed_again_member_outvotes_saved_update`.
One change came later. Only 69 scripts about moves and exports ran on [the mend of a file that no papers can check](bugs/any-file-taken-without-papers.md), and all passed unchanged.

`bin/interisland demo` built and ran in a fresh clone of 3e9692a1a, and each line that it prints did what it says.

## A checkpoint that came too soon

`damaged_blob_file_enters_checkpoints` must damage a file of values before a checkpoint has it. Its update of 12,000 records counts as over 30 ms of redoing, and a checkpoint is due at 30 ms for each core.
At 3fe26b09 that was 30 ms on any machine. So the script had no verdict then, has none on one core now, and passes on four. The product still kept the damage out.

The update now has 4,000 records, and the script passes on one, two and four cores. With the comparison in `ValueFiles.check` taken out, it fails with the original fault: the backup is accepted, and every IXFR fails. An independent check found it as strict.

## A failure that did not come back

`rollback_behind_a_hub` had failed once, and its output was not kept. It passed three runs of three, side by side on four cores.

The guess was its fixed wait of 60 s. A slow run cuts Mars off for longer, and a link that has been silent for longer might be tried less often. So three more runs lengthened the cut by 0, 45 and 120 s. The alarm came 0.3, 0.9 and 0.7 s after the order, so that guess was wrong.
The script starts 51 commands, each in a JVM of its own, and took 188 s of the 420 that it may have. On a machine at a load of 85 it may have run out of time. **That is a guess too, and the cause is not known.**

## The capacity for tickets

`overload_makes_every_ticket_late` offers twice a gateway's capacity, and wants half of that capacity on time. Its first form [counts a flood's refusals as capacity](overload-of-misses.md#with-cheaper-tickets), so going back to that would be stricter only by chance.
Asking from two addresses mended that, but measured too little, while the code was still being compiled.

| how the capacity is found | capacity, a second | on time, as a share of it |
|---|---|---|
| two addresses, in earlier runs | 21,000 to 26,000 | 1.2 to 1.5 |
| raised once to what an overload gets, on a busy machine | 28,168, 23,892 | 1.11, 1.40 |
| **raised until it gains under a tenth,** on idle cores | 33,929, 31,540, 31,989 | 0.93, 0.96, 1.04 |
| the same, on a full machine | 23,820 | 1.26 |
| the first form, on idle cores | 25,152 | 1.21 |

A share near 1 shows that the capacity is now about right on idle cores. On a full machine it can still be too low. The bound is the same, and the load is never lower. The price is 5 to 20 s more of warming up, so the script says less about a cold gateway.

## A zone that passes through its subscriber

`passing_zone_reaches_secondary_whole` ignored `--control`, and its first run with that option passed only because the bug is a race. The control now leaves out the lookup, and passed twice. With the lookup, the fault showed in two runs of four.

## The data of six releases

Each row covers 276fc31, 9793e0a, 60910a2, c1116320, 185f5fcb and 8884921d, or their versions.

| what | written by | tests |
|---|---|---|
| folders, in a running island | the release's own commit | `UpgradeFrom01IT` to `UpgradeFrom06IT` |
| folders, with tickets and a relay's packets | a stored sample of each version | `StoredFolderIT`, `StoredLabIT`, `StoredLabSwitchIT` |
| backups | the same samples | `StoredFormatsTest`, `StoredBackupIT` |
| a folder and a backup, of a small zone | the release's own commit | `every_releases_own_data_opens` |

The last row is new. The samples of 0.1 and 0.5 were committed before their releases, and 86 and 232 files of the product changed in between. Only for 0.5 and 0.6 did a test restore a backup that the release itself had written.

## The package

`packaging/debian/trial` ran the whole worst day at 20,000 lookups a second, twice. It left no file, user or process behind.

| commit | cores | late in the worst 10 s | wrong or unanswered | bad tickets | current after | verdict |
|---|---|---|---|---|---|---|
| 4e555b16f | 4 for everything, with one for each gateway | **1.15%**, and the generator fell behind | 0 of 1,319,039 | 0 of 16,240 | 49 s | **failed,** before the purge |
| 3e9692a1a | 12 idle ones, with two for each gateway | 0.01% | 0 of 1,299,126 | 0 of 16,043 | 47 s | passed |

## Faults of the rigs

- `checks/sample-lab` could not find its rig, since the rigs had moved.
- `.ci/install` left out `dnsperf` and `keepalived`, which six scripts need.
- Three rigs searched the output of `form` for "rror". It names a temporary folder, and one was called `tmpe7rrorvr`.
