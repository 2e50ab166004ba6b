# One damaged bundle blamed the keys

Known bug KO23, with no script. Found by the check of the coder.

**How it showed.** A flipped bit in a key ID raised `bad-bundles` for ten minutes.

**Cause.** The IDs choose the key, so the tag cannot vouch for them.

**Fix.** Such a bundle is passed over if the last from that neighbour was sound, and there was no other in ten minutes.

**Tests.** `BadBundlesTest.oneBundleWithADamagedKeyIdRaisesNone`, which fails without the fix.

**Cost.** A neighbour whose keys go wrong raises the alarm with its second bundle.

## What an independent check then tried

An independent check read the change, and found no fault. It did not try it on real processes.
