# Keeping an answered ticket answered

## The problem

A ticket stores no answer. Its records are read from the current view at each fetch, because a stored answer would be an older serial than the island has since shown (P2).
So an answered ticket could stop being answerable. An ordinary full-size run met this: an alias was pointed at another name after its ticket had been answered, the new target
was not held, and the ticket went back to 202. Nothing asked for the target until somebody read the ticket, by which time the link had closed for two weeks.

The simulation then showed the same with no alias: a zone that stops being whole (an `unsubscribe`, a hub that loses its role, an adoption) takes the names of its answered tickets with it.

## Options

| option | verdict |
|---|---|
| Store the answer in the ticket | It breaks P2 as soon as the zone moves on, and costs the answer's size for each of ten million tickets. |
| Hold the alias's zone at its old serial until the target has come | One ticket would freeze a zone for a round trip, or for a blackout. |
| An index from each alias to its tickets, looked at by each edit | It is prompt, but puts a store read on every edit and more writes on every ticket. Both paths are already far from their floors. It also misses a name that only later becomes an alias. |
| **The leader walks the answered tickets** | Chosen. It needs no index, and `Refetch` existed. It looks at 2,500 tickets a second, and only while views change. |

The walk is slow beside an index: seven minutes for a million tickets, by calculation. That is of the order of the light time, and there is always a moment in which a target is on its way. So
the reply also had to be right in that moment. It is now 200 with the aliases that are held, and `awaiting`. DNS allows an answer that ends at an alias, and every record in it is current.

Three things that the first versions got wrong:

- It asked again at each walk for a target that its origin does not have. It now asks once, and remembers that in a megabyte of bits.
- Asking for every missing first name would undo `names drop`, whose purpose is to get rid of a flood, and a flood's tickets are all answered.
- So the next version asked for first names only under a zone that had just been replaced, which it knew from memory. In 31,000 seeds, about 125 ended with a ticket that nothing asked for, as the leader had changed meanwhile.
  Now it is the drop that is remembered, in the store: one row with the number of the last ticket before it. Every later ticket's name is asked for, whatever the cause.

## What is left

If the first name itself is not held, there is nothing that P2 allows to be shown. The ticket gives 202 until the reply has come. We considered a 200 with a status such as `unavailable`. It would keep the
letter of "answered", but a client that polls until 200 would then stop with no records, and one that is told 202 gets them.

## Inboxes after a restore

A restore forgets the answers after its backup, and their numbers were given out again. A reader that passed its last `seq` got an empty list for as many new answers as were lost.

| option | verdict |
|---|---|
| Refuse an `after` past the inbox's end | It fails once more new answers have come than were lost. |
| Leap all numbers, as serials do | It is the most robust, but every inbox that begins after a restore would start at some large number, and the interface says "from 1 without gaps". |
| **Number new answers on from their first reader** | Chosen. A forgotten idle inbox already did this, so one class now serves both. A second reader that was further on gets 409 while the inbox ends before its place. |

A restore now also raises the format, because a member of an earlier version would number the same answers differently.

## A full disk

Reading a ticket that is only in the journals needs a log entry, and a gateway with a full disk refused that with 507. It now looks in its own journal. For a ticket that it has never heard of it gives 503, which sends the client to another gateway.
