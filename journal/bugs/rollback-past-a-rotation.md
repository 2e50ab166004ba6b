# An island that went back past a neighbour's rotation never heard it again

Script: `rollback_past_neighbours_rotation_is_never_noticed`. It has no id. Found by the independent check's record, with a rotation and a rollback in one run.

**How it showed.** Mars's folder was copied, Earth switched to a new key, and Mars went back to the copy with `vouch`. No update of Earth's arrived in ten days. Mars raised `unknown-key` but never `rolled-back`, so it went on giving serials that it had used. The alarm's advice, `party add`, was refused with 409.

**Cause.** Earth seals its streams with the new key alone, also the acknowledgements that would show the rollback. Statements are sent again only to a neighbour that is silent or has a new life. A restored island and a restarted relay begin one. Mars did not know that it had gone back, so it began none.

**Fix.** A stream's packet that does not open, and names no retired key, begins a new life (`MissingKeys`). The key then comes as it does after a restore, signed with the old one. Nothing in the packet is believed. The next new life waits for a day, doubling to 32 days, unless the last brought a key. The advice now names `--replace-keys --local`.

| option, judged by reading | why not |
|---|---|
| Seal acknowledgements with both keys | It doubles them for 45 days, and shows the rollback without bringing the key. |
| Begin a life at each start, as a relay does | Every restart would cost all statements on every link. |
| Begin a life only once for each key | A copy that was taken just after that would never ask again. |

**Tests.** `LostStateTest.soDoesOneWhoseDiskHasGoneBackAndItIsTold`, with and without a relay, fails without the fix. `GossipTest.packetsUnderAnUnknownKeyBeginEverFewerLivesUntilAKeyComes` pins the bound.

**Cost.** One row, table 25 of the directory. Each new life exchanges all statements with each neighbour, as a `--local` order does. A key that stays wrong causes eight in the first 100 days. Nothing changes on the wire.

**What is left.** A direct neighbour that has also retired its old key cannot be heard at all, as after a restore. That raises `bad-bundles`, and needs `party add --replace-keys --local`. The wait is one for the island, so a fruitless new life delays the next by up to 32 days, under `unknown-key`.

## What an independent check tried

An independent check rolled back three gateways together, a site past its headquarters' rotation and past another site's, a headquarters past two sites' rotations, an island past a 0.5.0 neighbour's rotation, and an island behind a relay past two rotations and a retirement. Each learnt the key unaided and raised `rolled-back`; with no update since the copy, the next one came after about 30 s. Seven ordinary rotations with early retirement raised no `unknown-key`, six of them over a link that damaged 684 datagrams and replayed others late. Healing two small islands took about 3.6 kB more on the link. An island that goes back past its own rotation stays cut off under `bad-bundles`, as the manual says of a restore. The check found an older fault that the fix leaves: an island that goes back past a plan or a briefing, and past no key, begins no life and takes no later statement.
