# The first island's list frees a zone that the island in between hid

Script: `first_islands_list_frees_zone_hidden_in_between`. Found by the independent check of the fixes to moves. It is open.

**How it shows.** A zone is public at Earth. Its suffix moves to Luna, which hides it, and then to Io, which hears both moves as one. Io adds the zone from a file of its own before Earth answers. Other islands read it until Luna is heard.

**Cause.** `Vetting.wasPublic` trusts Earth's list before Earth has said who came next, and a zone that is listed is never held back again.

**Why it is open.** Until Earth answers, Io knows of the suffix only what it would after a plain move from an Earth that is cut off or lost.
A rule at Io that holds this zone therefore holds every public zone in that move too, until Earth is heard or removed, or `publish` is given.

**Attempt.** No list was trusted. `EarlierIslandsTest.aZoneThatTheFirstListedDoesNotWaitForIt` then fails: a public zone waits for as long as its old island is silent. That was taken out.

**Not tried.** Io could hold the zone again once Earth names Luna. That only shortens the leak, and withdraws a published zone from its replicas whenever another island is named.
A full fix needs an authority to state a suffix's earlier islands, which changes signed statements that 0.3 must pass on.

**To avoid it,** add the zone from an export of its last island, or `hide` it at the new origin first.
