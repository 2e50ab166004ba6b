# One judgement of an island's health

## The problem

Alarms were raised by the core that met a fault, on that node alone. Nothing raised one for what did not happen: a dead gateway, a lost
majority, a link cut for 40 days and an ended plan all left `status` at 0 and the dashboard green.

## How a node learns the others' alarms

| way | why not, or why |
|---|---|
| in the replicated log | it stops with the majority, which is when it is needed most, and every flap costs a sync |
| `status` asks each node over HTTP | members know only each other's peer ports, and the log and the metrics would not have it |
| a message of its own on the peer port | a hang-up hands Raft the connection's last message to name the dead peer, and this one would not |
| **at the end of each greeting** | one byte twice a second while all is well. An old version ignores the tail, and a dead node's alarms go with it |

Only the last was built. A greeting carries eight alarms of each kind, so 100,000 forked zones cannot swell it.

## Silence

The link's own `silent` flag needs something unanswered, and sees one hop. So it cannot show Tharsis a cut between Earth and the orbiter.
For that we ask the plan when a heartbeat sent soon after the last word would have arrived. A planned blackout then needs no special case.

- We first expected heartbeats from every upstream in the plan. Two islands that follow nothing of each other are rightly silent, and the first test
  raised the alarm on both. Only feeds that are followed count now.
- A skip of the lab's clock makes everything overdue for a moment. An alarm about a link waits for five looks, a second apart.
- The feeds' status walks every zone, so the watch reads only each feed's last heartbeat.

## Counts on the lookup path

A reply's code costs one increment in the worker's own array. The histogram takes one clock read a batch. The busiest requesters are estimated from one
sender of each batch, weighted by its size. Names and addresses are shown only to an operator, and never as metric labels.

## The dashboard

It paused for 20 times the length of its last refresh, to spare nodes with many zones. So one reply that took 6 s meant two minutes of old green. It
now goes by the quickest of three, and a timer of its own marks the page once a refresh is late, since a paused node fails no call.
