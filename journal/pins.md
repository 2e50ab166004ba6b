# Preloads that stay, and learning from misses

**The problem.** Emergency names are preloaded because nobody uses them. So they were dropped as unused after 45 days, with no alarm, and missed when first needed. An operator also could not see how often hosts missed, or what.

## Keeping a pin

A pin is a row of its own, by name alone, so it outlasts moves, splits and restores. The question was how it keeps its aliases' targets, its proofs and its related names, which change.

| option | verdict |
|---|---|
| A flag on the wish. | Six rules remove wishes, and each would need an exception. |
| The leader renews each needed name's time of use every week. | Two million writes a week. It spoils the report of use, and after a long shutdown the review races the renewal. |
| A bit in each needed name's row. | It must be cleared again when an alias moves, so it needs a count of pins. |
| The leader walks the pins and remembers what they need in a set of bits, which its review of idle names spares. | Chosen. It writes nothing. A new leader drops no name until its first pass has ended, so a skip of time cannot lose one. |

The set has 256 bits for each pin, up to 8 MiB. A collision keeps an idle name for another day. The same walk wishes for what is missing, and raises `pinned-missing`. A refused name is asked for again each day, since nothing tells an island that a resolver has room again.

`--for-now` does not end a pin. A script that preloads last month's misses would otherwise unpin an emergency name in silence.

## Reports

| wish | what was built |
|---|---|
| what was missed | `--missed` pages through the tickets, which already keep name and requester. Nothing new is stored. |
| what is used most | Only weeks of use are counted. A used name's row is written once a week anyway, and counting lookups by name would slow each one. |
| the hit rate | A worker adds one to a local array, and hands the sums over once a batch. Whole zones cannot miss, so the rate leaves them out. |

## Weighed and not built

| proposal | why not |
|---|---|
| Drop nothing near a blackout. | Nothing is dropped during one, as the origin must agree. A name dropped the day before is no likelier to be needed than one dropped a month before. `keep_unused_days` covers both. |
| Push the most popular names to every island. | They would count as held, and keep themselves popular. `--by-use --plain` feeds `preload` instead. |
| Answer new names from a held wildcard, or deny those below a held denial. | The replica cannot know that no closer name exists, and many outside servers deny empty names wrongly. |

**Tests.** `PinsTest`, `ConjunctionIT`, and `PIN_STAYS` in the simulation, where some seeds skip a year.
