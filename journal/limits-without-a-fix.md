# The limits that may have no fix

The list of known bugs of 0.3.0 sorted 32 rows as perhaps having no fix. This page gives the reason for each, or says that a fix is left to try. These are arguments from reading. An independent check [refuted some in part](#what-an-independent-check-refuted).

## No evidence can reach the gateway

| rows | the two histories that look the same |
|---|---|
| K141 | What only the lost disks held, and what was never written. Keeping a copy on another island would make each update wait for a link that is down for weeks. |
| K142 | A disk that dropped a write that it had reported as synced, and one that never got it, while all the write's other holders are down. |
| K25 | An island and its source that both went back to one moment, and two that never went further. |
| K143 | A gateway whose peers are dead, and one that is cut off from peers that have shown a newer serial. Answering would break P2, and a right answer comes first. |
| K144 | An update that a majority stored before the cut, and one that it did not. The client is told that the outcome is not known. |
| K82 | A restored island cannot know which serials it showed after its backup. Only the source, or an operator, can say that the replica is new enough. |
| K149 | A majority that is wrong in the same way, and one that is right. An authority that lies signs as one that does not. |
| K152 | A majority of clocks that step forward, and an island that was down for that long. |
| K45, K54, K59 | A query with a forged address, or from another host behind one address, is the same datagram as a true one. Thousands of addresses that ask for new names are what real demand looks like. K59's queue at a relay is different: it could be shared out, which nobody has tried. |
| K16 | The serials that a primary leaves out of its reply never reach a gateway. |
| K44 | What another island has received cannot be taken from it. |

## The protocol or the other program decides

| rows | why |
|---|---|
| K145 | A DNS query does not say what its client has seen, and a cache answers without asking. |
| K146 | RFC 1982 orders serials only within half the circle, and a followed zone must keep its primary's. |
| K150 | A stub resolver gives a program addresses or an error, and a transfer has no field for an age. |
| K34, K151 | The host's resolver chooses the next search domain and the timeout. No reply to a miss stops a search list and is also true. |
| K117 | Ten tries of a NOTIFY are what is promised. The row's other half, NSD at the wrap of serials, [had a fix](bugs/nsd_stays_behind_after_serial_wraps.md). |
| K15, K33, and K68 and K108 with 0.2 | The missing history or message would have to come from a released program. Upgrading that origin is the fix. |

## What was asked for

| rows | why |
|---|---|
| K147 | These orders exist to accept an older serial or a gap. |
| K148 | A partial replica is sent only its own names, to save the link. Two origins share no order of events, and could agree on one only in a round trip. |
| K68, K81 | Going on unasked would skip serials or drop one side of a fork, which the brief leaves to an operator. The zone ages and an alarm is raised. |
| K8 | An entry that no gateway can apply is either waited for or lost. The order to lose it is the operator's. Each known way to make such an entry is a bug of its own. |
| K111 | A ticket that can get no answer is ended as `refused`, with the reason. The README's known issues say so. |

## A fix is left to try

- **K26, K27, K29.** A wrong state is found only by comparing. Members could compare a digest of each entry's effects before any is shown or sent, at the price of a round for each change. That would not find memory that goes bad later, nor help an island of one. [Applying the log again](bugs/k28-wrong-member-beside-a-copy.md) now settles some disputes between two.
- **K37.** A hub could pass on its heartbeats together, so that ages do not read too high. The error is on the safe side.
- **K108.** `adopt` could compare the two sides of a fork record by record. It now says that it cannot tell, and needs `--accept-loss`.

## Elsewhere

[The table of bugs](README.md#bugs) links the arguments for K14, K23, K31, the second reader of an inbox, a ticket that a restore answers twice, a `hide` that a restore loses, and a zone that is removed before its move is known.

## What an independent check refuted

These parts have a fix left to try. The check argued them from reading, and could not refute the other rows.

| row | what the argument above misses |
|---|---|
| K141 | Changes that `adopt` drops at a replica still exist there, and could be offered to the restored origin. |
| K45 | The gateway could ask for proof of the address, by TCP or a cookie, before it gives a ticket. That costs a round trip, and changes T1. |
| K152 | A gateway that ran through the step has a monotonic clock. Only a restart or a paused machine hides the step. |
| K111 | The limit of 512 KiB is the product's own, and a whole replica serves such a name. |
| K68 | `refill --retry` skips nothing, so it could be tried unasked. |
| K25, K146, K149 | The argument does not cover an origin's clock that is far ahead, jumps in an island's own zones, or one gateway that lies. |
