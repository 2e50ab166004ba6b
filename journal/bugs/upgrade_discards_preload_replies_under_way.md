# An upgrade discards a preload's replies

**Fixed.** Script: `upgrade_discards_preload_replies_under_way`. Found by an independent check of the fixes for wanted names.

**How it showed.** An island that was upgraded during a preload made 11,700 requests for 6,500 names.

**Cause.** Data of 0.5.0 has no `ReplyTrail`, so sound late replies seemed to follow nothing.

**Fix.** The trail stores where it starts. A late reply may follow an earlier reply unchecked, until a reply finds no late one outstanding or the streams start over.

**Test.** `ReplyTrailTest`.

**Cost.** One row for each origin. Those late replies are checked no better than by 0.5.0.

## What an independent check then tried

An independent check ran the script on data that 0.5.0 wrote. The island made 6,500 requests for 6,500 names.
