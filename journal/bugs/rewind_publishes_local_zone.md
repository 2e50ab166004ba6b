# `rewind` published a local zone

Script: `rewind_publishes_local_zone`. Found by the independent check of fleets.

**How it showed.** A local zone followed a primary that went back. After the `rewind` that the alarm names, another island got the whole zone.

**Cause.** `FollowedZones.install` removed the zone and began another. `OwnSuffixes` saw the apex empty in between, and ended its being local.

**Fix.** `OwnSerials.replaceFollowed` puts the copy in the zone's place in one step, so no listener sees a removal. No other code ends an own zone in order to begin it again.

**Test.** `PrimaryBehindTest.aLocalZoneStaysLocalWhenItIsRewound`.

**Cost.** None. A zone that 0.5.0 published in this way stays published.

## What an independent check then tried

An independent check rewound a local and a published zone together, changed both, and killed the gateway. A subscriber, at 0.5.0 in one run, got the published zone's new records and was denied the local zone's name.
Nothing needed changing.
