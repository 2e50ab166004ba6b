# A real disagreement about a suffix can raise no `foreign-zone`

Found by the independent check of the fixes to restores and loads, on real processes. **Open.** Version 0.3.0 raises the alarm.

**How it shows.** Mars believes that `earth.` is Luna's, and that Earth has only a suffix below it. Earth answers a miss under that suffix from its zone `earth.`. Mars refuses the lookup, and raises no alarm.

**Cause.** [The fix of K103](k103-move-raises-foreign-zone.md) excuses a section about a name that is still the sender's, since a reply that crosses a move looks the same. With that excuse taken out, the test below passes.

**Why the fix stays.** The false alarm followed ordinary moves, and this needs directories that disagree. To tell them apart, the excuse would have to end once the old origin has heard of the move. That was not built.

**Tests.** `ForeignZoneTest.soDoesANameThatTheDisputedZoneAnswers` is expected to fail. No test had asserted that the alarm is ever raised; `anAliasIntoTheDisputedZoneRaisesTheAlarm` now does.
