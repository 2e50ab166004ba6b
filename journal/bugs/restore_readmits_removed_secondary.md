# A restore readmitted a removed secondary

Script: `restore_readmits_removed_secondary`. Found by an independent check of 0.5.0.

**How it showed.** An address that was removed after the backup was notified, and copied a hidden zone with no key. Nothing had shown it.

**Cause.** `resume` listed no secondaries. They were also in force before `resume`, for replicas, so a list alone would have come too late.

**Fix.** No secondary is notified or admitted without a key until the first `resume`, which lists them. It also lists the other things that a backup brings back: resolvers, local zones, zones that take no updates, subscriptions and parties.

**Test.** `OrderReachIT.resumeShowsAllThatTheBackupPutsBackInForce` and `NotifierTest.aRestoredSecondaryIsNeitherNotifiedNorAdmittedBeforeResume`.

**Cost.** A keyless secondary of replicas waits for `resume`.

## What an independent check then tried

An independent check restored a headquarters with a keyless secondary, a local zone and a site, and `resume` listed each. The secondary got no NOTIFY before `resume`. It got one soon after, and could then copy the zone.
