# An island restored from a backup taken early in its own key rotation was not heard

Script: `backup_after_rotate_is_never_heard`. Found by the independent check of the operator's tools.

**How it showed.** Tharsis ran `keys rotate` and backed up before the switch. The old key was later retired. Once restored, it spoke only with that key, though it held the new one.

**Cause.** A party spoke with its oldest key until all had confirmed the new one, and only the old key could ask them.

**Fix.** The same as for [a wiped relay](wiped_relay_deaf_after_rotation.md). Earth addresses the new key, so Tharsis answers with it, and then reads its own retirement in Earth's log.

**Test.** `LostStateTest.anIslandRestoredFromEarlyInItsRotationIsHeardByItsNewKey`, for an origin and for a subscriber. Without the fix, neither heard of the retirement.

**Cost.** The island is heard only once a neighbour has sent it a bundle. Until then that neighbour raises `bad-bundles`.

**Wrong turns.** Trying the new key on every silent neighbour was dropped on paper: after an ordinary rotation during an outage, it would raise a false `bad-bundles`.
