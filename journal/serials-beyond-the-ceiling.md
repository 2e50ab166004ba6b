# Serials that the ceilings did not cover

[Ceilings](serial-ceilings.md) need a right clock, a first serial that every backup knows, and an origin that hands its ceiling on. Each case here lacked one of those. Each has a test that fails without its mend.

## A clock that is slow at the restore

A restore works out the ceilings from its own clock. A day slow, it began 864,000 below an earlier restore's serial (`slow_clock_at_restore_lowers_serial`). This had been filed as a limit, since the backup's age cannot be known. But no serial is shown until `resume`, and the clock is often right by then.

The restore now keeps the backup's own anchor for the ceilings' time. Just before `resume`, `SlowRestore` compares that with the time that the gateways have counted. Ceilings, serials and floors all rise by the difference.

| option | verdict |
|---|---|
| Move each zone up to its ceiling | After a `--supersede` before `resume`, it would use up the new room. Rising by the gap keeps whatever room there is. |
| Act whenever the clock steps during the pause | A brief wrong step would move serials, and nothing could be refused. |
| Act on any gap over the clocks' tolerance of 30 s | The wait between `restore` and the start is such a gap, so the printed serials would seldom be those served. |
| Act on a gap of over an hour | A clock that keeps local time is often slow by just that. |
| Act at `resume`, on a gap of five minutes | Chosen at first. [It is now 30 s](bugs/slightly-slow-restore.md). |

My first version measured the gap from the ceilings' present time, and ended 195 short. That time already follows a clock by up to 30 s.
The second took the command's time less the elapsed time. But elapsed time moves in steps, which under the simulation's fast clock are over half an hour long. About one seed in fifty leapt with no cause, and the ceilings would have run ahead of the backup's by that step. The gap is now read from the offset that a majority of the clocks have agreed, which has no such steps.

A serial that the operator chose stays, and so does a restore with `--leap`. A signed zone waits for its signer again. If the rise would pass half the circle, `resume` is refused, as the restore would have been.
The cost is that a clock which is fast at `resume` now does the harm of one that is fast at the restore.

## Overrides

An island from before format 6 does not know when it was founded, so its first override takes the clock's time in seconds. Restore a backup with no overrides, set one, and then restore a backup that has some: the serial went back by the seconds between the two first overrides.

| option | verdict |
|---|---|
| Invent a founding time | The earlier backups would not know it. |
| Number overrides from the clock alone | More than one change a second [outruns the clock](bugs/restore_lowers_override_serial.md). |
| **A restore takes the greater of the ceiling and a first serial of today** | Chosen. The zone gets no room, so the next restore passes it too. |

Overrides that outran the clock before format 6 still passed that first serial, and a backup without them cannot know it. A restored island of that age now begins them 100 million ahead of the clock, which is three years of two changes a second. Both kinds of backup then lead to the same line (`CeilingsTest.overridesPassThoseThatOutranTheClockBeforeFormat6`).

## A new origin

A removed island hands over nothing. Its successor began at the file's serial, or one past its own replica's, and so counted through serials that the old origin may have given. A secondary that held one of them kept other records under it.

A zone under such a suffix now leaps by a million for each such deed that the island has seen, and by one for each second of the deed's date since 2027 (`UnseenSerials`). The date stands in for deeds from before the island joined. An island that passes the suffix on adds that to the ceilings in its papers, and the next holder leaps too.

| option | verdict |
|---|---|
| Leap as after a rebuilding | Three leaps of 1,000 million pass half the circle. |
| Begin at the date in minutes, as a new site does | A file with a date for its serial is above that already, and would not leap. A first serial must also be the same in each command of an upload. |
| One million, every time | Two origins in turn would begin one file at one serial. |
| A million for each generation of the deed, up to 100 | Built first, in the belief that generations count moves. They are times, so the leap was always 100 million. An independent check saw two origins in turn both begin at 100,000,001 (`two_origins_begin_at_one_serial`). |
| Leap the zones that an island is formed with, too | Dropped at first, as a new site's file would be older than its zone. Built later: see below. |

Two ways round the leap were left. An island that was formed with the old files began at their serials. And an island that got the suffix at second hand leapt only if it had seen the deed of the removal just before its own.
Now the papers carry the leap down any chain of holders. A zone that began before the island knew of the leap, from its first files or ahead of the papers, moves on by it then, and its secondaries are sent the whole zone once. A signed one awaits its signer.
`StandingTest.soDoesOneWhoseSuffixPassesThroughIslandsThatNeverHeldIt`, `soDoesOneThatIsAddedBeforeThePapersOfSuchASuffix` and `UnknownSitesTest.aRemovedSitesFileBeginsPastItsSerialsAtANewSite` show these.

The price is that the first file of a site that replaces another must have its serial raised before it is loaded again. The refusal says so. Telling the file that `site add` wrote from the old site's own first file would have taken a guess.
Leaping under every suffix that has ever moved needs no papers, but would leap each new site's zones. For the same reason papers of 0.6, which say nothing, cause no leap by themselves. As for any ceiling, a zone that is added ahead of its papers has its file's serial until they come.

The margin is a guess, as for a new site. An island that holds a later serial still withholds the zone under `older-serial`.

## A zone that comes back

Seed 8000188 found this one, which is older than the others' mends. Tharsis was backed up with a zone of its own. The zone moved to Earth, whose `--supersede` raised its ceiling, and came back with that ceiling. Tharsis gave it serial 399,997,548, and a restore from the backup then gave 300,008,992.

| option | verdict |
|---|---|
| Call it the limit of resuming a zone that has moved | The zone is at home again, so the operator is right to resume it. |
| Always keep the former ceiling | It would go on binding after the backups that knew it were void. |
| **Keep it, unless a reset has been settled since the zone left** | Chosen. A `zone add` above it is refused, and names the `--supersede` to give. |

A zone that left under 0.6 has no note of when, so it always keeps its former ceiling.

## Half the circle

After a restore from a void backup, a neighbour tells the origin which serials it holds. A serial of 500 million, which had followed 3,500 million round the circle, was taken for an old one, and the zone stayed behind it.

The neighbour now appends each serial's sequence. A later sequence is past the backup, however the serials compare. An earlier one proves nothing, since it may be of a fork, so the serials still decide there, as they do for a neighbour of 0.6.
Refusing a jump that passes half the circle was weighed and dropped: it is how RFC 1982 lowers a serial. Replicas already followed their origin by sequence.

## What an independent check tried

It restored from a void backup beside an island of 0.6, as origin and as subscriber, and the serial passed the neighbour's. A start ten minutes after a restore raised serials by 6,000, so the runbook now has the signer read its serial after `resume`. It found the fault of the generations above.
