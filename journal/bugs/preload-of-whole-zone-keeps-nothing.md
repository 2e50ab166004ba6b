# Names preloaded while their zone was whole missed once it was partial

Script: `preload_of_whole_zone_keeps_nothing`. Found by the independent check of the clients.

**How it showed.** Mars held a zone whole only for Luna. `preload` said "2 held". Luna unsubscribed, the link to Earth went down, and both names missed.

**Cause.** A preload only renewed names that were listed as held, and only a reply lists one. A whole zone never misses.

**Fix.** From format 4, `Partials.keep` lists each name of a preloaded chain that lies in a whole replica. It sends no request.

**Test.** `PreloadedNamesTest`.

**Cost.** Each such name takes a row, and counts towards the limit of names until it is unused. A preload from before format 4 must be repeated.

**An independent check of the fix reports:** "The script passes, and so did 60,000 names through a kill and an unsubscribe, and 20,000 through moves. The fix causes preloaded_names_cannot_be_dropped, and leaves preloaded_names_miss_after_split and preload_before_whole_copy_keeps_nothing."
