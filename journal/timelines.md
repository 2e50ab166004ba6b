# Telling a zone that was removed from one that was forgotten

## The problem

When all of an origin's disks go back to one moment, it gives zone numbers and sequences out again. Its next list lacks the zones that it forgot, and looks just like one from which they were removed.
Version 0.4 guessed the difference from the last 16 additions (`Numberings`), and asked the origin about fetched names before a copy replaced them (`Witness`).
[Five patches](bugs/zone-number-given-out-twice.md) each left a narrower case, and three were still open.

| case | what went wrong |
|---|---|
| over 16 additions were forgotten, and an island lagged its hub | it dropped the only copy of a zone |
| a zone was removed just after such a rollback | it stayed served |
| a hub had a copy of the other branch, and the origin was silent | the copy replaced fetched names with no alarm |

All three come from evidence that is cut off, or that only the origin has. So the evidence must be whole, signed, and at every island.

## The design

The origin makes its changes in runs, and the *timeline* lists every run. A change's *stamp* is its run and its position. [The manual](../docs/design/feeds.md#an-origin-that-goes-back) has the rules.
These were the choices. Those that lost were argued and not built, unless the row says otherwise.

| question | chosen | rejected |
|---|---|---|
| When does a run begin? | At the first change after the log's new-term entry, or after a clock report that shows a step. The state hears of both through `StateModule.interrupted`. An idle origin adds no run. | A command that a new leader proposes: an update can commit ahead of it, and would stretch the old run over the lost time. A gap of 30 s between log entries: in a lab at speed 100 nearly every edit would begin a run. |
| Where does its ID come from? | 32 bits of a hash of the last stamp, the entry's time and its place in the log. A command may not draw at random, and needs no help to get these. | A random number in a command of its own, which has the race above. |
| What is a position? | The origin's time, forced to rise. A heartbeat then also says that nothing up to its time is missing. | The log position, or a count. A lost branch that got further than the new one would stay undecided until the origin had made as many changes, which an idle one never does. |
| How is an addition stamped? | It begins a run, and the run has the first free zone number. So a listing has no new field, and the first number that two timelines do not share says what was forgotten. | A stamp in each listing: about 10 bytes a zone, and another hash for converted lists. |
| How is a whole replica stamped? | One stamp in each segment's seal, for the latest change of its zones. It is written as a difference from the last heartbeat. | A stamp for each zone in a segment is exact, but adds about 3 bytes for each zone of each segment, and a hub must store them. One in each listing misses the changes since the last heartbeat. A test shows that case (`aRemovedZoneWithAChangeThatOnlyReplicasHaveIsSetAside`, with 0). |
| Do replies carry the timeline? | No. They carry a stamp, and the run that added the zone. Every island that asks an origin follows its list anyway. | Carrying it twice needs two orders of arrival to agree. |
| What if a copy is behind the names, and no list has reached them? | It is taken and withheld, as before, and the names' stamp stays until the copy passes it or the timeline refutes it. | Refusing it. A busy zone's names are always ahead of a hub's copy, so it would never fill. [That was tried in 0.4](bugs/copy_replaces_forked_partial_unseen.md). |
| How do islands learn of a `hide` of a forgotten zone? | The order begins a run, and a new run makes them ask again. | A count of such orders in every heartbeat. It was built first, and costs a byte in each. |
| How do parties convert apart? | All start with an empty timeline, whose start stands for everything earlier. It adds nothing to a signed root, seal or copy, so what a hub keeps stays valid. | A first run that the converter derives from the state. A hub lags its origin, so they would derive different ones. |

The hash chains stay, and decide wherever the history still has the version. They are exact for one zone, and they also see a snapshot of memory, which begins no run.

## What it costs

Bytes of feed and reply messages, without the stream's and the bundle's framing. They were counted in the feeds' test harness, with an origin of 22 zones, before and after the change.

| what | origin to hub, before | after | origin to a partial replica, before | after |
|---|---|---|---|---|
| an idle hour | 5,760 | 5,700 | 6,780 | 6,720 |
| one edit a second, in a founding zone | 150.9 | 154.1 | 110.4 | 114.5 |
| the same in a zone that was added | 151.5 | 154.4 | 113.3 | 121.4 |
| one edit in three minutes, with its heartbeats | 444.2 | 450.2 | 460.4 | 471.4 |
| adding a zone | 199.5 | 133.6 | 199.5 | 133.6 |

So an idle link carries a little less, and a lone edit 3 bytes more, or up to 8 for a partial replica. A backlog pays those 3 bytes once for each segment of 4,000 edits.
A reply's seal would have grown by 15 bytes, but no longer spends 8 on a confirmation time that is nearly always absent. Each election that is followed by a change costs one more heartbeat.

The origin's work for an edit is one more entry in a map, which is written out with the next flush. In the same harness an edit took 21 to 40 µs of CPU before (median 30) and 22 to 38 µs after (median 31),
over 16 alternating runs each on a busy machine. That shows no large cost, and cannot show one of a few percent.

The timeline is never cut within an epoch. An origin that adds 100,000 zones one by one sends about 1.2 MB more in each whole list.

## What it found, and what failed

- **A question can be lost.** The simulation had never drawn a fork without a restore. Seed 299 of its new `Rollback` showed an island behind a hub that went on serving a hidden zone.
  It had asked the origin once, and the origin's streams had then started over. Version 0.4 asked in the same way. The question is now repeated after such a start, and once an hour.
- **A dead floor was trusted.** A removed zone leaves the sequence that was shown. If the origin forgot the removal, the zone either missed in silence, or passed that sequence with an older serial.
  The floor now has a stamp, and on another branch the serials are compared instead. So they are after a partial replica is adopted: 0.4 meant to do that, but the empty replica lost its bar before any name came.
- **A whole replica was replaced unseen** if its origin no longer had the history to compare. The copy's stamp now shows the fork.
- **The tests' rollback was not one.** It took the zones back and left the store, so a removed zone came back with no history. `Archipelago.copyDisk` now takes both back.
- **A wrong guess about the simulation.** All disks went back in one instant, and the island refused to start, because a late message from the lost time was still in its network. That is the product being right. The machines now stay off for two seconds.
- **A move dropped the only copy.** A deed made every island drop its replica at once, forked or not, and the alarm went with it. Keeping only those that are known to have forked is not enough:
  after a rollback in a blackout, the deed arrives a round trip ahead of the fork's news. So a whole replica is now withheld until the giver's list drops it, and the timeline then decides as for any removal.
  The price is a wait if the deed arrives and the list does not. A restored island does not wait, and nor does a new holder whose replica has the digest that the deed names.
- **Stamps do not replace all of `Witness`.** We deleted its comparison of chains before a copy, and moved its tests from a snapshot of memory to one of the disk, calling the rest a limit.
  An independent check showed that this was a regression, since 0.4 caught that fork whenever the origin could be reached. The comparison is back as `FetchedHeads`, without the numberings, and so are the tests.
- **Unheard is not forgotten.** The first version barred a refilled replica whenever it could not prove one branch. A reply can overtake the list that names its run, so seed 35 barred a zone whose serial had merely come round, with no rollback at all.
  The same mistake took a hub's copy for a fork if a reply had overtaken a new listing. Both now wait for the list.

The simulation catches each fault in `checks/plant` under `FORGOTTEN`. It seldom draws a hub's copy that overtakes the origin's reply, so `BranchesTest` and `checks/mended/rollback_behind_a_hub.py` force that.

## What is left

- A snapshot of memory that resumes with no step of the clock is seen only by the hash chains. A hub's copy that overtakes the origin's answer then still replaces the names, as it did for every rollback in 0.4.
- A segment's one stamp can set aside a removed zone that lost nothing. That needs a real rollback, and errs towards keeping.
- An origin that has lost the history to compare is still taken to have forked, even if its timeline has the stamp. Only the chain could rule out a snapshot of memory.
- The converter first dropped the earlier additions, which [lost a zone](checking-timelines-ages-and-the-switch.md#the-forgotten-zone). It now keeps them as a prelude. Earlier changes have no stamps, so a zone that the first list after the switch lacks is [set aside](checking-timelines-ages-and-the-switch.md#the-forgotten-update), even if it lost nothing.
