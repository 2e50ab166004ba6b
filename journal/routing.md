# Routing over the contact plan

## The problem

Three things ask the plan for routes: the link, for every batch of bundles; tickets, for the expected
time of a reply; and feeds, for whom to subscribe to. The last two ask while a command is applied, so
all nodes must get the same answer, and a federation has hundreds of parties.

## Searching parties, not contacts

ION searches a graph whose vertices are contacts. Ours repeat for ever, so that graph is infinite.
Leaving later never arrives sooner, so Dijkstra's search over parties gives the same earliest
arrival, with each link's next window found by arithmetic. It books no volume: a route knows the size
of what it carries, but not the queue ahead of it.

## A cache that cannot be seen

The first idea was to keep a search "until it can change". Then the answer depends on when a node
last searched, and two nodes could write different times into one ticket. Instead a search belongs to
a fixed slot of 4 s, and its path is timed afresh for each question. It is searched again only if
that is more than a slot later than the slot's own arrival, which is a lower bound. The result is a
pure function, and within 4 s of the best; a property test compares it with exhaustive relaxation.

On 411 parties with 1,420 repeating contacts (one thread, on a busy machine), a search took 202 µs and
a route from a cached search 0.3 µs.

## The feed tree ignores the time

The earliest-arrival parent changes whenever contacts roll, and each change would move a
subscription. The feed tree uses a fixed cost instead: light time plus the mean wait for a window,
and 30 days more for a link whose contacts run out. It changes only with the plan. The cost is that a
parent is sometimes not the quickest at that hour; bundles to it still take the best route.

## Blackouts

A blackout could have been a second list that every reader of the plan must remember to consult.
It is cut out of the contacts instead (`Contact.without`), which needed only a time at which repeats stop.

## Fewest hops

Searching parties has a blind spot: it keeps only the earliest way to a relay, so four hops beat two that reach the relay later and catch the
same contact onward. Keeping later ways with fewer hops mends that. Used alone (e7cfafc),
it could move an arrival within its slot, and nodes of two versions would then write different times into one ticket. So the plain search still gives the
arrival. For a route of three hops or more a second search runs, and its route is taken only if it arrives at the same moment.
