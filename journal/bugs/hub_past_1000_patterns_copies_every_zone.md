# A hub past 1,000 patterns copied every zone

`hub_past_1000_patterns_copies_every_zone.py`. The independent check of limits found it.

**How it showed.** Two outposts subscribed to 501 zones each. Their hub then copied every zone of every island, with no alarm.

**Cause.** A message holds 1,000 patterns, so `Choice` turned any more into `*.`.

**Fix.** A hub keeps all its patterns. The message's field still says `*.`, and the patterns are appended. The hub also declines each listed zone that nobody wants, by the pause that an opening already had. That holds against an upstream at 0.7, and past 512 KiB of patterns.

**Cost.** Such a hub opens a new session whenever its patterns grow or an unwanted zone is listed. An upstream at 0.7 sends unwanted copies until that opening reaches it.

**Options that lost.** Wider patterns, such as `*.earth.`, still bring unwanted zones. An outpost cannot refuse the subscription, as it does not know the others'.

**Test.** `HubTest.aHubWithOverAThousandPatternsCopiesOnlyTheirZones`, with an upstream that reads the appended patterns and one that does not.
