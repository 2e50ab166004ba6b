# What a fleet costs its headquarters

The target is 2,000 sites of one gateway around a headquarters of three, with any share of their links down. Beside 2,000 silent sites, an update had not been acknowledged in 85 s.

## How the costs were found

`bench/fleet-day --simulate` runs the production code in one process, and meters the real CPU time of the leader's threads. A profile of those threads alone shows what grows with the sites.
Its CPU times are too high, since every site passes through the same caches, and they come from single runs on a busy machine. Its bytes are exact.

At 2,000 sites it needs 15 MB a site, as each holds the whole directory. A heap of 28 GB ran out at the first join. Most of the work was therefore done at 240 to 400 sites.

## Silent sites

The leader's CPU time in an idle minute, with ten sites in eleven cut off:

| step | sites | seconds | ms a site |
|---|---|---|---|
| before | 240 | 17.1 | 71 |
| routes pass over leaves, each neighbour has its own next visit, and no directory is queued | 400 | 19.1 | 48 |
| a silent hop no longer waits for copies that it will not send | 300 | 4.8 | 16 |

- **Routes.** Each new silence cleared every route, and each was then searched again over the whole plan, under a lock that the state loop takes. A *leaf* has one neighbour, and so is on no other party's way. Searches pass over leaves, a leaf's own link needs no search, and its silence clears nothing.
- **The wrong guess** was that routes were all of it. Once each neighbour had its own next visit, the profile still showed the link's tick. A copy that fell due on a silent short hop was never sent, so the hop asked for a visit every 10 ms.
- **Probes** went four times a second to each silent site on a fast link. All silent neighbours now share about 200 visits a second. A site that is heard again is probed at once.
- **Nothing is written for a hop that holds its packets.** A single edit costs about 200 bytes on the link, and 8 in a batch.
- **The directory** put its whole log in custody for each silent neighbour, and again at each new statement. A neighbour that has only lost its plan answers an invitation, so only one that answers is reminded.
  An excerpt of the log was rejected on paper: taking an authority's new key early would make the skipped statements fail.
- **Polls.** On real processes, a third of the idle leader's samples were in `Gossip.due`. The directory, the resend timers and the tidying of links now take neighbours in turns, and a full link is asked for room less often.

A fleet whose sites each have two ways gains nothing from the rule on leaves. That was not measured.

## A join

| bytes on each other link in the 20 s after a join | 30 sites | 240 | 400 | 2,000 |
|---|---|---|---|---|
| before | 3,123 | 8,561 | | |
| after | | | 1,103 | 1,104 |

| option for the plan | verdict |
|---|---|
| a compressed patch against the last whole plan | A site that is several plans behind needs each base, and the founding plan is no statement. |
| differences from a named version | Two authorities that start from one version diverge. |
| a statement for each link, and the later of it and the whole plan stands | Taken. Parties agree in any order. |

A plan of up to 32 contacts still travels whole, so that one order replaces all of it. The cost for a larger one is that two authorities' plans merge link by link.

Three more things grew with the fleet. Each statement went back to the neighbour that gave it. A new site was sent every earlier join. And if headquarters holds the suffix above its sites, its zone list names them all, and went whole at each join.
A join of that kind now costs 2,355 bytes at 60 sites and 2,352 at 3, of which 1 KiB is the deed's padded papers. An order's routine parts also share one signature and one save.

**Nothing for a site that need not know** came [later](directory-excerpts.md). A site must know a suffix to tell a miss from `REFUSED`, so putting the news off would refuse names that exist. A way is to mark the sites' common parent as an area whose unknown names miss and are asked of
headquarters, which then sends its log. It also needs that log sent when an unknown site first writes, and a rule for key rotations, which now wait for every party. A join costs a site as much as two minutes of heartbeats.

## A change is stored once

Each site had its own copy of a message in the outbox, and a custody row for each packet. A message was encoded and logged once for every 64 sites that were due it at the same moment, which sites of different rates seldom are.

- The transport keeps a body under its digest. A site has one share and one custody row for the whole message.
- The leader keeps its last encodings, so a later site gets the same bytes. The log then carries only the digest.
- A segment that does not reach the head ends where another's did, so sites that return at different serials fall into step.
- At most 128 sites' messages are in the log at once, so that updates pass between them.
- A flush writes only the subscribers' rows that have changed.

With 36 real sites, old and new ran in turn three times on a busy machine. The figures are for all three gateways, and the new build has every change of this file.

| | before | after |
|---|---|---|
| written for a burst of 6,000 edits, MB | 19.2, 17.2, 17.1 | 9.7, 8.8, 8.9 |
| CPU for that burst, s | 6.1, 6.1, 6.3 | 5.2, 6.7, 5.7 |
| written when 12 sites return at different serials, MB | 5.4, 5.5, 4.9 | 6.8, 5.0, 5.2 |
| CPU for those returns, s | 6.1, 6.0, 5.9 | 8.9, 6.2, 5.8 |
| a link's bytes for `party add` and `plan replace` | 5,024, 5,621, 5,076 | 1,876, 2,064, 2,036 |

The returns gained nothing. Each of those sites lacked less than two segments, so there was little to share.

Acknowledgements, reports and flights are still logged for each site. So the writes at 2,000 sites will be well over three times those at 30, which was the target.

## What is left

- A thin link is found silent only after the time of 60 packets, which is five minutes at 2.4 kbit/s. Until then single edits are written for it, and all must be sent again. In a run with a cut of three minutes, sites at 2.4 and 9.6 kbit/s were current 304 and 85 s after their return. Faster ones took 2 to 5 s. That is [mended](thin-links.md).
- A join indexes the whole directory again on the state loop. In the simulation at 2,000 sites, that held the loop for 0.3 s, and a change to all sites for up to 0.14 s.
- Each silent site raises its own alarms, and each is logged.
