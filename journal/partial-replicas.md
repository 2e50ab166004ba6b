# Keeping a partial replica at one serial

## The problem

A replica that holds some names of a zone must still answer each from exactly one serial. A name's answer depends on more
than its own records: a wildcard beside an ancestor, an empty non-terminal that appears or vanishes, a cut or DNAME above
it, and the glue of that cut anywhere in the zone. A blackout may change more held names than one letter carries.

## What crosses the link

The origin sends *verdicts* (all that the zone says about one name) and not the records that decide them. The receiver
then needs no zone logic, and a name that changed a thousand times in a blackout crosses once. The price is that one
wildcard edit resends every held name below it, and that a partial replica skips serials.

The origin keeps a hash of the verdict last sent. A commit only marks subscriptions; a letter, written when the link has
room, looks at the marked ones and sends those whose hash differs. A zone is sealed with its SOA only when none is marked.
The receiver sets unsealed sections aside and applies them with the seal.

## Which subscriptions a change touches

Only the last of these was built; the others were rejected on paper.

| Option | Verdict |
|---|---|
| Look at every subscription of the zone | Under steady edits a large zone would never be sealed. |
| Look at the subtree of the owner's topmost ancestor | The same, since `com.earth.` holds a large share of all names. |
| Store each absent name's next closer name as a second index | More rows, and a lookup for each ancestor of each owner. |
| Compare the zone before and after | Chosen. Zones are immutable, so keeping the last one costs nothing. |

The comparison walks up from the owner while existence differs. If nothing appeared or vanished and no cut or DNAME is
involved, one name is marked; otherwise one subtree, or the parent's for a wildcard. Glue is covered by extra rows under
the servers' names. Rows are keyed by name before island, so an edit costs one seek however many islands subscribe, and
nothing in a zone without subscribers.

A wildcard's parent later proved too wide a range; see [busy-zones](busy-zones.md).

## How it was checked

`RandomEditsTest` edits a zone of four labels (`a`, `b`, `c`, `*`) while two islands ask, links close and nodes restart,
and compares every held verdict with the origin's at the stated serial. It passed 1,500 seeds of 400 steps. Planted faults:

| Fault | Caught by |
|---|---|
| A wildcard marks only its own subtree | seed 0, serial 2 |
| Ancestors that appear or vanish are ignored | seed 0, serial 2 |
| A cut or DNAME marks only its owner | seed 0, serial 22 |
| Glue is not watched | seed 1, serial 55 |
| A zone is sealed while names are marked | `PartialsTest` only: the random zones never fill a letter |

## Wrong guesses

- A name that became the apex of a new zone stayed subscribed only in the zone above, where it was still valid for its DS
  set, and so missed again. It is now subscribed in both.
- Letting the feeds' heartbeat date partial replicas would have been free, but it travels on another channel and can
  overtake the replies that it vouches for. Replies have their own time, one for each origin.
