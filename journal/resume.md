# A restored island starts closed

## The problem

A restore brings back the orders of its backup, and acted on them at once. Each kind of later order that it had lost became a bug of its own:
a `hide` (the zone leaked), a move (the old copy was served), a `primary remove` (the old primary confirmed an older serial).
An island that was formed again from an empty disk had lost all of them.

Version 0.4 hunted for each kind. For `hide` alone it had sealed notes in every data folder and at every follower, three control messages, a wait for witnesses and an alarm.
The first fix bred six more bugs: [an old note hid a published zone](bugs/old_note_hides_published_zone.md), [a witness behind a hub was never heard](bugs/witness-behind-a-hub.md) (three forms),
[a note was lost in two restores](bugs/witness_behind_hub_loses_note_in_two_restores.md), and [a stopped gateway alone knew the order](bugs/hide_known_only_to_a_stopped_gateway.md).
The leak was still open, and provably so: an order that reached nobody leaves the restored island with the same bytes as no order.

So the island cannot find out. The only party that knows is the operator.

## The rule

`OwnSuffixes` is one small module of the replicated state. After a restore, a salvage or a rebuilding, every own name *awaits resume*: its zone misses, takes no update,
follows no primary, and nothing of it leaves. `resume` lists what would happen, and then takes the operator's word. A *closed* suffix is the weaker state, served at home and
not published, for a suffix whose hidden zones the island cannot know. A plain `form` needs evidence that the island is new, and `init`'s mark is that evidence.

## Options

| question | options | why one won |
|---|---|---|
| How do lookups learn that a zone waits? | A test of the suffix in each lookup; the zone's `behind` flag; a third flag; the `barred` flag | The first slows the hot path. `behind` already means "awaits its primary" and "awaits its signer", and whatever ends those waits would end this one. `barred` was unused on own zones, survives `setInfo`, and `SerialGuard` already recomputes it for every changed zone, so a zone that is added meanwhile waits too. Lookups, transfers, NOTIFY and tickets needed no change. |
| What does the zone list say meanwhile? | Send it without the zones; send nothing | An empty list in a new epoch raises `new-epoch` elsewhere, and adopting it deletes what may be the only current copies. So nothing is sent before the first `resume`. |
| How does a closed suffix miss elsewhere? | Leave its zones out; one mark for each zone; one mark at the suffix | Left out, its names are denied from the zone above. A mark for each zone shows the apex of zones that may be secret. The suffix's name is public anyway. |
| What happens to requests under it? | Refuse; reply "moving"; hold a subscription, as for a withheld zone; park them | A refusal ends tickets for good. "Moving" makes the asker repeat itself, against P7. A subscription needs a zone, and a name may be in none. Each parked request carries the module's version, so the queue needs no release hook: its head is due whenever the version differs. |
| Who tells the feeds of a change? | A listener; a version that they compare | With a version, the converter can close a suffix by writing one row, and a reload cannot lose a notice. |
| Is a list of suffixes enough? | `resume SUFFIX...` alone; also `--except ZONE` | The usual move carves a zone out of a suffix, and the backup has never heard of that smaller suffix. The operator would know of the move and have no way to say so. Removing the zone instead makes its parent deny its names. |
| Does `resume` open what the backup had closed? | Yes; no | No. That suffix was never published, and the list that `resume` prints would be the only warning. |
| What if a closed suffix's name is also a hidden pattern? | `publish` does both; only opens; is refused, and `--suffix` only opens | Doing both leaks the very zone that was hidden in order to open the suffix. "Only opens" was built first (commit 6b135b5f), and was wrong: a client that repeats the order after a lost reply then withdraws the pattern. A moved zone is usually its own suffix, so that is the common case. |
| One mark from `init`, or one for each gateway? | | One for each. A site's folder is copied to every machine, and only the first could use up a shared mark. A gateway that starts or is restored also deletes its own. A mark that cannot be deleted is refused, since it would be good for ever. |
| Do overrides wait? | No, as first built: they never leave, and hosts may need them most in the blackout in which the restore happens. But a lost `override remove` was then served again, and `resume` needs no link anyway. Answering from the zone meanwhile would unblock a blocked name. A ticket would ask an origin for a name that it cannot settle. | Yes. Their names get SERVFAIL until the first `resume`, which lists them. |

Only the options that won were built. The others were ruled out by reading. Waiting for every member's folder was built and measured in 0.4, and
[stalled a restore on two machines of three](bugs/hide_known_only_to_a_stopped_gateway.md).

## What went

`HidingNote`, `HidingRecord`, the notes, recalls and witnesses in `Hiding` and `Feed`, three control messages, a command, a file and `hiding-unknown`.
`LapsedZones` became `OwnSuffixes.outdated`, which also covers followed zones and resolvers, and which `rewind` can no longer undo.
`ForgottenZones` had used the note's time to see that the origin hid something, and needed another signal.

## What was found on the way

- **A lead that had only been read was real.** An island that finds out that it was formed again was meant to withhold its replicas. `Replicas.awaitOrigin` only called `refresh`, which keeps a zone withheld and never begins to.
  The old test passed because there the island found out before its first copy came. `RollbackTest.soItDoesACopyThatItHadBegunToShow` takes the copy from an island that never knew it, and failed until the zone was withheld outright.
- **`adopt --dry-run` would have counted a mark as a zone that stays.** It now says that the zone is removed.
- **Wrong guess: barring the zones is enough at home.** It is while all of them wait. Once a parent zone was resumed, it denied the names of a suffix that still waited and had no zone, and those of a zone that was left out and then removed.
  Whatever awaits `resume` now has an awaited claim, as a zone on its way from another island does.
- **The record broke three of its own rules at first, and none was the product's fault.** It lost sight of the first updates after a restore, because 0.4's rule gave each secondary one whole transfer there; the ceilings removed that rule.
  It demanded a leap of 100 million, where a ceiling may be nearer. And it called a ticket "pending again" whose answer had come after the backup, which a restore loses. It now excuses exactly those answers.
- **One run of the record stalled on a move, and the product was right.** The taker refused a fresh export as not the version that was handed over. The guesses were a stale promise from a move that had been called off, and a wrong digest; a replay of both showed nothing.
  The status records had the answer. During a change of members `zone-moved` appeared two seconds before the view that held the last two updates, and the export had read the view before. The record's operator now exports again, as the refusal says.
- **The simulation's own rules needed the pause.** P5 and "a valid update is taken" now excuse an island from its restore until `resume` is visible, and `RESTORED_STAYS_SHUT` demands the opposite for that time.
  `Blackout` failed in one seed of 200, where a fetched alias led into an own zone. It now waits for `resume`, with the link down, which also shows that the order needs none.
  `Hiding` used to stop counting records as secret at a restore. It now repeats the order before `resume`, and counts them throughout.

## What it costs

- One more order in every recovery. Until it is given, the island's own names miss, where 0.4 answered them at once.
- A later `hide` no longer comes back unaided. An operator who gives `resume --all` without reading the list publishes the zone, where 0.4 usually did not.
- A wrong `form --new` is as harmful as a plain `form` was. The island still finds out from its first neighbour, and then closes.
- A site that is formed over a week after `init`, or from configs written by hand, needs `--new`.
- A lookup does no new work, and an update tests one flag.

## Checks

| check | result |
|---|---|
| three faults planted by `checks/plant RESTORED`: the island serves, takes updates, or offers its epoch before `resume` | caught by seeds 6, 12 and 22 |
| the record, with the time of `resume` forged 2 s later | the judge names 15 zones that were shown too early |
