# Filling an idle link with repair

## The problem

A cut that the plan does not show cost a round trip, however short it was. With 6 s cut from a 20 s backlog at 60 s of delay,
the link stood idle for 110 s and the replica was current at 203 s. At Mars, any cut of 6 s to half an hour cost 46 minutes.
[Ordinary repair](loss-repair.md) covers only 15% of the last 4,096 parcels, and the sender learns nothing until a report is due.

The target: current within 1.5 times the earliest that the link's real up-times allowed, in 95 of 100 runs.

## How much, and when

Suppose that a cut took all T seconds of a backlog and ends at age c. The target leaves until 1.5 c. A share of kT / age delivers
kT ln 1.5 by then, so k must be 2.5, whatever c is. We took 4, for loss and the code's overhead. Taking the highest such rate over all past
moments gives one rule for a backlog, a steady flow (four times its rate) and a lone request. Age counts only time in contact. On the wall
clock, the second of a day's 15 s contacts would be only 15% used.

The price is kT (1 + ln(round trip / kT)): 177 MB behind a backlog of 14 MB at Mars, a quarter of the link for 44 minutes. No schedule that meets the
target for every c can spend much less than 2.5 in place of that 4. Hence `spare_share`.

## What to send

Both designs use that schedule. Commit `1acaada` has both (`-Dspare.repeats=true` for `CutStudy`).

**Repeats in turn** read each unconfirmed parcel from custody again. They need no memory and no decoding. But the turn must come round to what
was lost, and 5% of that is lost again and waits for another round.

**A striped code** deals the unconfirmed span into up to 128 stripes of at most 256 parcels, and sends a random sum of each stripe in turn. A cut
costs every stripe alike, so any repair helps. One dense code over the span was not built: by arithmetic, a repair would add up 7 MB, and decoding
a long cut over 100 GB. Both ends hold the span in memory.

![Catch-up against the length of a cut](spare-repair.png)

The method is `bench/cuts`: the production post, link and relay in simulated time; 13 MB from Earth through an orbiter, both hops at 2 Mbit/s with
5% loss in bursts of 50. "Earliest" allows for framing and loss, but for no repair and no second hop. Each cell is the median in seconds, and the runs
that met the target. The losers have only three runs a case. [All figures](spare-repair.csv).

| trouble | earliest | no spare repair | repeats | striped code |
|---|---|---|---|---|
| cut of 1 s | 61 | 67, 3/3 | 67, 3/3 | 68, 10/10 |
| 6 s | 66 | 2,734, 0/3 | 101, 0/3 | 79, 10/10 |
| 15 s | 75 | 2,747, 0/3 | 111, 2/3 | 94, 10/10 |
| 30 s | 90 | 2,763, 0/3 | 143, 1/3 | 119, 10/10 |
| 45 s | 105 | 2,765, 0/3 | 186, 1/3 | 144, 10/10 |
| 60 s | 120 | 2,766, 0/3 | 182, 1/3 | 158, 10/10 |
| 2 minutes | 180 | 2,765, 0/3 | 313, 1/3 | 209, 10/10 |
| 10 minutes | 660 | 2,766, 0/3 | 1,247, 1/3 | 754, 10/10 |
| 30 minutes | 1,860 | 2,766, 3/3 | 2,756, 3/3 | 2,243, 10/10 |
| an hour | 3,660 | 5,463, 3/3 | 5,463, 3/3 | 5,105, 10/10 |
| contact a minute late | 120 | 2,763, 0/3 | 216, 0/3 | 171, 3/3 |
| 10 minutes late | 660 | 2,765, 0/3 | 985, 2/3 | 849, 3/3 |
| missed altogether | 86,460 | 86,467, 3/3 | 86,467, 3/3 | 86,467, 3/3 |
| 30 s cut, and no way back for a day | 90 | 2,765, 0/3 | 159, 0/3 | 120, 3/3 |
| 30 s cut, then Earth's leader dies | 90 | 2,746, 0/3 | 174, 0/3 | 120, **8/9** |
| 15 s contacts, half of them cut for 5 s | 5,775 | 8,646, 9/15 | 8,649, 3/3 | 7,211, 21/21 |
| 15 s contacts, half of them missed | 8,655 | 14,409, 7/15 | not run | 14,400, **22/36** |

Bytes and CPU. "Needed" is all that Earth had sent, spare or not, until Mars was current less the light time. The other two go on for three
light times more. CPU is one whole run, all three parties, on a crowded machine.

| cut | design | needed, MB | all but spare, MB | spare, MB | CPU, s |
|---|---|---|---|---|---|
| 6 s | none | 18.6 | 18.8 | 0 | 2.4 |
| | repeats | 24.8 | 18.8 | 182 | 5.4 |
| | striped | 19.3 | 18.1 | 205 | 6.9 |
| 10 minutes | none | 32.2 | 32.8 | 0 | 2.6 |
| | repeats | 150 | 32.8 | 272 | 6.3 |
| | striped | 122 | 30.2 | 350 | 12.7 |
| a missed contact | none | 203 | 204 | 0 | 12 |
| | striped | 511 | 204 | 313 | 25 |

The code wins on delay wherever the two differ, for up to twice the CPU. Repeats stay for what is outside the span, as a repair with a count of one.

On real processes the 6 s cut at 60 s of delay is now current at 93 s. While spare repair that it did not need filled a 2 Mbit/s link, a gateway's two link
threads took 1.5% of a core, against 0.6% without it; the sender's took 7%. At first it was 2.1%, and 9 of a short profile's 15 samples were not the repair but ticks: a
receiver that owed a report looked every 10 ms. An idle link with a letter each way every 5 minutes carries 0.08% of 2 Mbit/s, 0.41% of 64 kbit/s and 0.63% of 9.6 kbit/s.

## Wrong guesses

**Equal turns are best.** They are, for one hop. But every stripe then decodes at the last moment, and only then does the relay start to pass the lost
part on. A 45 s cut took 1.45 times the earliest at the median, and 1 run in 20 missed. The last stripe now gets 1/1.7 of the first one's turns, and the
median is 1.37. By arithmetic it costs a direct link about a third of the lost part's time. Short contacts keep equal turns, as a relay has time between them.

**A new leader can do with repeats.** It met the target in 0 of 3 runs. It now rebuilds the span from custody once the link is idle.

**Spare repair makes the rest unnecessary.** In the simulation it nearly does. With no tail of repairs, a plain backlog at 5% loss takes 67 s, as before. With no assumed
loss it takes 66 s, and 59 s in place of 66 on a clean link. But then nothing after the first loss can be applied until the very end, and the simulation leaves out the
7 s of applying, with the real figure at 71.5 s of 75. We did not try it on real processes. And a neighbour at 0.1 ignores spare repair, so it would pay a round trip for every loss.
So ordinary repair is dropped only for the first 5 s of a flow, and only once spare repair has come from that neighbour. A 1 MB flow then takes under 1.12 times its size, where it took 1.66.

## Old neighbours

An unknown kind of frame raises an alarm at 0.1, and asking for the version takes the very round trip that is to be saved. But 0.1 ignores bundles for any service other than 1.
So spare repair goes to service 2, unasked. With either end at `276fc31`, a lossy backlog with a cut arrived whole and raised no alarm.

## Still missed

When whole 15 s contacts fail at random, 22 of 36 runs meet the target. The backlog needs four contacts with nothing to spare, so any repair at all takes a fifth,
and by arithmetic the wait for that one alone breaks the target in about one run of eight. The rest is selective repair: the reports fail too, so parcels that did arrive are sent again
as new symbols, and the equations gathered for the old ones are lost. Keeping unanswered bulk in flight while other parcels wait raised 17 of 36 to 22. The next step would be not to
give up a flight at all while the neighbour is known to read spare repair and there is no other route.
