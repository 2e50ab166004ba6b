# `upgrade` failed at a gateway that was restarting for its switch

Found by `StoredBackupIT`, once it had data of 0.5. It has no id and no script.

**How it showed.** An island of 0.5 switches by itself, and each gateway restarts for that. An `upgrade` in that moment ended with a refused connection, or said wrongly that the gateway lacks the package.

**Cause.** `IslandUpgrade` took a probe with no reply for a reply without the header that marks such an island.

**Fix.** It waits up to 30 s for a reply, and reads both headers from that one.

**Wrong turn.** Three tests were first made to repeat the command. They give it once again.

**Test.** `UpgradeCommandTest` fails without the fix.

**Cost.** `upgrade` at a gateway that is down fails after 30 s, where it failed at once. It says that it is waiting.

## What an independent check then tried

An independent check gave `upgrade` at a stopped gateway. It waited and succeeded once the gateway started, and failed after 32 s at one that stayed down. It did not try a real switch from 0.5.
