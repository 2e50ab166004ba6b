# A drop beside a miss left the fetched name without its keys

**Fixed.** Script: `drop_beside_a_miss_leaves_name_without_keys`. Found by the independent check of the clients' record. It broke K2 and K7 to K9.

**How it showed.** `names drop earth.` was given while requests for names of that signed zone were on the link. The names came and the apex went, so a validator rejected them for a round trip, or through an outage.

**Cause.** The origin sends no proof that the island still holds, and then obeyed the request to forget it. The other order did the same, since a miss overtakes a drop that waits for the link.

**Fix.** `Expiry` lets go of no proof of a name that is outstanding. And a request that leaves takes back any drop of its zone's proofs.

**Test.** `WantedNamesTest.aDropBesideAMissLeavesTheNameItsProofs`. Three of its four cases fail without the fix.

**Way not taken.** The origin could send the keys again with their drop. But an island that holds the zone whole answers any verdict with a drop, so the two could go on for ever.

**Cost.** While over 100 names are outstanding at an origin, a drop leaves the apexes of its signed zones, and counts them as dropped. They go at the next drop, or when idle.

**What is left.** The keys for an alias's target in another zone can still go in that race. They are fetched again a round trip later.

## What an independent check tried

An independent check raced drops and misses 15 times in a signed zone below a signed parent, in both orders, with 150 names outstanding, in outages and once across a restart. Every answer validated, and a last drop left no name.
