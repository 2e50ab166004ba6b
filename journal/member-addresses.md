# Members at new addresses

## The problem

A member was a name and an address. After a LAN was renumbered, no gateway was a member by its own config, and each called the others at their old addresses. With no majority, no order could mend that.
`renumbered_island_never_answers` and `readdressed_lone_gateway_refuses` showed it, and now pass.

## Options

| design | verdict |
|---|---|
| A member is its name alone. | The simplest, and unsafe. An operator starts a new machine under an old name, and edits the configs one at a time. The new one is refilled while the old one still runs, and each can then be half of a majority. |
| Always dial the address in the config. | Configs are allowed to lag behind `member replace`, and a lagging one would then cut a sound member off. |
| Commit each new address to the log. | Needs a majority first, so it cannot be the whole answer. It would also change a running node's identity. |
| **The folder remembers its member, and messages say where their sender is** | Chosen. A peer believes the address with which the member joined, or the one in its own config. |

Only the last was built. An empty folder at a new address is still a new member, so the old one is removed by the log before the new one counts.

## A trap

Containers come back with each other's addresses. A greeting says what its sender remembers of the receiver, and a gateway that got another's greeting would take its own folder for an old one, for good.
So every message now names its receiver. `NewAddressesTest` passes three addresses round.

## Two machines under one name

A disk moves to a new machine, and the old machine comes up again, empty, with its old config. If it is refilled, each of the two can be half of a majority.
The three newest cases of `NewAddressesTest` fail on 7845424e.

| option | verdict |
|---|---|
| Peers remember the move in memory | What we had. Their restart forgets it. |
| Refuse a folder that is older than the refill, and no more | Tried. After that restart the empty machine won, and the sound gateway was shut out. |
| Peers remember the move on disk | We took this for the whole fix. But a leader that never heard of the move still refills the old machine, while its follower believes the new one. |
| A move counts only once every peer has noted it | Not built. A renumbered island with one dead gateway would never start. |
| A refilled folder counts only once a majority has heard from it | Not built. A peer that dies during the copy would stop the island. |
| **A refill needs a majority's consent beforehand** | Chosen, with the second and third. A peer notes its consent on disk, and then follows no earlier folder to another address. |

The refill already needed that majority to commit an entry, so consent adds one round trip and no new way to wait, unless the empty gateway can reach the leader alone.
A gateway that is renumbered while its peers still take it for empty needs `member replace`.

## What it costs

- About 40 bytes in each peer message.
- After a renumbering, a gateway that loses its disk needs `member replace`, where it was refilled unaided. Host names avoid that.
- `member list` shows the address with which a member joined.
- A gateway and a copy of it, both running, with the peers' configs naming the copy, are not kept apart by their addresses any more.
