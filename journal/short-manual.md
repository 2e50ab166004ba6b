# A manual of half the length

## The problem

The manual had 82,000 words at 8884921d, and 89,400 at 6dca467d. Each mended bug had added a sentence of exceptions to the page of its subject. The runbook for a restore had become 2,000 words, of which an operator needs about 400.
A review found sentences that only their author could read, and seven places where pages disagreed. The aim was 45,000 words, with no reason, limit, format or upgrade step lost.

## Options

| option | result |
|---|---|
| have each change shorten the section that it touches | Tried while the features of 0.7 were built. The manual grew from 85,700 words to 89,400. |
| cut the exceptions, and keep them nowhere | Not tried. Many are the only statement of a rule that spans several classes. |
| write each page anew for its reader, and move the detailed rules to their packages | Chosen. |

An exception stayed in the manual if an operator sees it and can act on it. It then has its symptom and its remedy, mostly in a table under the usual case.

## Where each old page went

The text that moved to a `package-info.java` was not rewritten, apart from its tables and references. It is as dense as it was, but its readers now have the code beside it.

| old page | stays in the manual | moved |
|---|---|---|
| deployment | its steps; the upgrade has its own page | |
| administration | loading, subscriptions, parties, keys | the rules of bases to `origin.zones`, and of statements to `dtn.directory`; the limits to the page of limits |
| existing DNS | two pages: primaries and secondaries, and outside names | checks and catalogs to `external.xfr`; failures, overrides and refreshing to `external.resolver`; the lines of a preload to `tools.cli` |
| fleets, hiding, moving | the steps, and what to do when one fails | excerpts to `dtn.directory`; local zones and closed suffixes to `origin.suffixes`; other kinds of zone to `replication.feed.move` |
| runbooks | every procedure | the finer cases to `node.recovery` |
| two links, carried files | one page on links, with caps, TCP, stations and relays from the design | probes to `dtn.link` |
| clocks, AF_XDP, security, hosts | the settings and the warnings | to `base.time`, `base.udp`, `base.heap` and `serve.dns` |
| the reference | what a client must handle, and the limits that it can meet | the rest to `node.config`, `federation`, `serve.dns`, `serve.http`, `zone.lookup`, `ticket`, `replication.partial`, `origin.update`, `origin.transfer` and `dns` |
| the cluster, the fence, tickets | one page of ideas and reasons | to the packages of `cluster`, `node.convert`, `ticket` and `base.store` |
| feeds, links, zone tables | likewise | to the packages of `replication.feed` and `dtn`, and to `zone` |
| promises, limits, formats, alarms | nearly all | the cases of P2 to `origin.serial` |
| performance | the figures of this version | the method to `bench/README.md`; the older figures to [this journal](figures-of-0.5-and-0.6.md) |
| testing, the lab | | to `checks/README.md` and `examples/README.md` |

The manual now has 42,000 words. Of the rest, about 29,000 moved to the Javadoc and 10,000 to those other pages, and 9,000 were cut.

## What disagreed

- An island may have one to nine gateways, and should have one, three or five. A lab's scenario takes up to seven.
- A lookup does pass the fence.
- P4 now lists the orders after which a subscriber skips serials.
- The switch pauses only the links to islands of 0.5 or earlier.
- The satellite guide still told its reader to repeat a preload each month, though preloaded names now stay.
- `packaging/trial/run` follows the deployment page, and expected one block of commands fewer than the page had. No check runs it.
