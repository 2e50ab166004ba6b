# A miss after an unsubscribe came without its keys

**Fixed.** Script: `miss_after_unsubscribe_comes_without_keys`. Found by the independent check of the clients' record. It broke K2 and K7 to K9.

**How it showed.** A signed zone was unsubscribed in an outage. The first names that were fetched came without the apex, so a validator rejected them for a round trip, or through the next outage.

**Cause.** The request overtook the end of the subscription, and the origin sends no keys that a feed brings.

**Fix.** `ReplyWriter.sendKeys` sends the apex of an answer's own zone whatever the feeds do.

**Test.** `WantedNamesTest.aMissThatOvertakesAnUnsubscribeComesWithItsKeys`.

**Cost.** A reply to `confirm=true` for a signed zone that is held whole carries its apex, which the island then asks to forget.

**What is left.** The keys of a zone above, or of an alias's target, still come a round trip late if that zone has just been unsubscribed. Sending those too would burden every reply to an island that holds a parent whole.

## What an independent check tried

An independent check reran the script, and confirmed denials in two signed zones that were held whole. The link fell quiet afterwards, and no alarm was raised.

An independent check found that the fix brings the same fault by another way. A confirmation in a whole signed zone now leaves a watch on the apex. If an outage takes the request to forget it, misses after an unsubscribe come without keys: 3 of 3 runs, and none of 3 before the fix. The fix's own script passes. A lone confirmation in a zone with 2,048-bit RSA keys costs 7,800 bytes from the origin, against 2,660 before; 300 at once cost 1% more. After 310 confirmations the zone was still whole, every ticket was answered, and there was no alarm or lasting traffic. No existing test was altered.
