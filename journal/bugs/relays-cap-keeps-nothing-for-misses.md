# A relay's cap kept nothing for misses

Known bug KC19, with no script. Found by the check of the caps.

**How it showed.** Changes of a held name used up the cap of a relay's link onward, and a miss waited for days.

**Cause.** Changes and answers share one ordered stream, so only the origin can hold changes back. It knew only its own caps.

**Fix.** A custodian tells the one before it for how long the cap binds (`Frame.Ration`, `Rations`), and that passes it on. It is said again when more packets come. An origin also pauses its changes for a round trip after each sixteenth of the cap that it has sent within one.

**Tests.** `CappedLinkTest.theShareForMissesIsKeptBehindARelayToo`, at 0.4 s and at 22 minutes. Both fail without the fix.

**Cost.** At most one small bundle in 50 s for each queue, and only while packets meet a binding cap.

**A failed attempt.** At first the relay warned early, by its recent spending, and the origin did not pause. At 22 light minutes the miss still waited: a round trip of changes is on its way before any word can be back.
The simulation's seed 18 then left a change waiting after a plan had lifted the caps. So a word is ignored unless the hearer's own plan has a cap on that way.

**Still open.** A relay at 0.5 tells nothing. A relay's cap still holds back a site's question about another site.

## What an independent check then tried

An independent check had an upgraded relay's cap bind for a source at 0.5.0, which raised no alarm. Once upgraded, the source went round the cap. It did not try the share for misses.
