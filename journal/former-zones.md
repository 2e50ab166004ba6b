# A change of zones loses no held name

**Problem.** A name is held in one zone. When another zone came to have it, the old verdict was hidden or erased at once, and the new one came when the link allowed. Adding a resolver, removing one, a split, a merge and a first copy that was behind each made held names miss for an outage.

**Choice.** The old zone answers, at its own serial and age, until the new one can. `StandIns` is the one rule for that. There are two kinds of old zone.

| change | old zone | why |
|---|---|---|
| a split, or a resolver added below another | the live zone above, for names with records of their own | Its serial goes on rising. A frozen copy of it would show a client an older serial than it has seen. |
| a zone removed, or replaced by a copy that is behind | the apex's *former* zone, which is the old replica, frozen | The list of zones overtakes the replies, so no order of sending at the origin can help. |

A former zone goes as soon as its apex shows another version, and after a restore. At first any version ended it. Seed 17 showed that a late list can empty a replica, which is then filled again in parts at the same serial. Otherwise it loses each name once the successor is there, or once the name is neither held, wished for nor on its way.

At a resolver's island, `Rehoming` moves the names 500 at a time, with their rank and records. A denial moves only if the resolver's address is the same.

| option that lost | why |
|---|---|
| Refuse the order while the zone has names. | The manual advises the order for just such zones. |
| Move all names in the order's own command. | Two million names would stop the island for that long, and other islands would still lose them. |
| Copy no records, and wait for the new resolver. | Both zones would be refreshed for hours. A name that the new resolver gave up would be lost, or come from the old one for good. |
| Hold a copy aside until it has caught up. | Every step of the feeds would need a second kind of whole zone. |

**A wrong guess.** With the stand-in answering, `Keeper` took a name for held, and ended its wish. The former zone then dropped it, since nothing was to bring it. `Keeper` now looks past stand-ins.

**Cost.** A removed zone's fetched names answer until the origin's reply comes, where they used to miss. A former zone takes its memory until then. Checkpoints gain a flag, and the zones' changes a kind.

**Not covered.** Names of a zone that was held whole still need a round trip after a split or a merge. A denial misses while its zone is being split. Two changes at one apex within a link's delay can [still lose names for a while](bugs/undone_split_drops_held_names.md).
