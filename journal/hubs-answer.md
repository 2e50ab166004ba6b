# A hub answers from what it holds

## The problem

A rover asked Earth for names that Tharsis held 10 ms away, and in a conjunction it never got them (`rover_misses_names_that_its_hub_holds`). Each outpost also had its own subscription, so a change crossed the long link once for each. In a model of residents' jobs, outposts needed no trip to Earth for 93.8% of them, against 97.3% at their hub.

## The hub must be the only source

| option | verdict |
|---|---|
| The hub gives a one-off answer, and the origin keeps it current | All held names of a zone share one serial, and the hub's is hardly ever the outpost's. |
| The outpost forwards lookups to the hub | It would miss whenever its own short link is down, and hold nothing. |
| Replies that the outpost can verify | They are sealed for one island, and a zone's digest proves no single name. It would take a Merkle tree over every zone. So a hub is asked only if it is listed or is an authority. |
| **One source for each origin, which runs the origin's code over its replicas** | Chosen. `Offer` has all that differs: `OwnOffer` and `HubOffer`. |

A change of source begins a *term*. The new source is asked for every held name, with a comparison behind them, as after a restart of the streams. Messages of other terms are dropped. A throw-away prototype had shown that two guards are needed, and both are kept:

- The hub holds the comparison back until the names that were asked again have come. Otherwise its first seal drops the ones that it lacks.
- The outpost takes no seal that is behind what it shows, even for a resolver's zone, and does not call that a fork.

Every hard case has one answer: the outpost *goes round* the hub, and all is as before. That costs one fetch of its held names, so the wait before it tries again doubles from an hour to five days.

## Where this differs from the prototype and its design

| question | first design | built, and why |
|---|---|---|
| `confirm=true` | The prototype gave wrong denials in five of 120 seeds, since a hub's reply may be older than the ticket. The design added a probe to the origin for its heads. | The request asks the hub for the origin's word, and the hub asks anew. That needs no new message to the origin, so it works with one of 0.6. It takes one trip where a probe after the hub's reply would take two, and outposts' confirmations merge. |
| names that the hub lacks | An owed watch, with a bit for "asked again" | The request waits in `PassedOn`, and is queued again when the name comes. A watch cannot tell a refusal from a lost reply, and confirmations wait in the same row. |
| ages | An explicit time in every seal, sent again each minute for up to 64 zones | One age in each reply, that of the oldest zone. A heartbeat stays a pulse, so an idle link carries no more than before. The first test of this expected the hub's age within 5 s and found 6.7 s, since the hub hears of whole and fetched zones at different times. |
| finding out who runs 0.7 | Daily greetings among all three islands, before any hub is used | A first miss goes to the hub at once, with an inquiry beside it. A hub of 0.6 ignores both, which costs two of its round trips, once. Only an island that has asked the origin needs the origin's answer, as it must be able to leave and return. Waiting for greetings would have sent each first miss to the origin, and then fetched it again. |
| moves | Go round once any suffix of the origin is offered | Go round only when a name is asked for that the hub takes to be another's. A zone that leaves is reported gone, as its origin would. |
| a silent hub | Follow the feed, which waits 30 minutes to six hours | Misses used to take any route at once, so they leave a hub that is silent or two round trips late, if there is a way round. |
| related names | The hub asks for those that it lacks | It only follows them. The origin is mostly sending them already, and an ask would have each sent twice. |

After its own restore an outpost may have shown later serials than its hub has. So it joins none until the origin has confirmed its replicas, and takes no first seal that is dated before the restore.

## Checks

`HubAnswersTest` has each case. The simulation uses hubs in every seed, with P7 counted by term. It once failed `RELATED_IS_BOUNDED`, with 72 names where 65 were allowed. The check counted only names that an island had asked for, and a hub also follows its outposts' related names. It now counts those too, one each.
Seed 14005037 found that a hub whose fast clock was set back told its outpost an age that was 19 hours too small. It now takes the longer of mission time and elapsed time, as feeds do.
An independent trial found that outposts marked a zone stale for up to a minute after its bound was cut to seconds. They read the bound in the zone list, and a hub with the whole zone noticed it only at its next heartbeat. It now hears `BoundChanged`.
`hubs_beside_0_6` runs a hub, and then an origin, of 0.6.

The prototype's seed 172 never cleared `misses-unanswered`. The guess was a reply that waits for ever. A replay of the prototype showed that hubs had no part in it: [spare repair kept a slow modem full](real-rate.md#spare-repair-in-fragments), and could do so in this version too.

Seed 48 later dropped a held name for a moment at a change of source. The name was being confirmed, so its request took the quick channel, and the comparison overtook it in bulk. Such a name is now also followed, in the comparison's own queue.

## Many sites ask one

[A fleet once stalled](fleet-at-size.md) when 172 sites asked one at 2.4 kbit/s. The first trial with headquarters as their hub showed that 24 of them still asked the site. They were thin too, a burst of changes was ahead of the answer to their inquiry, and after 5 s they took headquarters for one of 0.6. They could not return before the origin had answered, and that was cut off.
A site now also allows the time that 32 kB take on the way, and never gives up so on a hub that has answered any inquiry. A site at 2.4 kbit/s whose hub does run 0.6 waits two minutes more, once.

| sites that ask, in the simulation | all answered, during the cut | the thin site is current after its return |
|---|---|---|
| none | | 14 s |
| 19 | 18 s | 28 s |
| 172 | 19 s | 73 s |

Each asker still sends the origin one inquiry. Leaving those out saved a third of the bytes, and no time, and an outpost that has had no answer from its origin cannot return to its hub in a conjunction. So they stay. `ThinSiteTest` has the case of 19.

## What is left

- No check bounds the number of terms, so a source that flaps would pass P7.
- `expected_at` assumes the whole trip, as the outpost does not know what its hub holds. So `wait_for_reply_s` holds no query for a hub's answer.
- A zone of which a new hub lacks a held name takes no new names until the origin is reached.
- A related name that the origin never sends leaves a row of some 60 bytes at the hub, until that name comes.
- Before its first seal, a hub can compare only the histories that it has. An origin that resumed from a snapshot of its memory could therefore fork unseen across a change of source, [until 0.8](bugs/fork_across_change_of_source.md).

## A short bound was aged by another zone

A hub's reply states one age for all of an origin's zones, that of the oldest. The hub hears of a zone with a long bound once a minute, so one with a bound of 20 s was stale at the outpost though it was current. A test had hidden this by allowing a minute.

| option | verdict |
|---|---|
| Two ages in each reply, for the hub's whole and partial replicas. | A change of format, and a second clock for each origin at the outpost. |
| Seal the zones with long bounds at each heartbeat. | They are the many, and an idle link would carry them all. |
| Seal the zones with a bound of up to ten minutes at each heartbeat. | Chosen. Only those cost anything, about 100 bytes a beat on the near link. |

`HubAnswersTest.aZoneWithAShortBoundIsNotAgedByAnother` has both mixes. The older test now allows 5 s beyond the oldest zone.

## Two checks made strict

With hubs, the simulation allowed a request in each term, and nothing bounded the terms. `SourceChanges` now watches each island's sources. An island may return to a hub within an hour once, and once more for each of its own restores or plans. A bound on the count of terms alone was dropped, since seeds skip days, which would allow hundreds.

`Mailing` had allowed every island a name for each that it followed, and 65 for every request, even one that only asked again for a held name. It now counts the names that an island never asked for. It allows 64 for each request that carries an allowance, and that the island sent or took as a hub. Forty seeds with that story passed both checks.
