# A party gets what it was spared

**The problem.** Headquarters spares a site the statements about other sites. Seven scripts showed a party that so missed a join for good, each after a change in how it was served.

**The rule.** Once the links are quiet, each party's directory equals its authority's, cut to its topics. A party that passes statements on has them all in its log.

`JoinsTest` draws sites, islands behind them, removals, plans, rotations, lost disks and cuts, under two authorities. Without the fixes 35 of its 100 seeds fail. With them 1,000 pass.

## A former site's log

| option | |
|---|---|
| send the spared statements again, to be judged | The site would drop those under a retired key. It would also log the rest after a rotation that it already had, so an island behind it would reject them. |
| brief the islands behind it | Any island may come to lie behind it, or lose its disk there. |
| give it the authority's log, unjudged and in order | Chosen. Each island behind it still checks every signature. |

## A former headquarters' account

Closing it would lose the answers that it owes, if the site came back without having seen the plan in between. So the account stays, and nothing is sent.

## What the seeds found

The first version failed 8 of 100 seeds, and the second 17 of 1,000.

- A site that was formed again after a move spoke only to its former headquarters. A party that strays to another now gets its log.
- A party told only its neighbours of a new life, so a headquarters that it returned to sent batches that it could never read. It now acknowledges those.
- A rotation that crossed its party's removal left `directory-rejected` for good. The keys of a removed party are now passed over.
- Two were faults of the test. It expected an answer for a name that a site had not asked about, and formed an island from a file whose only neighbour had since retired its key.
