# A restored headquarters and the sites that it forgot

A site takes headquarters' word that a suffix is nobody's, and a zone list's word that no site lies below. A headquarters that was restored from before a join gave both words falsely.
`UnknownSitesTest` had shown the refusal. After an early `resume` it also shows NXDOMAIN at the restored island, in all five layouts with a zone above the site. In one of them that island is not headquarters.

## When the island is sure again

| option | verdict |
|---|---|
| at `resume` | The operator's word covers the orders that only the operator knows. A join is known to the keepers, so an early `resume` need not cost a wrong answer. |
| once one keeper has answered | That one may have been out of reach at the join. |
| once every site has | Most are out of reach, and they hold no statements to return. |
| once every keeper has | Taken. They are worked out anew as joins and removals come back, so a faster site that joined later is awaited too. |

A keeper's first batch proves nothing: a long log is announced by an empty batch, which looks like an empty log, and a batch may be older than the join.
So an acknowledgement now says where its sender's log ends, at one to three bytes. It names the reader's life, so it was written after the restore.

## What it holds back

Briefings are rewritten as they are sent, not as they are written. A new life sends the whole log again, and the backup's old briefings would take a newer area away.
An unsure briefing answers no name, does not end an excerpt, and only adds areas. Never taking an area away would have been simpler. By reading, an area that outlives its sites under a suffix that is given out later would keep that holder's list from being followed.

| option for its own zones | verdict |
|---|---|
| only NXDOMAIN becomes a miss | A wildcard would still answer for the site, and whole replicas deny by themselves, so nothing could be published anyway. It would keep local names and updates going, but needs a new case on the lookup path. Not built. |
| only suffixes wait that had sites below them in the backup | The first site under another suffix would be denied. |
| `resume` is saved, and takes effect when the island is sure | Taken. Barring already covers lookups, replies, transfers and local zones. |

**The price** is that one keeper out of reach holds back all of headquarters' zones. A cut-off island must still be able to serve its own names, so `resume --no-wait` takes the operator's word, and its `--except` takes a forgotten site's suffix.
That order frees only the zones: sites are still told of no vacancy.

The zones [now answer at headquarters meanwhile](bugs/restored_headquarters_holds_back_all.md).

## A seed that failed beside it

The longer acknowledgement reshuffled the seeds, and 123 broke `P7_ONE_REQUEST`. The check was wrong: the name had been answered before it was asked for again.
That reply began with a restored epoch whose first byte equals the tag of a late reply, so the check misread it. It now goes by the channel, as a gateway does.

## What is left

- A backup that shows no fleet cannot tell that one came later. Making every restored island wait for its neighbours would end the promise that `resume` needs no link. [A narrower rule](bugs/restore_denies_first_site.md) came later.
- If no keeper got a join, it is lost with the disks.
- The seeded federations have no fleet, so only `UnknownSitesTest` and `ExcerptTest` reach this code.
