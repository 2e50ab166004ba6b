# A failed `primary add` ended `--no-updates`

Script: `failed_primary_add_forgets_zone_settings`. Found by the independent check of the operator's tools.

**How it showed.** A mistaken `primary add` was taken back by `primary remove`. The zone then took updates, and refused its own file.

**Cause.** `FollowedZones.attach` deleted the setting along with the note of the last load.

**Fix.** The setting outlasts a time of following. If the primary changed the zone meanwhile, those changes are guarded as [earlier updates](no_updates_unguards_earlier_updates.md) are.

**Test.** `FollowingTest.aZoneStillRefusesUpdatesAfterFollowingAndGuardsOnlyWhatItCopied`.

**Cost.** Such a zone needs `zone set --updates` before it takes updates after `primary remove`.

## What an independent check then tried

An independent check ran the script, which passed. It read the paths for `--drop`, a rewind and a zone that is added again, and saw no fault.
Nothing needed changing.
