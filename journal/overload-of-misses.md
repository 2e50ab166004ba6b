# Bounding the misses that wait

## The problem

At twice its capacity, a gateway refused about half of the misses, but only once 16,384 were waiting. That is over a second of work, so next to none of the rest got its ticket within 250 ms.
The target is 80% of the capacity on time.

## Options

| rule | verdict |
|---|---|
| Drop a miss that has waited too long, when its turn comes | Not built. By then it has cost a copy, a future and a hop, and its refusal a system call of its own. |
| Refuse while the oldest waiter is too old | Not built. It acts late: at ten times the capacity, ten times the bound is queued by then. One flooding address would also shut all others out. |
| Let as many wait as ended in the last 100 ms | Chosen. The lookup worker refuses the rest within its batch of replies. When the room is used up, an address with less than an equal share still gets in. |

At least 2,048 may always wait. A quiet gateway has no rate to go by, and one resolver may have that many open. Below 20,000 tickets a second this floor decides, and the wait is longer than 100 ms.

## Result

`overload_makes_every_ticket_late` has one gateway on one core. On a busy guest it measured a capacity of 24,591 a second, and 78% of that was on time at twice the load. The longest wait was 0.2 s.
Three runs of a later build, beside four other labs, gave 87%, 81% and 121% of capacities of 16,668, 21,286 and 16,599. The last shows that the script can measure the capacity too low, so the target is met narrowly at best.

The rest of the core goes to the refusals, each of which must still be received, looked up and answered. So the cheaper a ticket gets, the lower this share is.

## With cheaper tickets

That came true once [tickets were cheaper](life-of-a-miss.md). **The target is not met reliably.** These are `7845424e` and `3a404106` in turn, on an idle guest with three other labs.

| | before | after |
|---|---|---|
| `bench/miss-load`: capacity, a second | 12,891, 17,579, 15,537 | 33,338, 23,829, 28,139 |
| on time at twice that, a second | 18,669, 18,413, 18,260 | 28,932, **16,611**, 21,389 |
| in % of the capacity | 145, 105, 118 | 87, **70, 76** |
| `overload_makes_every_ticket_late`: capacity | 19,836, 74,658, 23,568 | 27,654, 17,967, 39,617 |
| on time, in % of that | 67, 0, 97 | 102, 161, **48** |

A share above 100% means that the capacity was measured too low, probably while the compiler still had part of the core.
The script can also measure it too high. It asks from one address and counts every reply, and past 32,000 a second that address is refused as a flood. Both runs that failed it had such a capacity.

In a profile, a ticket took 30 µs and a refusal 5.5, nearly all of that in the kernel. At twice the capacity, the share is then (30 − 11) / (30 − 5.5), or 78%.
Leaving the excess unanswered would give about 95%, by the same arithmetic. We did not build that: a fifth more tickets would cost every other host a timeout, in place of a prompt refusal with its reason.

## Against c1116320

These ran in turn on four idle cores, beside two other labs. `bench/miss-load` had `--seed 4817 --seconds 6 --also 0.6 3`. Its generator kept up, and no answer was wrong.

| | c1116320 | 9c76087f |
|---|---|---|
| `bench/miss-load`: capacity, a second | 18,297, 14,424, 15,923 | 24,991, 24,020, 23,397 |
| on time at twice that, a second | 0, 0, 0 | 22,627, 24,159, 26,746 |
| in % of the capacity | 0, 0, 0 | 91, 101, 114 |
| `overload_makes_every_ticket_late`: capacity | 13,325, 18,249, 21,105 | not shown, 69,155, 42,414 |
| on time, in % of that | 0, 0, 0 | no verdict, as its load fell behind; **0**; **44** |

![Tickets on time against the misses offered](miss-load.png)

**The benchmark passed three times, and the script never.** The handling of overload is the same as in the table before, so the benchmark's better shares come from its lower capacities, and are no gain.

The script's capacities are again over the 32,000 a second that one address may have, so they count refusals. It then offered about 5.8 and 3.5 times the benchmark's capacity.
At 138,000 a second, refusals alone would take three quarters of the core, and they run ahead of tickets. That would explain why none was on time, but so might the script's own client, which is one Python thread. We left the script as it is.

In one run on a busy machine, the overload's core went half to tickets, a third to the lookup worker, and a seventh to the optimising compiler. No small change would win much of that.
