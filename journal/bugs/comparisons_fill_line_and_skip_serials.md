# Whole comparisons filled a thin line, and zones skipped serials

Script: `comparisons_fill_line_and_skip_serials`. Found by the independent check of the late mends. No release had it.

**How it showed.** An island followed 20 zones of 500 names from NSD, over 1 Mbit/s. Transfers rose from 73 to 996 kbit/s. The zones stood still while NSD dropped its steps, and all 20 skipped serials, with no alarm.

**Cause.** [A mend for restored primaries](primary-back-between-checks.md#comparing-what-is-cheap-to-compare) compared small zones whole at nearly every check, and each change waited for that copy. It judged the cost by names, and for each zone alone.

**Fix.** That mend was undone.

**Test.** The script. `ChangedSourceTest` again counts the transfers of a sound primary under the default rule. That mend had switched the rule off in its rig, which hid the cost.
