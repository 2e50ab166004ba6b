# A relay sent a packet for ever if the way was longer than planned

A lead from the reading of the links, with no script.

**How it showed.** With a way 90 s longer than its planned 22 minutes, a relay kept sending a delivered packet.

**Cause.** Each flight was given up just before its report came, and that report was ignored.

**Fix.** A session remembers its last 256 overdue flights, and a late report frees their packets.

**Tests.** `UnreportedTest.aRelayLetsGoOfAPacketThoughTheWayIsLongerThanPlanned`, which fails without the fix.

**Cost.** Each such packet still goes twice.

## What an independent check then tried

An independent check read the change, and found no fault. It did not try it on real processes.
