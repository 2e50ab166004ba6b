# A station dropped keepalives

Script: `station_drops_keepalives`. Found by an independent check.

**How it showed.** The NAT in front of a station closed on an idle link.

**Cause.** The station passed on only bundles.

**Fix.** It also passes a gateway's four zeros to the neighbour. It learns no address from anything.

**Tests.** `StationTest`.

**Cost, and what was rejected.** The keepalives that the manual already counts.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
