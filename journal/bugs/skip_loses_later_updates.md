# `skip` lost the updates that followed its entry

Script: `skip_loses_later_updates` (KL5). It was a known issue of 0.5.0.

**How it showed.** One entry was skipped, and five acknowledged updates of another zone went with it.

**Cause.** A skip ended the sender's session, so its later batches were passed over. That is right only where the entry failed at once, as nothing after it was acknowledged then.

**Fix.** A verdict says whether it was ordered, and after an ordered skip the session goes on. A command that spans entries is dropped whole. `salvage` had the same mistake for an entry that fails only there.
A second order used to replace the first, so two bad entries could never both be passed. Orders now add up. Each sync of the log also notes what has been applied, so `skip` refuses more of the entries that clients saw.

**Tests.** In `SkipTest`: `whatWasAcknowledgedAfterASkippedEntryIsKept`, with commands that throw, on one gateway and three; `aSecondOrderLeavesTheFirstInForce`; `anOrderIsRefusedOnceALaterEntryWasLoggedAfterItsOwnHadApplied`; `salvageKeepsWhatFollowedAnEntryThatFailsOnlyNow`. All fail without the fix.

**Cost.** One small write with each sync of the log. After an ordered skip, a gateway's commands that took effect need not be a prefix of those that it sent.

**Not taken.** Letting the session go on after every skip is simpler, but gives up that prefix with no operator involved.

**What an order can still lose.** Its own entry, if that was acknowledged in the gateway's last second and nothing was synced afterwards. Its serials are then used again.

## What an independent check then tried

An independent check had three gateways skip a logged entry, after which updates, a refill and a backup worked. In the preview of a salvage, skipping one entry kept the same gateway's next update. Every order for an entry that this version had acknowledged was refused, which is also why the script passes. On a folder of 0.5.0 the new package still lost the later updates (`skip_on_data_of_05_loses_later_updates`).
