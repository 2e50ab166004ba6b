# A moved site folder raised `config-ignored`

Script: `moved_site_folder_raises_false_alarm`. Found by the independent check of the HTTP and config fixes. [One of them](config_edits_raise_no_alarm.md) had caused it.

**How it showed.** After a `zone remove`, the site's folder was moved. With no file edited, the alarm stood for good.

**Cause.** Items of `zones` are noted by their absolute paths, so one seemed removed and another added.

**Fix.** At a start, a noted path that no longer exists gives way to a configured one with the same last part and bound.

**Test.** `ZoneEditsTest`, of the new rule alone. The script passes.

**Cost.** A folder that is copied, and not moved, still raises the alarm.

**An independent check reports:** "I moved a site twice with no alarm, but a symlink at the old place brought the false alarm back, and a real edit from `z` to `v2/z` with the old folder gone raised none."
