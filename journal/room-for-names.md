# Room for names on demand

**Problem.** Held names were limited by their number, and only when a ticket was issued. One host could make a gateway of 512 MiB hold 700 MiB of a wildcard's copies. Related names and `preload` passed `ticket-limit --names` many times over. Each island that was ever asked took 50 kB of heap.

**Rule.** `Room` counts bytes as well as names, from replicated state alone: the entries of partial replicas, open tickets, outstanding names and origins. Each gateway logs its own room, and the least holds. `Intake` declines the verdicts that do not fit.

| may fill the room to | what |
|---|---|
| 90% | related names, and new tickets of a host that has had many |
| 95% | answers for a host that awaits many |
| 100% | other hosts' tickets and answers, and preloads |
| 150% | held names that grow, or are fetched again |

The gap between the first two lets a flood reach the mark at which its misses are refused. Without it, each would still cross the link to be declined.

## Options

| option | why it lost |
|---|---|
| Refuse only new tickets | A blackout's requests all leave before any answer's size is known. |
| Requests carry the room, and the origin refuses | Each origin would be promised the same room. It would not hold against an origin at 0.7, nor when a wildcard grows later. |
| Count the tables' real memory | That differs between gateways, and no command may depend on it. |
| Share a wildcard's records among its names | It mends one input. Large distinct answers would do the same. |
| Let go of idle origins | Their rows hold the counts of replies, which both ends must agree on. Making them small was enough. |

**Cost.** A declined verdict has crossed the link for nothing, and leaves a row until its origin has forgotten it. A held name that grows on an island at 150% is dropped, even if it is pinned. A gateway of 256 MiB asks at most 1,500 different islands in its life. With 4 KiB charged for each, 9,900 sites still ended it: that left out their streams and feeds.
