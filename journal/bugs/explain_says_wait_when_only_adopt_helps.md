# An explanation said to wait where only `adopt` helps

Script: `explain_says_wait_when_only_adopt_helps`. It has no id. Found by the independent check of the operator's tools.

**How it showed.** After its origin's restore, a miss was explained with a time for the reply, and a new time whenever it was asked again.

**Cause.** The explanation asked about forks, but not about a new epoch.

**Fix.** It asks what the alarm `new-epoch` asks, and names `adopt`.

**Test.** The first case of `RestoreIT`.

**Cost.** None.

## What an independent check then tried

An independent check ran its script on real gateways, and it passed. It tried no other input.
