# A restore over a damaged folder can show an older serial (D3)

Found by reading [the rule for unread folders](../unread-folders.md). **Open.**

**How it shows.** A zone's serial jumps to a date. Both copies of the log then lose that jump, before a checkpoint has it. The operator salvages with a leap of 1,000 million, which is half of the jump.

**Why no serial is safe.** The unread part may hold any jumps. Whichever serial the gateway picks, there is a past in which hosts have seen a newer one, and its files are the same. So the command refuses until the operator gives a leap or the serials.

| option that was weighed | why not |
|---|---|
| Always pass today's date | It guesses one kind of jump, and uses up nearly half the circle of every other zone. |
| Withhold the zones until a neighbour has told its serials | A neighbour may not have had the jump, and an island that is cut off would lose its own names. |

**Test.** `UnreadFolderIT.theUsualLeapPassesAJumpThatTheLogHasLost` is expected to fail.
