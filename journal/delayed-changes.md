# Changes that the network delayed

## The problem

A client gives up on a change, makes it by another way, and later deletes the record. The first path then returns, and the gateway applies the first change. `delayed_nsupdate_undoes_later_update` showed a deleted name back on every island.
Earlier mends looked for [the client's close](bugs/abandoned_large_upload_undoes_later_update.md), or for [a pause of the gateway](bugs/abandoned_nsupdate_undoes_later_update.md). Neither sees a delay that is in the network.

## Signed updates

The time of signing is the only evidence, and it comes from the client's clock.

| rule | result |
|---|---|
| Keep the latest time for each key | Hosts share keys, and one with a slow clock could change nothing. |
| For each key and name | Two DHCP servers share a key. The one that is 40 s slow is refused each name that the other has just touched. |
| Refuse one that is 5 s old, if anyone has changed the name since | A slow ACME client could never change a busy name. |
| **For each key, address and name, with 1 s of slack** | Chosen. It costs one more row for each name, kept as long as the receipts. |
| **Over TCP, refuse what was signed well before a silence ended** | Chosen too, since the later change may come from another address or another writer. A slow clock writes as soon as it has connected. |

The first form of the TCP rule judged only the request that ended the silence. Pipelined requests behind it would then have passed, so each is compared with the moment at which the silence ended.
The allowance for the client's clock is the least lag since the silence before. The least of all time would refuse a connection for good once its client's clock was set back.

## Commands

A command gets a stamp, and sends it with its change.

| rule | result |
|---|---|
| The log keeps each zone's latest stamp in elapsed time, and refuses an earlier one | Elapsed time moves in steps of 10 s. An upload of 10 s never gets into a zone that changes every 3 s. |
| The same with log positions, which the gateway renews for a timely call | Two stamps are equal on an idle island, which is the very case to catch. A follower that lags by one entry is refused in a busy zone. Changes without a stamp protect nothing. |
| Refuse every call that was held up | It needs no state, but any stall of 2 s would end a large upload. |
| **Refuse a call that was held up, if its zone was updated or an order was given since** | Chosen. A timely call is never compared, so busy zones starve nobody. Every writer counts. |

These were weighed by reading, and only the last was built. It needs no stored row and no new command. Each gateway notes in memory where each zone was last updated, and reads that behind a barrier. After a restart all counts as changed, which costs a held-up call one more try.

An upload's own earlier batches would have counted against it, so it notes where they were saved. It stops being held up after 12 MiB more, since no socket holds that much: its client has written since.

A change could also outlive its client's close in a gateway's queue. The permit that is asked before each proposal now looks at the socket, and an order asks it before its first command.

An interrupted upload on a thin link never stalls: the kernel goes on sending its buffer, and the close comes last. `interrupted_upload_trickles_in` showed its first batch applied. Counting the whole wait would keep every slow upload out of a busy zone. So the command's TLS sockets now drop what is unsent when they close.

## What that left

- A change that trickles out of a tunnel's own buffer, with no stall of 2 s, looks like a slow upload.
- A client may give up after the last look, while its change is on its way into the log.
- An update by UDP from another address has the bytes of a timely one from a slow clock.

Each command costs one more call. Tests: `ResentUpdateTest`, `StampsTest`, `AbandonedCallTest` and `DelayedOrderIT`.

## What an independent check found

- One stall of 3 s ended an `update FILE` in a busy zone after 5,000 of 20,000 lines, though the command still waited. It now skips the transactions that were saved, and sends the rest. A pipe's calls end at 2 MiB, so that each can be sent again.
- A second stall of one TCP connection passed, since the first one's lag was taken for the client's clock. A late update now counts only on a connection that has had no timely one. The cost is that a client whose clock is set back is refused after each silence, until it retries for that long or reconnects.

It found no fault with pipes that pause, stopped gateways and commands, or held `zone load`, `zone remove` and `zone set`.

Sending the rest first opened the file again by its path. A second check replaced the file during the stall, and the command sent the rest of the wrong one and reported success. It now goes on only while the file's identity, size and time are the same.

## Leases in the log

The rules above guessed from the bytes' timing whether a client was still there, and looked for the last time at the gateway. So a trickle passed, and so did a command that was held up between its gateway and the log. Both now go by one rule, in the log.

A change carries a `Lease`: when its client was last known to wait. `LastChanges` stores when each zone and name was last changed, and by whom. The log refuses a change if another's came after its lease had ended.

| client | what shows that it waits |
|---|---|
| a command | It trades its stamp for a new one every 0.4 s, on a second connection. If it is interrupted or loses its connection, it waits until the last stamp has run out. |
| RFC 2136 by TCP | The handshake. The first update was sent no earlier than that, and the times of signing say how much later each other was. No clock's error enters, and a stall teaches nothing. |
| RFC 2136 by UDP | Its time of signing. That is compared with the host's other signed updates whatever their keys, and with its changes by HTTP. |

| option that was weighed | why not |
|---|---|
| No lease: refuse whenever a name was changed since the stamp | It leaves no window at all. But a name that changes more often than once a round trip could never be changed by a command, nor a busy zone be given an order. |
| The same, with others' updates held back for the retry | An abandoned change would then stall a zone, and a slow upload would stall it for its whole length. |
| A row for each name of a bulk upload | It would add a random write to each edit. A request of over 4 KiB counts as a change of all names. |
| Learn a UDP client's clock from its earlier updates | A delayed burst teaches the wrong clock with its first update, and so lets the rest in. |
| Answer a doubtful datagram with TC, to draw a handshake | Some DHCP servers never use TCP. A fast clock's late datagram does not look doubtful either. |

A lease has a log position, an elapsed time and a mission time. The first version had no mission time, and failed 4 simulated seeds of 40: a gateway that has just started counts up to 10 s less than the others, so it took an old stamp for new. One that also has a slow clock still can, and the story passes such a gateway over.
A live lease is counted from the latest stored change if that is later, or a gateway whose clock lags would have all its calls refused in a busy zone.
An order's first command travels inside another, which makes the check. A stale stamp's call waits 10 s for a renewal before it is refused, since in a tunnel the renewals queue behind the call's own body.

Two cases are left, each with a test that is expected to fail. A client that dies cannot wait out its lease. A fast clock's late datagram has the bytes of a right clock's new one.

A stricter rule was built for each, and taken out again by the commit "Go back to leases for late changes". Each made its test pass.

| commit | what it broke |
|---|---|
| "Refuse a call whose names changed since its client was heard" | Of eight clients that changed one name at once, seven ran out of their five tries. A slow upload of a busy name failed. A long upload's last batch was also refused for its own earlier ones, which could have been mended. |
| "Send a datagram to TCP if its host changed the name by HTTP" | A timely update by UDP failed for five minutes after its host had changed the name by HTTP, or sent any bulk upload to the zone. A DHCP server on the operator's machine does just that, and may have no TCP. |

It costs one row for each name of a small update, and two for each log entry with updates. With two rows for each zone, an upload over 40,000 zones fell from 8,200 serials a second to 7,100, in one run each on a busy guest. So a request of over 16 zones counts as a change of all. One zone stayed at 40,000. Tests: `LastChangesTest`, `StampsTest`, `ResentUpdateTest`, and the story `GivingUp`.

## What an independent check found of the leases

A timely update that waited over 2 s behind a large transaction was refused as overtaken by it, though they shared no name. A large transaction is now dated by when it reached its gateway. That mended TCP alone: a time of signing is rounded down, so a second is now allowed for that too.

## One date for every change

Nine scripts then showed that each kind of client had its own rule, and each rule a hole. All now share one: a change has a date, and once it is 2 s old the log refuses it if one of its names has been changed since, by any host or path.

| client | date |
|---|---|
| a command | its last stamp. It is still judged by zone, as the manual promises. |
| RFC 2136, by UDP, TCP or `/dns-query` | its time of signing, but no later than its arrival |
| a call without a stamp | now, while its bytes flow; after a stall of 2 s, the stall's start (`Stalls`). A connection's first call begins at the accept. |

| option | verdict |
|---|---|
| Date an update by its handshake | The handshake can be held up too, and a connection that was opened for lookups made timely updates look old. Deleted with `UpdateConnection`. |
| Count only the same host's changes against a datagram | It spared slow clocks, and let a hung disk or a slow path undo anyone else's change. A refusal can be retried, and a loss is silent. |
| Count a bulk request as a change of all names | With every host counting, a slow clock would be shut out of a zone that has uploads. `BulkChanges` stores four bytes a name, in one row for each request. |
| Date a fast clock's update by its arrival alone | That would have given up what the handshake did catch. A time of signing that has yet to come is ignored, and the start of the connection's silence is used. |
| Fold `SigningOrder` into `LastChanges` | Its rows must last as long as the signature, and those of `LastChanges` for a fixed time. It stays, and notes when the log took each update. |
| Delete the test for pauses | It alone catches a fast clock's update that waited out a stopped gateway. It stays. |
| Give stamped calls no grace once they are late | They wait out their stamps, so the grace loses nothing, and a busy log would refuse more uploads. |

**Cost.** A client whose clock is N s slow gets SERVFAIL for a name that another changed in the last N s, and for N s after an order that names its zone. So does one that is late by over 250,000 names of bulk updates. Two clients without stamps that change one name during a stall of over 2 s no longer both succeed.

The two cases that leases left have their own entries: [a client that dies](bugs/killed-client.md), and [a fast clock](bugs/fast-clock-datagram.md).

**What no rule can tell apart.** A call without a stamp that is held up whole, with its handshake or on a reused connection, has the bytes and the timing of a new one.

## First tries

Two holes had one cause: the gateway looked whether its client lived, and the change reached the log later. A stamped call passed a barrier, and then had 2 s of grace. A long upload's close lay behind its unread body.

A lease may now be *tentative*. It then names the last log position at which the client was surely there, and the log refuses it if another has changed one of its names since. The gateway makes sure of the client, and sends the rest again with the usual grace.

| client | surely there at | made sure of by |
|---|---|---|
| with a stamp | its last stamp | a newer stamp |
| a long upload without one | the call's start, or any moment since which 12 MiB have come | reading 12 MiB ahead, or for 5 s |
| without one, once its whole body has come | no first try, since its close is seen before each step | |

| option | verdict |
|---|---|
| No grace for any try | Built earlier. It starved clients that share a name. |
| Count a slow save as a stall | Built earlier. It refused live uploads, and missed the script. |
| Ask at the gateway before each batch | Built. It costs a barrier, and misses a change that comes during the save. |
| Send the client a `100 Continue`, to draw a reset | Not built. It needs no room, but proxies and some clients take it for the reply. |
| **A strict first try, and a lenient second** | Chosen. A refusal costs one more command, and never reaches a live client. |

A large transaction that is refused so is staged twice.
