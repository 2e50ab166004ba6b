# A restored island hears its witnesses before it publishes

## The problem

[Neighbours report the zones that they saw hidden](lost-hides.md), but the restored island listed its zones to each one as soon as that one had spoken. So the first neighbour to be heard decided three things, and could be wrong about each.

| the first neighbour had missed | result | shown by |
|---|---|---|
| a `hide` | it got the hidden zone, with the records that were added since | `hidden_zone_leaves_before_witness_is_heard`, on real processes |
| a `publish` | the zone was hidden again, and other islands denied its names | `LostHidesTest.norDoesItIfItIsHeardFirst` |
| the join of a first site | that site's names were denied | reading; now `WitnessesTest.anAuthorityDeniesNothingUntilEveryNeighbourIsHeard` |

## The rule

`Witnesses` names the nearest islands by the plan. `Hearing` holds back publishing until each has returned its statements and finished its report. `RecalledHides` collects meanwhile, and applies the newest note first.
Version 0.4 had a wait too, which [bred six bugs](resume.md), mostly by awaiting islands behind hubs. Those are not awaited now.

## Options

Only the winners were built. The others were ruled out by reading.

| question | options | why one won |
|---|---|---|
| What does the island do meanwhile? | Mark its own answers stale; answer as usual and publish nothing | Programs never see a stale mark, so they would get the same answers, with TTLs of 30 s for a whole blackout. Publishing needs a link anyway. |
| How is publishing held? | One flag for the island; the saved order that a headquarters already had | With a flag, `--no-wait` for one suffix would publish all the others. That bug [was mended once](bugs/no_wait_for_one_suffix_frees_other_wildcards.md) already. |
| When is a report complete? | When the witness's note is back; when its statements are back, and it has opened a session if the backup has it as a subscriber; when it answers a question | A witness may have no note, and a rebuilt island cannot open one. Statements travel in another queue, so they can overtake the report of an island that subscribed after the backup. A subscriber that has lost its own state never opens a session, which was [an open stall of 0.4](bugs/witness-behind-a-hub.md). |
| Which question? | A new message; one about a session that never existed | An island of 0.6 ignores a new message. Every release denies an unknown session, on the channel that its report took. |
| Whose statements count for an island behind relays? | Every relay's; any one on the way to it | Otherwise one dead relay of two would stop publishing. |
| Do sound replaced folders end the wait? | Yes, as they do for a first site; no | The first design said yes. But the manual has an island whose disks went back restore over those very folders, and an old folder looks like the last one. The neighbours are then the only ones who know. |
| May the reports go, now that there are notes? | Delete them; keep them | A rebuilt island with new keys can open no note, and origins at 0.6 rely on the reports. |
| What about a note that cannot be opened? | Close every suffix; ignore it | Every rebuilding with new keys would then close everything. |
| How does a later `publish` win? | Hide at once and take it back; collect | The operator [might see the zone hidden](bugs/returning_site_hides_published_zone.md), and so not repeat a still later `hide`. What is only collected is not shown. |
| What stops whole replicas from denying a forgotten site after `--no-wait`? | A seam at each apex; a caveat there | A seam would stop wildcards at every site. Under a caveat only denials wait (`UnknownSitesTest.norDoesAnotherIslandsWholeReplica`). An island of 0.6 ignores it, and still denies. |
| May a suffix be given out meanwhile? | Never; always; if it has no zone | A move would hand over papers that lack the `hide`. `site add` must go on working at an island with no fleet. |

## What was found on the way

- **Collecting nearly lost a `hide`.** A witness that has given its note back is sent a new one. That lacked what was only collected, so a second restore would have forgotten it. A note now has both (`aHideThatWasOnlyCollectedOutlastsASecondRestore`).
- **Wrong guess: the newest note is enough.** `aLaterPublishCountsWhoeverIsHeardFirst` failed at a second restore. The new life's note had replaced the one that outdated Luna's report, and Luna reported again. A note now says how much of each earlier epoch it includes.
- **A suffix that came during the wait** would have answered, and then awaited `resume` again when the saved order took effect. The first mend took every suffix that the order did not name for a new one, and `whatARowOfFormat5LeftOutStaysSo` failed. The arrival itself now adds to the order.
- **That was not all.** The simulation's seed 9600093 found a suffix that did not arrive, but was marked out of a resumed one by a move that was called off. It too answered, and then awaited `resume` again. A saved order now covers whatever lies below its names (`OwnSuffixesTest.aSavedOrderCoversASuffixThatIsLaterMarkedOutBelowIt`).
- Notes go to witnesses that subscribe to nothing too. Otherwise a keeper could be heard and know nothing.

## What it costs

- One neighbour's blackout holds up publishing to the others, until `--no-wait`. At an authority it also keeps absent names missing, unless the replaced folders rule out a first site.
- One message each way for each witness. It leaves when the gateways start, so an operator who reads the list first seldom waits.
- A headquarters at first waited for three sites only. See below.

## A headquarters waits for every site

It first awaited only the three sites that store joins, as most of a fleet may be out of reach. If those three had missed a `hide`, the zone left again. If they had missed a later `publish`, it was hidden again. `UnknownSitesTest.aZoneStaysHiddenThoughOnlyAnotherSiteSawItGo` and `aZoneStaysPublishedThoughTheKeepersMissedItsReturn` show both.

Take two histories from one backup: in one, a zone is hidden while a single site is in reach. Until that site is heard, headquarters gets the same messages in both. So every rule that publishes without it leaks in one of them.

| option | verdict |
|---|---|
| Await a majority of the sites, or those whose links are up | It leaves the same bug for the others, and adds a timeout. |
| Await all only if the backup has hidden something | The first `hide` would still be lost. |
| Let no site see a `hide` until a keeper has stored it | The zone would go on being served at other sites while three links are down. |
| **Await every nearest island, as any other island does** | Chosen. It deletes a special case. |

The earlier objection was that this wait never ends. But it ends with `resume --all --no-wait`, which `resume` and the alarm both name, and until then the zones answer and take updates at headquarters. So a fleet with a site away pays one more command at a restore, in which the operator vouches for the list of hidden zones. Denials still wait only for the three keepers.

Every site is now sent the sealed patterns, at about 300 bytes for each `hide` or `publish`. Most were already, as subscribers. The test for a way to each witness searched the plan once from each site, so it now looks for a direct contact first.

## `resume` waits for every gateway

Each gateway tells its island what its replaced folder knew, and `resume` waited only for the gateway that took the order. A slower one's `hide`, move or serial came too late.

| option | verdict |
|---|---|
| Hold back publishing until every member has run | [Built in 0.4 and taken out](bugs/hide_known_only_to_a_stopped_gateway.md): an island on two machines of three fed nobody, and did not say why. It would not protect serials either, which are shown at home. |
| Wait only for the members that are heard | A gateway that is still starting looks like one that is down. |
| Let `--no-wait` pass over a member | An operator with a dead machine would have to give up the witnesses too. One who gives it for a far neighbour would overtake a slow gateway. |
| **Refuse the order after 20 s, name the gateway, and take `--without NAME`** | Chosen. The operator is there to read it. |

Every gateway says once in each epoch that it has no more to tell, restored or not. So an island that finds out later that it was formed again waits for none.
`HiddenZonesIT.resumeWaitsForTheGatewayWhoseFolderAloneKnewOfAHide` shows it. The script `hide_known_only_to_a_stopped_gateway` now requires the refusal, and then goes on with `--without`.

## What independent checks tried

Two checks ran real processes: witnesses at 0.6, two islands that are each other's witness restored together in a move, a second restore and `site add` while the order was saved, a capped link, and `--no-wait` in a fleet with restarts. They found no leak, loss or wrong answer. One judged the altered checks as strict as before.

- `resume` advised `--no-wait` twice at an authority. It now does so once. Two alarms still name the same island there.
- `resume` lists a zone under "will get it" while its reported `hide` is only collected. That is meant, so that the operator repeats the order.
- A `bad-bundles` about a forgotten site still stood a minute after that site's return. Nobody compared that with 0.6.
- Neither tried `--without`, or islands of three.

With the wait taken out by `checks/plant witnesses`, the simulation fails at seed 6.

## Two small mends beside it

- `Feeds.Broadcast` inherited an empty `hidingChanged`, so a change of an own claim never had the served names looked at again. No wrong answer was traced to that. `FeedListener` now has no default methods, and listeners that want a few events extend an adapter.
- `hide` and `publish` named every hidden pattern to a token for one zone, as did a refusal. They now name only those that bear on its zones. The status still lists all zones and patterns to any token or local host, as the security guide says: hiding keeps zones from other islands, and not from this one's hosts.
