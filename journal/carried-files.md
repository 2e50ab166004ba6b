# A file in place of the link

## The problem

With the link down, nothing could be carried by hand. An exported zone is refused at a subscriber, and tickets and outside names have no export at all.

Copying what custody holds would give almost nothing. A message is written only when it can leave, so in an outage the backlog lies in the zones' history.

## The options

| option | verdict |
|---|---|
| Carry a relay's machine or data folder | The plan would need its contacts in advance. |
| Open a pretended contact, whose wire is a file | The hop would pace, add repair, expect a report within seconds, and send all again. |
| Sign zone files, and let a subscriber load them | A second way into a replica, with its own rules for hiding, moves and forks. It carries no ticket. |
| **Tell the writers that there is room, and copy custody's packets** | Chosen. Feeds, misses and the directory cannot tell a file from a link. |

The order to gather goes through the log, so any gateway can export. It changes no stored state: it only lets the leader propose messages for two seconds, and is repeated until every zone is written up to its head at the call.

An import makes the same commands of the packets as a link does. The streams already drop repeats and put fragments in order.

## Receipts

An island's own fragments vanish from a file once they are acknowledged from end to end. Shared packets, notices, acknowledgements and packets in transit would stay for ever, as only a hop's report releases them. So a file ends with a list of its packets' places in custody, which the reader stores and returns in its own files. A restore reuses those places, so a receipt names its epoch. After an unnoticed rollback a receipt could release other packets, which their sources then send again, as after a relay's loss.

Each part has a tag of the two islands' keys, over the file's number and its own. So no part can be left out of a file whose receipt is given.

## In the simulation

With files drawn in every run, 5 of 32 seeds failed at first. The checks of age and of repeated requests read only what crosses a link, so they took a carried heartbeat or reply for an invention. They now read the files too. An answer's age counts on the plan's light time, so a file is taken never to beat it.

## Cost

Two islands of one gateway shared four busy cores, with no contact at all. The times are those of the commands. Afterwards the two zones' 3.2 million records were the same.

| backlog | file | export | import | then answered in |
|---|---|---|---|---|
| 10 transactions | 966 bytes | 3.5 s | 1.9 s | 6 s at most |
| the worst day's 3 million edits, and a ticket's reply | 10.9 MB | 12 s | 17 s | 7 s at most |
| the same, once a receipt of 708 bytes had come back | 805 bytes | 7 s | 4 s | |

An export waits 1.5 s for the writers to fall silent, and up to 20 s under a steady stream of changes. What it has had written stays in custody, and crosses the link too if that returns before a receipt.
