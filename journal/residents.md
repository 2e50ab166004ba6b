# Measuring whole jobs

**The problem.** Every benchmark timed single lookups, and a held name takes milliseconds. What a resident waits for is a job: a page, a mail or a service, each with several names in a row. `bench/residents` plays five weeks of jobs and a conjunction at six islands on real processes, and checks every answer against its world.

## The target

The first guess was that 99% of jobs should need no trip to Earth on ordinary days, and 97% in a conjunction. An ideal gateway that learns from use reaches only about 97.5% and 91%, since a first visit cannot be foreseen. Those figures would take about 30 million pushed names. So the benchmark computes the ideal beside each figure, and the product is judged by its distance from that.

## The world

All of it is synthetic. Its numbers were fitted to these findings, of which all but the first were read only as excerpts.

| finding | source |
|---|---|
| The top 10,000 sites have 70% of page loads, and a million have 95% | Chrome's lists of top sites |
| 35 million visits reached 660,000 domains, which 85% of revisits reproduces | a study by Mozilla |
| A page has 27 third parties | the Web Almanac of 2024 |
| Two providers have 41% and 20% of popular domains' mail | Schaumann |
| 85% of addresses last a month, and 2% change more than weekly | Poole, 2006 |

The mix of jobs, 60% pages, 34% mail and 6% services, is assumed. One-time names are left out, which flatters every figure. Scale 1 is a three-hundredth of a settlement, which hides costs in memory and refreshing; [another run](two-million-outside-names.md) covers those.

## What each change gained

Each column is one run. Seed 1 was used while building, and seed 11 was not.

| | 0.6, seed 1 | [related names](related-names.md), seed 1 | and [less upkeep](upkeep.md), seed 1 | and hubs, seed 11 | ideal alone, seed 11 |
|---|---|---|---|---|---|
| mail and service jobs that miss and take one trip | 10% | 99.1% | 99.2% | 100% | 100% |
| no trip to Earth, ordinary days: main island | 97.3% | 97.4% | | 97.37% | 97.37% |
| outposts | 93.8% | 94.3% | | 97.04% | 97.04% |
| the same in a conjunction: main island | 90.0% | 90.2% | | 91.44% | 91.44% |
| outposts | 80.4% | 81.4% | | 89.52% | 89.52% |
| bytes of upkeep a day | 11.9 MB | 9.7 MB | 3.5 MB | 0.72 MB | 12 kB |

Later runs, on seeds that were not used while building:

| seed, scale | sharing | one trip | no trip to Earth, beside the ideal |
|---|---|---|---|
| 52 and 63, 1 and 3 | no | 99.4% to 99.7% | equal to the ideal alone at every island, also in the conjunction |
| 74, 0.4, with 60% revisits and the popular names preloaded | no | 99.05% | at or above the ideal alone |
| 41, 1 and 3 | yes | 99.8% | the distant island is 0.25 and 0.17 points under the ideal on ordinary days, and 0.69 and 0.67 in the conjunction |

A second run of seed 74 listed the jobs that took two trips. All four began in the conjunction. One was at an outpost, and took one of its trips only to the hub. Three took two trips to Earth, and were not traced.

No run had a wrong answer, a late stop or an unfinished job. The twelve jobs of seed 1 that took two trips were checks of mail from three domains, all in the conjunction. They were not traced. The ideal never lets a name expire, and the product does.
