# A member that was formed again made a majority with one that had never run

The rest of KL3. It was left by [an earlier fix](formed_again_member_passes_a_peer_that_never_met_it.md), and [an independent check](../checking-the-limits-without-a-fix.md) disputed the case against mending it.

**How it showed.** B and C saved an update before A had run. B was lost with its config and formed again, while C was down. A and B denied the name. On real gateways, all three refused once C was back.

**Cause.** A new folder voted at once, though only a silent member could know of an earlier one.

**Fix.** A folder that is founded with `--epoch`, by `form` or `restore`, helps to elect nobody until it has heard every other member (`FirstStart`). An empty or foreign member counts as heard, since it has nothing to lose.
The folder may follow a leader that the others elect. `vouch` ends the wait, and `first-start` says so. The mark is a new key of the log.

A folder that is founded within 20 s of the epoch waits only until those 20 s are over. That is a lease: nothing is saved unseen within it, so a folder from within it has had no earlier life that matters.

| other rules | why not |
|---|---|
| Any majority serves the zone files, and only updates wait. | A and B would still deny the saved name, and show an older serial. They would also write a log that conflicts with C's. |
| Always wait for every member. | A script that forms three gateways and starts two would stop working, as would `formed_again_member_outvotes_saved_update`. |
| The member that chose the epoch, or one fixed majority, must take part. | It needs no clock, but breaks such scripts for some pairs. |

**Tests.** `OneFolderTest.aMemberThatIsFormedAgainMakesNoMajorityWithOneThatNeverRan` and `aFirstStartEndsWithTheLastMemberOrTheOperatorsWord` fail without the fix. The first now gives its second folder the mark, as `form` does, which `FoundingIT` checks.
`formed_again_member_outvotes_saved_update`, with the note of the epoch deleted and `--new` given, failed before and passes now.

**Cost.** An island that is formed or restored by hand, with a machine missing, serves nothing until `vouch`. One that a script forms waits up to 20 s.

**What is left.** A wrong `vouch`, or a new machine whose clock shows a time within 20 s of the epoch. The mark is written just after the founding, so a `form` or `restore` that is killed in between, and not repeated, leaves none.

## What an independent check then tried

An independent check restored three real gateways one by one with the third missing: `first-start` was raised, `vouch` ended it, the third joined later, and no serial went back. A member that first started after another had been replaced took a checkpoint and served.
But where two had served and one of them died, the third's first start made no majority, as it did in 0.5.0 (`late_member_is_no_spare`).
And a member that started once without its data disk counted as heard, so one that was formed again showed an older serial with no `vouch` (`empty_peer_ends_first_start`).
