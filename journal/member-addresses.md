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

## What it costs

- About 40 bytes in each peer message.
- After a renumbering, a gateway that loses its disk needs `member replace`, where it was refilled unaided. Host names avoid that.
- `member list` shows the address with which a member joined.
- A gateway and a copy of it, both running, with the peers' configs naming the copy, are not kept apart by their addresses any more.
