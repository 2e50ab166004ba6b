# An edit of `zones` passes for a moved site

Script: `edit_of_zones_passes_for_a_move`. Found by the independent check of [the fix for a moved site](moved_site_folder_raises_false_alarm.md), which caused it.

**How it shows.** `z` is edited to `v2/z`, which has one more zone, and the old folder is deleted. No alarm says that the new zone is ignored. Version 0.3.0 is silent too, and the false alarm was worse, so the fix stays.

**Cause.** Any path with the same last part counts as moved.

**Fix (KO20).** The data folder notes where the config was. A path has moved only if it has kept its place relative to that. A record of an earlier version is judged the old way at its first start.

**Test.** `ZoneEditsTest.aPathMustKeepItsPlaceInTheSite`.

**Rejected.** Comparing only the paths' zones: a site whose files were deleted after its founding could then not move without an alarm.

## What an independent check then tried

An independent check ran the script, and the edit raised the alarm. On a site that 0.5.0 had formed, neither moving the site nor renaming its folder of zones raised a false one.
