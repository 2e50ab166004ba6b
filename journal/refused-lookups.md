# Local lookups that were refused for others' troubles

**The problem.** A gateway that is behind passes its lookups to a peer, and refused those that it could not pass. That suits a client that then asks another gateway. A host with one floating address gets an error.
Every record of the promises had such refusals with no fault, and two scripts found causes that need no cold code. All figures are from four cores of a busy machine.

| case | refused before | after |
|---|---|---|
| one host asks for 20,000 new names a second (`miss_flood_refuses_local_lookups`) | 1.6 to 5% of local lookups | none of 13,500 |
| 5% loss between a follower and its peers (`lossy_gateway_refuses_lookups`) | about 1% at that follower | none of 9,000 |

Those two runs were made before the third change below.

## A flood filled the room

A passed miss keeps its place until its ticket comes, and misses shared one room and one queue with held names.

| option | verdict |
|---|---|
| Issue the ticket without passing the miss | The gateway's view is old, so a name that another gateway has shown could miss. |
| One queue, in which lookups go first | Its signal of congestion is the age of the next unanswered query, which misses distort. |
| **Guess by the old view, and give likely misses a room and a queue of their own** | Chosen (`HandOver`). A wrong guess only takes the other queue. A host may have as many places as are still free, so one that floods gets half. |

## A lost datagram was never sent again

A query was repeated only if its peer had fallen silent. Now one that a later answer has overtaken is repeated too, and so is any while at most four are outstanding.

The first version repeated whatever was overtaken. After a peer's death the survivor's queue is out of order, so all looked lost. With 2 ms a query, `FailoverTest` then had a silence of 2.5 s, as in [the first collapse](failover.md).
Repeats now stop while the newest answer took over 17 ms. A gateway that has no view yet cannot tell which queries are misses, so it does not take overtaking for loss.

## The rest

What remained were hiccups: more lookups came in a pause, or in a cold start, than a peer took.
Such a lookup now waits up to 250 ms for the gateway's own view. 1,024 may do so in a burst, and 500 a second in the long run (`Allowance`).

Leaving whole batches in the socket until the view comes would refuse none. But under a lasting overload it turns prompt refusals into drops, on which a client that could go elsewhere waits out its timeout.

`checks/record/run.py calm --rate 10000 --seconds 30 --earth 1 --workers 1`, on a saturated machine, with the builds in turn:

| build | refusals in each run |
|---|---|
| without the wait | 11,198; 3,958; 3,879 |
| with it | 863; 3,225; 1,614 |

That is no cure for an island that starts under load on cores that others use, and the spread is wide. `DnsServerTest.aLookupThatNoPeerAnswersWaitsAMomentForTheNodesOwnView` shows the rule itself.

## On idle cores

One run of the record's plan `timed` on c257fcb5, with eight cores beside three other labs, had no refusal without a fault. But 37% were late in its first 10 s, and a one-way cut of the leader at 8.6 s stopped updates for 4.2 s.
Beside it, `gateways_fail_in_turn_in_a_drain` had 22% and 11% late, and one run gave no verdict. Earlier builds had 0.05 to 0.31%, alone on their machine.

Two suspects were mended afterwards: the threads' ranks changed while a gateway returned, and a gateway with no view repeated its passed misses. Neither was shown to be the cause, since the generator cannot keep up on four cores.

## A stall of TCP is no cut

With loss at one follower, its HTTP lookups and updates were still refused now and then. TCP sends a lost segment again after 0.2 s, and after 0.6 s if that is lost too. By then the follower had taken the log's silence for a cut from its leader, which fails all that waits.

| option | verdict |
|---|---|
| Wait longer for every cut | A real cut would hold updates past the promised second. |
| Shorten TCP's timeout | It takes Linux 6.15 and a socket's descriptor, which Java does not give. It makes stalls rarer, and ends none. |
| **Ask the fence, whose pings are datagrams** | Chosen (`Stall`). While every peer has answered one of its last three, the silence counts only after 3 s. |

Only the regular pings count, and not the replies to lookups' rounds. Those come to another port, so they pass a firewall that shuts the peer port.
A cut of TCP alone now holds updates for 3.8 s before they are refused, where it was 0.7 s, by an independent check.

| loss each way | updates and HTTP lookups that failed before | after |
|---|---|---|
| 5%, two runs of a minute each | 0 of 1,440 | 0 of 1,440 |
| 12%, one run of 40 s each | 186 of 480 | 0 of 480 |

So the 6% that we had once seen at 5% loss was a rare long stall, and the script uses 12%.

## What is left

In seven records on idle cores, each had 5,000 to 19,000 refusals with no fault. The busiest moments of each were all in the first 4.6 s, when a tenth of the questions are new misses and the code is cold.
Most came from one follower that had fallen behind, and the rest were misses past the 2,048 that may wait. Four later records had as many. One of the three that were judged for it also had two refusals at 41 s.
