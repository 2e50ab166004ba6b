# A cap on a running connection left out TCP's bytes

Part of known bug KO12, with no script. Found by the check of the caps.

**How it showed.** With TCP's headers, more than the cap left in a day.

**Cause.** A bundle was counted as a datagram.

**Fix.** On a connection a bundle counts 59 bytes more, and one that arrives counts 122 for its acknowledgements.

**Tests.** `ConnectionTest.aCapThatComesLaterCoversTheHeadersOfTcp`, which fails without the fix.

**Cost.** Such a link carries about 4% less.

**Still open.** Handshakes and keepalives are not counted, and acknowledgements leave whatever the count says. A clock that is set forward cannot be told from a machine that slept, and a restore or a lost store loses the count.

## What an independent check then tried

An independent check put a cap of 40 kB on one direction of a running TCPCL link, and sent 1.5 MB the other way. A change still crossed the capped direction afterwards. The kernel counted 42.8 kB in that direction, so the cap is still no bound on TCP's own packets.
