# Folds go before a drain

## The problem

Near the highest rate, every miss became late some 12 to 22 s into a drain, and stayed so after the load had fallen. Misses are 1% of lookups, so that alone failed the day.
A gateway had one fold under way, of at most 1,024 tickets, and it waited behind a command of the drain. Once a turn of the log took over 0.4 s, the gateway folded fewer tickets than it issued, until it had its limit of 32,768.

## Options

| option | verdict |
|---|---|
| **A fold takes up to 8,192** | Chosen. Each turn of the log then takes all that came since the last, and the drain gets what is left. In a short day on eight busy cores, a prototype raised the rate from 378,000 to 417,000, and cut the peak from 817 to 656 MiB. It only moves the cliff, to a turn of about 3 s. |
| **The drain yields while any gateway has over 12,288 unfolded** | Chosen too. Every journal holds the others' batches, so the leader knows of a follower that lags, with no new message. |
| Several small folds at once | Not built. The proposer would join them into one entry anyway. |
| The drain stops until folds have caught up | Not built. A flood could then hold a backlog for good, and after 1 s followers would propose its packets themselves. It takes one command in 0.5 s instead. |

The threshold is above what one address may have unfolded, so no single flood slows a drain.

A full fold holds the state loop for about 0.1 s. That happens only when it is behind already.

Tests: `TicketJournalTest.foldsKeepUpThoughTheLogSeldomTakesOne` and `theLeaderKnowsThatAnothersFoldsLag`.
