# A primary that was reached only by TCP was copied once

Script: `primary_without_udp_is_copied_once`. Found by trials of public bug reports.

**How it showed.** Behind a firewall that drops UDP, `primary add` worked, and no change ever arrived.

**Cause.** The first copy needs only TCP, but each later check asked for the SOA by UDP alone.

**Fix.** `SoaQueries` asks again over TCP, and keeps to TCP for that address until it fails too. Without that memory each check would first wait 7 s.

**Test.** `SoaQueriesTest.aPrimaryWithoutUdpIsFollowed` stayed at serial 1 without the fix.

**Cost.** A check of a silent primary takes up to 17 s, not 7, and 37 s if its kernel still accepts connections. One spell of lost UDP moves a primary's checks to TCP until the next failure there, or a restart.
