# The journal

Each file records one design decision: the problem, the options tried with their numbers, why one won, and the wrong guesses. Files describe the code as it was when they
were written. [The manual](../README.md#manual) describes it as it is.

## Lookups

| file | about |
|---|---|
| [worst-day-rate](worst-day-rate.md) | the highest rate on the worst day, beside the peers |
| [batching-lookups](batching-lookups.md) | one rule for gathering lookups, one socket, and taking the tuning out |
| [af-xdp](af-xdp.md) | a trial of AF_XDP, and why it is not shipped |
| [read-fence](read-fence.md) | keeping an island from showing an older serial |
| [dns-port](dns-port.md) | the UDP port's system calls |
| [lookup-in-java](lookup-in-java.md) | Java's share of a lookup, change by change |
| [lookup-speed](lookup-speed.md) | the rate for each core, the fence's cost, and TCP |
| [overload](overload.md) | staying on time near saturation |
| [slowest-lookups](slowest-lookups.md) | the tail of latency at 20,000 a second |
| [search-lists](search-lists.md) | which reply to a miss is safe with a host's search list |
| [stub-resolvers](stub-resolvers.md) | systemd-resolved, referrals and overrides |

## Zones and updates

| file | about |
|---|---|
| [zone-table](zone-table.md) | the table off the heap, and its snapshots |
| [zone-text-and-updates](zone-text-and-updates.md) | reading zone files, and the rules of updates |
| [record-data](record-data.md) | our own table of record types, and what an origin admits |
| [zone-loading](zone-loading.md) | loading an edited file as one transaction |
| [large-transactions](large-transactions.md) | millions of edits without holding the state loop |
| [heavy-changes](heavy-changes.md) | small edits of large names, colliding names, and many zones |
| [following-primaries](following-primaries.md) | copying zones from an ordinary server |
| [history-budget](history-budget.md) | one budget for the history that nobody waits for |
| [older-serials](older-serials.md) | keeping serials rising when a history ends |

## The cluster

| file | about |
|---|---|
| [raft](raft.md) | fitting MicroRaft to a large state |
| [store](store.md) | RocksDB or SQLite |
| [state-loop](state-loop.md) | the cost of applying a small entry |
| [log-entries](log-entries.md) | batching entries, and who waits for a slow node |
| [failed-entries](failed-entries.md) | a command that throws |
| [failover](failover.md) | silence after a fault |
| [starved-machines](starved-machines.md) | faults on machines that are short of CPU |
| [returning](returning.md) | bringing a gateway back by effects |
| [forgetful-disks](forgetful-disks.md) | a node whose disk comes back old or empty |
| [comparing-states](comparing-states.md) | finding a member whose state differs |
| [damaged-files](damaged-files.md) | damaged, old and full disks |
| [torn-tails](torn-tails.md) | telling a torn end of the log from damage |
| [restore](restore.md) | restores, and an island that goes back in time |
| [wrong-clocks](wrong-clocks.md) | two times in the log, so that a clock destroys nothing |

## Misses

| file | about |
|---|---|
| [tickets](tickets.md) | how tickets are stored |
| [ticket-journals](ticket-journals.md) | issuing tickets with no leader, against a second Raft group |
| [cost-of-a-miss](cost-of-a-miss.md) | what a miss costs each node, and why most of it is by the round |
| [answered-tickets](answered-tickets.md) | keeping a ticket answered, and inboxes after a restore |
| [floods](floods.md) | floods of misses |
| [turns](turns.md) | whose request goes first, and when a reply is expected |
| [partial-replicas](partial-replicas.md) | keeping a partial replica at one serial |
| [repairing-partial-replicas](repairing-partial-replicas.md) | one that is wrong, and one that never moves |
| [busy-zones](busy-zones.md) | a partial zone that changes faster than its link |
| [forks-and-restores-of-partial-replicas](forks-and-restores-of-partial-replicas.md) | a partial replica whose origin, or whose island, goes back in time |
| [outside-names](outside-names.md) | names from a recursive resolver |

## Feeds

| file | about |
|---|---|
| [delta-encoding](delta-encoding.md) | encoding changes against what the receiver holds |
| [real-histories](real-histories.md) | link bytes for real and lifelike zones |
| [feed-segment-size](feed-segment-size.md) | how large a segment is |
| [applying-a-backlog](applying-a-backlog.md) | applying 3 million edits faster |
| [feed-forwarding](feed-forwarding.md) | forwarding through a hub that is not trusted |
| [moving-zones](moving-zones.md) | moving a zone, and stopping one that fails |
| [earlier-lives](earlier-lives.md) | an origin that is formed again, and what an adoption loses |
| [long-lists](long-lists.md) | taking in a huge zone list in slices |
| [stalled-streams](stalled-streams.md) | streams that cannot go on |

## Links and the federation

| file | about |
|---|---|
| [custody](custody.md) | custody, and a failover that costs no round trip |
| [transport-in-the-log](transport-in-the-log.md) | how much of the transport the log holds |
| [loss-repair](loss-repair.md) | repairing loss without a round trip |
| [spare-repair](spare-repair.md) | filling an idle link with repair, for unplanned cuts |
| [shared-letters](shared-letters.md) | one message for several islands |
| [routing](routing.md) | routing over the contact plan |
| [failed-links](failed-links.md) | routing round a failed link |
| [long-plans](long-plans.md) | reading a plan of 100,000 contacts |
| [party-keys](party-keys.md) | keys between parties, with no handshake |
| [directory](directory.md) | spreading parties, plans and keys |
| [federation-scale](federation-scale.md) | what grew with the federation |

## The process

| file | about |
|---|---|
| [jvm](jvm.md) | the collector, the compilers and the start-up cache |
| [footprint](footprint.md) | an idle node's memory |
| [http-server](http-server.md) | Jetty, and a budget of memory for calls |
| [config-edits](config-edits.md) | edits that count only at founding, and hidden zones |
| [health](health.md) | one judgement of an island's health |

## Checks and measurements

| file | about |
|---|---|
| [independent-check](independent-check.md) | the promises, checked from outside |
| [checking-state-and-recovery](checking-state-and-recovery.md) | a second look at state, hiding and recovery, with stock clients |
| [simulation](simulation.md) | the faults that seeds found |
| [history-checker](history-checker.md) | checking the promises on real processes |
| [lab](lab.md) | the lab's clock, emulator, ports and start-up |
| [benchmark](benchmark.md) | the design of the worst-day benchmark |
| [baseline](baseline.md) | the first full-size run |
| [ten-times](ten-times.md) | what ten times the size exposed |
| [earlier-figures](earlier-figures.md) | the manual's figures for builds before 0.2.0 |

## Older words

Many files use the names that the code had at the time.

| then | now |
|---|---|
| post | the transport, or its streams |
| letter, piece (on a link), parcel, receipt | message, fragment, packet, acknowledgement |
| sheet, cover | stream frame, key frame |
| crate, enclosure | multicast packet, shared payload |
| subject, chore | state module, leader task |
