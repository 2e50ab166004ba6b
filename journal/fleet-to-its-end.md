# A day of 2,000 sites, to its end

## The question, written first

No day of 2,000 sites on 0.7 [reached its closing check](fleet-at-size.md#with-those-mends). Is every answer and ticket right at that size, on version 0.8?
And where does the time go: which sites are last and why, and what holds up an update at headquarters?

One machine cannot say. The sites need about 300 GB, and a few hundred of them already take headquarters' cores.
The fewest machines that hold them are 14 of eight cores. Headquarters has three of four cores, the links and clients one of eight, and 20 sites have four cores to themselves.
That is 136 cores for about 25 minutes, or 57 core-hours. The whole day is first rehearsed with 20 sites on one machine.

## The second question, written first

Do the changes below shorten an update's wait at 2,000 sites, and what does each gain by itself? Machines differ, so the old and the new headquarters take turns on the same 19, beside the same sites.
That is about 22 minutes, or 50 core-hours.

## The third question, written first

The second run's machines were too uneven to compare one start of headquarters with another. Is the whole day right with the changes, and where does its time go then?
And what does each change gain, when one running headquarters switches it on and off every 20 s? That is the same 19 machines for about 27 minutes, or 61 core-hours.
