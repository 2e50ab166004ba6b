# One set of command rules

## The problem

Version 0.4 opened four formats, and talked to neighbours in all four. Its source tested the island's own format or a neighbour's in about 360 places, and had nine hooks that ran at an upgrade.
Most fixes switched themselves off beside an old peer, so a dozen known issues began with "if a hub runs 0.3".

One such test also split an island. What a hub sent depended on a neighbour's format, which could rise without changing the feed. A gateway that had just reloaded looked at every feed,
sent one message more than its peers, and went astray (`hub_gateways_differ_after_neighbours_upgrade`).

## Options

| option | cost | |
|---|---|---|
| add format 5 as before | every new rule needs an "off" branch, and old peers keep the bugs | no |
| fold the own format, and keep talking to old neighbours | deeds and timelines mean nothing to an old island, so the bugs stay for anyone beside one | no |
| fold both; old data is opened by the old program and converted | a link is dark until both ends have switched | chosen |

## The fold

A script replaced each read of a format by a constant, removed the parameters that carried one, and simplified what was left with the compiler's own parser.
It folded 364 tests in 108 files. Error Prone then named what had become unused. About 50 tests that only exercised old formats went.

The script's first mistake showed only in tests. When it cut a statement it also took the comment above, and twice it took a statement of several lines for a comment. Both still compiled.

One test had only ever run in format 3, and failed under today's rules. A hub drops a zone once its last subscriber has gone round it, and the test expected the hub to keep it. The product was right.

## Restarting the links

Two parties convert at different times, and must then agree on where their streams stand.

| option | why not |
|---|---|
| keep the streams, and convert the messages in them | Every old layout would need a reader, and a message can lie in fragments at three parties. |
| give each island a new epoch | Neighbours would take that for a restore: an adoption, withheld zones, and a leap of serials. |
| use the streams' own restart, as after a rollback | It raises `rolled-back`. An asker then takes "I no longer have that history" for a fork. |

What won needs no message. Each converter starts all streams at fragment 0, and keeps the epochs. The link's version is in every frame and every context of sealing,
so nothing passes between the first conversion and the second, and no old packet opens later. The flags that say "restarted since I met your epoch" stay too,
since they are how an island finds out that it was formed twice.

The readers lose what was on its way, so each repairs itself in the converter.

- **Feeds.** Every session ends, and all history stays. The first design stopped there. But a lost `close` would keep a departed subscriber's history for ever, so each subscriber also gets the notice that a lost hub causes.
  An island ignores it from its upstream, and answers it with a close from anyone else.
- **Long zone lists.** One that has begun to take effect cannot be dropped, as the list would no longer match its signature. It is the one old message that the converter reads and writes again.
- **Names.** An origin drops all its subscriptions, and each asker asks again for what it holds or awaits. It compares its serial first, but only a real difference counts as a fork.

## What it costs

- Between the two switches a link is a blackout. Zones age, and tickets wait.
- Every held name crosses the link once more.
- A request now has a count, and each section of a reply its length, so that a later version can add fields. That is 1 or 2 bytes each. Three bytes of format numbers went.

## No command may depend on a reload

The fold removed the input that split the hub, but not the kind of fault. After a reload the feeds still look at everything once, and that is sound only if a second look changes nothing.
So one seed in four of the simulation has a follower that reloads its state every 100 ms, and `EQUAL_STATE` compares it with its peers.

## The last readers of old rows

Six shapes from before 0.4 seemed to need readers in the product. A second look found that most did not.

| what | now |
|---|---|
| the time of the upgrade to format 2 | `EarlyStampsStep` raises each older stamp of an answered ticket or a held name to that time. Only an island that began in format 1 pays for the walk. |
| a local name in a resolver's zone | `LocalNamesStep` drops it. That moves the serial by one, as the command did, which is no leap. |
| a subscriber whose places are unknown | `PlacesStep` gives it a waiting cursor at sequence 0 in every zone, which keeps the same history. |
| a resolver's zone that an old restore listed in the wrong epoch | The list is signed, so no step can edit it. But within one list's epoch, a number and an apex already name one history. So the epochs are no longer compared, and the exception went. One test stays, in `Replicas.isOfListedEpoch`: without it an order in a blackout would empty that replica. |
| a node's note of its federation file | Deleted with no step. The last 0.4 rewrites the note at every start, and a restore writes a new one. |
| an empty mark beside `tickets/` | It was never only an old shape. The switch deletes the mark, but a crash between making the file and writing it leaves an empty one today. |
