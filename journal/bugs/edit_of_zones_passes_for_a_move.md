# An edit of `zones` passes for a moved site

Script: `edit_of_zones_passes_for_a_move`. Found by the independent check of [the fix for a moved site](moved_site_folder_raises_false_alarm.md), which caused it. **Open.**

**How it shows.** `z` is edited to `v2/z`, which has one more zone, and the old folder is deleted. No alarm says that the new zone is ignored. Version 0.3.0 is silent too, and the false alarm was worse, so the fix stays.

**Cause.** Any path with the same last part counts as moved.

**To try.** Note each path as the config writes it.
