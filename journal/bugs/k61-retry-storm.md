# Retries can keep an island from recovering

**Open.** K61.

**How it shows.** On separate machines, at 200,000 lookups a second, 99% were late after the leader's death, until the load stopped. That was on 9793e0a.

**Cause.** Slow fence rounds make clients retry, and the retries keep the rounds slow. `Shedding` looks only at the time in the socket, and not at the wait for the fence.

**Test.** None, and it was not tried again. It needs real cores near their capacity. Work takes no time in the simulation, so nothing there can be overloaded.
