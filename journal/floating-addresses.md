# Floating addresses, and a planned stop

**The problem.** The worst day's client asks another gateway after 20 ms, and no stock resolver does. With the floating address of 0.6, a host that asks once lost up to 1.6 s of lookups at a failure.
Each planned restart failed 1 to 134 calls of `getaddrinfo`, because the port closed while the address stayed.

Seconds of lookups without an answer within 50 ms, from `stock_host_waits_at_failover`, which strikes twice in each way:

| the holder is | 0.6 | now |
|---|---|---|
| killed | 0.18 to 0.70 | 0.13 to 0.16 |
| frozen | 1.08 to 1.64 | 0.13 to 0.15 |
| silent | 0.30 to 0.33 | 0.05 to 0.06 |
| cut from its peers | 0.51 to 1.29 | 0.13 to 0.14 |

What is left is up to 25 ms until the next question, 70 ms of patience, and 70 ms for three missed adverts. keepalived starts its script once a second, which leaves a blind gap of some 30 ms.
Less patience would move the address at ordinary pauses of the collector.

## How keepalived asks

| option | verdict |
|---|---|
| `curl` asks `/healthz` 20 times in each run | A prototype nearly reached 0.3 s. But HTTPS needs a handshake each second within the timeout, Jetty's threads are the first to starve under load, and `/healthz` notices a cut only after 200 to 600 ms. |
| The gateway writes a file that keepalived tracks | It cannot report its own death or freeze. |
| The gateway speaks VRRP itself | It would need the right to change addresses, and a frozen process cannot give one up. |
| A DNS query | bash cannot read a reply's code, and an overloaded port sheds queries, so the address would flee from load. |
| **One byte each way by UDP, answered after a round of the fence** | Chosen (`WatchPort`). bash asks by itself, TLS plays no part, and a cut looks like a freeze. |

With three addresses, keepalived and its scripts took 2.6% of a core, and an idle gateway that had run for a minute took 2% more.

The check does not touch HTTP, so HTTPS changes nothing. With `--https`, the same script lost 0.05 to 0.16 s in its eight faults, and keepalived with one address took 2.0% of a core.

## Two checks

A check with 70 ms of patience can fail on every gateway at once, as when one of the two that run pauses. If that put keepalived into its fault state, nobody would hold the address for 2 s.
So lateness only lowers a gateway's priority, and a better one takes the address over. That alone was not enough on paper: a dead gateway would win its own address back whenever the others were late. So a second, patient check keeps a dead gateway out altogether.

Taking over also makes before it breaks, which is why a planned stop loses next to nothing.

With one file for all, priorities are equal, and two standbys can claim the address together. Hosts then followed the loser in one failover of 100, and a standby that stopped hearing VRRP kept them for 6 s.
The loser now sends a last advert, on which the winner announces the address again, and the holder announces it every second.

## An address for each gateway

With one address a failure costs all lookups for that time, and with three a third. `floating_addresses_stay_spread` asks 20,000 times a second, once each.
In the worst 10 s, 0.45% were late after a kill, 0.41% after a freeze, and none when a gateway stopped hearing VRRP. An address's return cost 14 lookups.
A run while the machine's load was near 200 on 32 cores gave 1.4%, 5.7% and 0.1%: the checks are only as prompt as the machine.

## A planned stop

On SIGTERM a gateway stands aside for the lead, turns watchers away, and answers for 3 s. Three restarts then failed no call of 2,100, and one call waited for its retry.

Waiting until the address has gone would be exact, but a gateway does not know which addresses float, or whether a load balancer stands before it. Waiting for a pause in the queries fails with sparse ones.
It does not wait if nobody has asked for its health in 15 s, or if no peer is ready, as when a whole island is stopped.
