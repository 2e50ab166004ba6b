# The limits that may have no fix

[The manual](../docs/reference/limits.md) has the limits of the present version, each with its reason.

The list of known bugs of 0.3.0 sorted 32 rows as perhaps having no fix. This page gives the reason for each, or says that a fix is left to try. These are arguments from reading, and no remedy was tried.
Two independent checks read them. A row whose argument they refuted, even in part, is under [A fix is left to try](#a-fix-is-left-to-try). The second found nothing against K16, K33, K34, K143, K144, K145, K147 and K150.

## No evidence can reach the gateway

| rows | the two histories that look the same |
|---|---|
| K143 | A gateway whose peers are dead, and one that is cut off from peers that have shown a newer serial. Answering would break P2, and a right answer comes first. |
| K144 | An update that a majority stored before the cut, and one that it did not. The client is told that the outcome is not known. |
| K16 | The serials that a primary leaves out of its reply never reach a gateway. |

## The protocol or the other program decides

| rows | why |
|---|---|
| K145 | A DNS query does not say what its client has seen, and a cache answers without asking. |
| K150 | A stub resolver gives a program addresses or an error, and a transfer has no field for an age. |
| K34 | The host's resolver chooses the next search domain. No reply to a miss stops a search list and is also true. |
| K33, and K68 and K108 with 0.2 | The missing history or message would have to come from a released program. Upgrading that origin is the fix. |

## What was asked for

| rows | why |
|---|---|
| K147 | These orders exist to accept an older serial or a gap. |

## A fix is left to try

- **K26, K27, K29.** A wrong state is found only by comparing. Members could compare a digest of each entry's effects before any is shown or sent, at the price of a round for each change. That would not find memory that goes bad later. [Applying the log again](bugs/k28-wrong-member-beside-a-copy.md) now settles some disputes between two.
  An island of one is not beyond help. Checking zones against their own hashes and applying the log again need no peer, and the first is [now done regularly](lone-audit.md).
- **K37.** A hub could pass on its heartbeats together, so that ages do not read too high. The error is on the safe side.
- **K108.** `adopt` could compare the two sides of a fork record by record. It now says that it cannot tell, and needs `--accept-loss`.

The rows below were first argued to have no fix.

| row | what holds | what does not, or is not argued |
|---|---|---|
| K8 | An entry that no gateway can apply is either waited for or lost. Each known way to make one is a bug of its own. | `skip` also loses what the same gateway sent after that entry, and no reason is given for that. |
| K15 | Once the history is gone, it would have to come from an origin at 0.2. | It is gone because the retry comes late. If K68's retry were made unasked, this would be partly mended with no change to 0.2. |
| K25, K82 | An island and its source that both went back look like two that never went further. A restored island cannot know which serials it showed after its backup. | That holds only if no evidence survives. A folder that `restore --replace` sets aside has later serials, as K23's notes say, and a neighbour may hold one. An origin's clock that is far ahead is not covered. |
| K44 | What another island has received cannot be taken from it. | Published records that name a hidden zone are not argued. |
| K45 | A query with a forged address is the same datagram as a true one. | The gateway could ask for proof of the address, by TCP or a cookie, before it gives a ticket. That costs a round trip, and changes T1. |
| K54 | Queries from two hosts behind one address look the same. | That anyone with a ticket's ID can fetch it is not argued. |
| K59 | Thousands of addresses that ask for new names are what real demand looks like. | The queue at a relay could be shared out, which nobody has tried. |
| K68, K81 | Going on past a failed transaction would skip serials, and going on past a fork would drop one side. The zone ages and an alarm is raised. | The requirements leave nothing to an operator, and never mention one. That a fork needs a person is the project's own choice, though a sound one. `refill --retry` skips nothing, so it could be tried unasked. |
| K111 | Nothing. That the known issues describe it is no argument. | The limit of 512 KiB is the product's own, and a whole replica serves such a name. So are the resolver's limit of names, and the time after which a failing name is given up. |
| K117 | Nothing. | Ten tries of a NOTIFY are the product's choice, and not the protocol's. NSD at the wrap of serials [had a fix](bugs/nsd_stays_behind_after_serial_wraps.md) only in part, and [the rest](bugs/nsd_hangs_up_at_the_wrap.md) was mended by a second. |
| K141 | What only the lost disks held looks like what was never written. A copy on another island would make each update wait for a link that is down for weeks. | Changes that `adopt` drops at a replica still exist there, and could be offered to the restored origin. |
| K142 | A disk that dropped a write which it had reported as synced looks like one that never got it, while the write's other holders are down. | The two seconds that a snapshot can lose unseen are not argued, and another island usually does give away a rollback of all nodes. |
| K146 | RFC 1982 orders serials only within half the circle, and a followed zone must keep its primary's. | Jumps in an island's own zones are not covered. |
| K148 | Two origins share no order of events, and could agree on one only in a round trip. | Sending only a replica's own names does not require skipping their changes. That is a saving, and the requirements did not ask for it. |
| K149 | A majority that is wrong in the same way looks like one that is right. An authority that lies signs as one that does not. | One gateway that lies is not covered. |
| K151 | The host's resolver chooses the timeout. | The host need not meet it if a living gateway takes over the dead one's address. That would be a new feature. |
| K152 | A majority of clocks that step forward looks like an island that was down for that long. | A gateway that ran through the step has a monotonic clock. Only a restart or a paused machine hides the step. |

## After a restore

These arguments are about 0.6, and come from reading. [Several were later overcome, and others tried](leads-of-restores.md).

| case | why no whole fix exists | what a fix would give up |
|---|---|---|
| KW4, `primary add` after a takeover that leapt | The island has shown 100,000,001, and the primary has 2. A followed zone has its primary's serials, and no serial goes back. Both cannot hold. Without the leap, a first takeover looks like the repeat of a lost one whose serials hosts saw. | The primary's serials, by adding an offset. That would break a signed SOA. |
| KW15, KW16 (a), and a zone that was added again, with the folders lost | The restore has one file. Its bytes are the same whether or not a `--supersede`, or a restore of another backup, followed. Neighbours' reports come later, and `resume` needs no link. | For the added zone: refusing `zone add` after a restore until all earlier backups are declared void. That only renames the fault. |
| The same for a member that was removed before a jump, and for a backup from before a neighbour's report moved a ceiling | That copy was not there to be told. | Never raising a ceiling once a member has been removed. |
| KW16 (b), a source that went back too | Two that both went back look like two that never went on. | Nothing, where a folder is replaced: its serials could bound followed zones and replicas too. That is left to try. |
| KW17, a restore under a slow clock | A backup that is a day old by a right clock looks like one that is a year old by a slow one. A clock before the backup is refused, and a replaced folder is passed. | Restoring with no link. |
| KW18, and the rest of KW1 and KW7 | A move, a local zone, or a primary that later jumped, leaves no trace in an earlier backup. Until a neighbour is heard only the operator knows, and `resume` is that word. | Local names through a blackout, or following a primary's every jump. |
| A `hide` that no neighbour saw, at an island that is formed again | The zone never left, so no other island has even its name. The files and every message are the same with the order and without it. | Telling neighbours of hidden names, and waiting for them. The config's `hide` comes back unaided. |
| `restore_denies_first_site` | Any authority can add a site, under any of its suffixes, and its backup shows nothing. Three narrower rules were weighed. Waiting only under a second suffix misses `shop.hq.`. Waiting for the backup's neighbours makes every restored authority's absent names miss through a blackout, and still fails if only the site knew. Having the first `site add` void all backups only renames the fault. | Denials of local names through a blackout. |
| KW30, serials half the circle apart | A secondary's request and a host's memory hold 32 bits and no epoch. RFC 1982 gives no order at that distance. | Jumps that add up to half the circle. An island's own comparison of a neighbour's report could use more than the serial, which is left to try. |
| KW32, a secondary at the very serial that an operator chose | A secondary that is notified asks for the SOA, and transfers only if the serial is greater. The order fixed the serial, and DNS has no other signal. | The chosen serial. `rndc retransfer` or the next change ends it. |

## A member that is formed again beside one that never ran

This was [later mended](bugs/formed-again-beside-a-member-that-never-ran.md). B and C save an update before A has ever run. B is lost with its config, and is formed again within six hours, which the manual forbids. C is down. A and B then serve without the update.

**No fix keeps a first start by any majority.** In a second history B is formed only once, at the later time, and C has not started. A and B have the same files, clocks and messages in both. They must wait in the first, and N11 and A6 have them serve in the second.
More generally, if two different pairs may begin, the member that they share can begin twice. Only the member that chose the epoch is safe to share, since forming it again makes another island.

So every fix names the members that a first start needs. Two were tried in the simulation, by holding back votes while the log is empty.

| a first election needs | result |
|---|---|
| every member | B and C never begin without A, which `OneFolderTest` and `formed_again_member_outvotes_saved_update` require. |
| the member that chose the epoch | Not run. That script begins without this very member. |
| one fixed majority, B and C | The expected failure passes. But A can then begin with neither of them alone. As tried, A also waited for B when C already had a log, which a finer rule could avoid. |

None was kept. Each leaves a new island with no names at all in plain use, when the wrong machine is late or dead on arrival. The loss needs two machines out, a third lost whole and a forbidden command, all in an island's first six hours.
The choice is between two promises, and the first rule is the one to take if the first start is given up.

## Two refusals that guard an answer

These arguments come from reading.

| row | the two histories |
|---|---|
| KC25, `chown -R` | A `chown` to the same owner changes only the stamp's change time. So does copying back in place a backup that has the same stamp, and that lacks the last second's writes. The file's birth time would trust both. |
| KC34, a fast clock beside one peer | After a power cut, a clock that is ahead looks like a right one beside a peer whose clock stood still. Where the peer has run all along it could say so, which needs a new field in its report and is left to try. |

## Elsewhere

[The table of bugs](README.md#bugs) links the arguments for K14, K23, K31, the second reader of an inbox, a ticket that a restore answers twice, a `hide` that a restore loses, and a zone that is removed before its move is known.
