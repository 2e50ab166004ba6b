# What an idle site writes, and what wakes it

A site is a lone gateway with a headquarters. [One minute soon after its start](small-sites.md#wake-ups) gave 153 MB a day and 55 wake-ups a second. Both figures misled.

- That was the process's own count, which leaves out the file system's journal and most metadata. On an ext4 of its own, **the device took 544 MB a day**, while the process counted 61.
- The compilers are 25 of the wake-ups in the first minute, and under 3 after five. The site then wakes 28 times a second.

`bench/idle-site` now measures both. Each figure below is from one run with two sites. The runs overlapped on four busy cores. A wake-up is any turn on a core, so being preempted counts too.

**Only one change below is in the product:** the reserve grows in steps. By itself that took minutes 2 to 5 from 672 MB a day to 609.
The others are on the branch `wear-stamps` (`bf98599c`), since [one test fails with them](#what-holds-the-branch-back).

## Writes

`strace` showed three bursts a minute: the site's own heartbeat, and two small messages from headquarters. After six idle minutes fewer come. The log grew by only 2 kB a minute, but there were about 17 syncs.
Five were for entries. The others made a stamp file, logged it, and noted the applied position. The reserve also grew after each burst, by a few bytes.

| step | MB a day at each site's device, minutes 2 to 10 | minutes 6 to 15 |
|---|---|---|
| before | 659, 578 | 545, 543 |
| stamp files are made up to 32 at a time, and a stamp shares one sync with the applied position | 463, 370 | |
| an old stamp is spoilt by a new change time and deleted with its batch, and the reserve grows by 256 KiB | 343, 292 | 300, 285 |

The two changes in each step were not measured apart. A stamp still follows a write within about a second. After a lull it used to follow within half of one.

**Not taken:**

| option | why not |
|---|---|
| No new stamps on a lone gateway, or for heartbeats | An older `log/` from the same run would pass for the present one. |
| Holding headquarters' heartbeat until the site's own is logged | Ages would read up to a minute higher. |
| Heartbeats that bypass the log | It is the only way to a few MB, but ages and stream numbers are replicated state. It was not built. |

## Wake-ups

| thread, minutes 6 to 15 | before | on the branch |
|---|---|---|
| `state` | 7.8 | 5.1 |
| `raft` | 3.9 | 3.8 |
| `link` | 3.5 | 3.5 |
| the main thread, which watches the config and health | 2.5 | 2.4 |
| `tickets` and `fence` | 3.1 | 3.0 |
| the compilers | 2.6 | 2.5 |
| all | 27.9 | 24.7 |

Every command keeps the state loop's polls quick for 11 s. On the branch, those that an idle site logs do so for one. CPU went from 0.96% of a core to 0.81%.
The rest is mostly ticks of half a second in four loops. Slowing them would delay contacts and alarms, so they stay, and the target of about 18 is still missed.

## What holds the branch back

`CrowdTest.aBulkChangeCrossesTheLinkToAnOrbiterOnce` fails there: ten followers cost 1.36 times the bytes of one, and the limit is 1.3. That was not traced. The branch's process tests have not been run.

The changes shift the simulation's random draws and timers. Two other tests failed for that, and had passed by luck. [Both are now mended](bugs/tests-that-passed-by-luck.md) in the product too.

- A test of an island that was formed again failed at once. With the old code it also failed at 9 of 22 other moments. Its stand-in transport delivers in an entry with no command, which left the polls dozing.
  Every entry now ends the doze briefly, and all 22 pass.
- A join cost a site 71 bytes more among 60 sites than among 12. The old code did that on one seed of five. Headquarters [gathers acknowledgements](fleet-at-size.md#what-the-first-run-showed) for up to 0.5 s,
  and a site repeated its own after 0.1 s past the round trip. It now allows for the gathering.

## A gateway with no neighbour, against Knot

In its second and third minute such a gateway wrote nothing, since it reports its clock only every five. It woke 32 times a second, against Knot's 3.7. In another run, on busy cores, these woke it:

| thread | a second |
|---|---|
| the two compilers, as each tick's code passes 200 runs | 12.2 |
| `state` | 6.6 |
| `raft` | 5.0 |
| the main thread | 3.6 |
| `link` | 3.3 |
| `tickets` and `fence` | 3.1 |
| the rest | 3.9 |

One thread for the ticks of all idle loops would save about ten, and still miss five times Knot's. Slower ticks would serve only a gateway that has neither neighbours nor clients. Neither was built.

The branch's stamps no longer fit as they are. They leave a spent stamp's file in place, and [the log's twin](log-twin.md) now counts as current while the file that it names exists.
