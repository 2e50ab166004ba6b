# `resume` published a zone that a neighbour saw hidden

Script: `resume_publishes_zone_that_neighbour_saw_hidden`. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** Earth hid a zone after its backup, and Mars dropped it. After the restore and `resume --all`, Mars got it again.

**Cause.** Only the lost state knew of the order.

**Fix.** Neighbours tell the restored island, which hides the zone again. [The design note](../lost-hides.md) has the options.

**Test.** `LostHidesTest`, also with `resume` given before Mars is heard.

**Cost.** One small message to each subscriber when a listed zone is hidden, and one row there for each zone that leaves a list. A zone that was hidden and then published after the backup stays hidden if a neighbour heard only the first order.

**Not covered.** An order that no neighbour heard, or that was given or heard by 0.5.0. A neighbour that is heard only after another has taken the zone. A disk that goes back with no restore. A folder that `--replace` sets aside is not read.

## What an independent check then tried

An independent check tried a neighbour that only fetches names, an island behind a hub, a neighbour that was itself restored, two restores of one backup, and a waiting ticket on a lossy link that returned after `resume`. The zone stayed hidden in each. A `hide` that is given before `resume` is told to no neighbour, and the next restore of the same backup published the zone. With 1,100 hidden zones the suffix closed and `adopt` offered to remove the published ones, and with 1,000 there was no room to repeat the wildcard.
