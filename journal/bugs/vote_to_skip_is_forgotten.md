# A gateway could vote to skip an entry and still help to show it

KL9, with no script. Suspected by two independent checks of 0.5.0, from reading.

**How it showed.** Each step below was reproduced in the simulated log, from a vote that the test had put in place. No run went on to lose a ticket that had been shown.

| cause | fix | test in `SkipTest`, which fails without it |
|---|---|---|
| Only the lowest vote was stored, and its ruling released all. | Each vote is stored until its own ruling. | `theRulingOnOneVoteLeavesAnotherBinding` |
| A voter that later passed the entry, by effects or by applying it, counted as its witness. | A node is no witness from its first open vote on, nor from an entry on which it was overruled. | `aNodeThatVotedToSkipAnEntryIsNoWitnessOfItUntilTheRuling` |
| A refill forgot the votes. | A fresh checkpoint is taken only once every logged vote has its ruling. | `aMemberIsRefilledOnlyOnceTheVoteThatItForgotHasItsRuling` |

**Not taken.** Copying the votes into the refilled log does nothing for a lost disk.

**Cost.** Tickets, refills and backups wait for a ruling that is under way.

## What an independent check then tried

An independent check read the change, and found no ruling that depends on anything but the log. A refill and a backup after an ordered skip both ended. It did not provoke two open votes on real gateways.
