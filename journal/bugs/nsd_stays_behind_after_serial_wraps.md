# NSD stays behind after the serial wraps

Script: `nsd_stays_behind_after_serial_wraps`. Half of K117, which was listed as having no fix. The independent check of the fixes to ages showed that it has one. Version 0.3.0 has the bug too.

**How it showed.** NSD 4.6 held serial 4294967294, and the zone went on to 2. NSD rejected every IXFR, and served the old zone until an operator forced a transfer.

**Cause.** NSD rejects steps that cross the wrap, and asks for them again. The gateway sent the same steps each time. NSD does take the whole zone in answer to that IXFR, which RFC 1995 allows.

**Fix.** A gateway counts how often it has [begun to send](nsd_hangs_up_at_the_wrap.md) steps across the wrap, for each zone, address, key and starting serial (`ServedClients`). After two it sends the whole zone, and the count starts over.

**A way not taken.** Sending the whole zone for every IXFR across the wrap. BIND, Knot and the history checker take those steps, and would lose the serials between.

**Test.** `TransfersTest.aSecondaryThatKeepsAskingAcrossTheWrapGetsTheWholeZoneEveryThirdTime`.

**Cost.** NSD needs three tries at one gateway, and misses the serials between. Clients that share an address and a key share the count, so every third of them gets the whole zone at a wrap.

**Limit.** A wrap is seen by the zone's serial being the lower number. If the serial goes round the whole circle and past NSD's own while NSD is away, and that history is still kept, NSD is still sent steps. That was not tried.

**An independent check of the fix reports:** "The script passes, but NSD still stays behind after 200 small updates or 4 of 50 KB (nsd_hangs_up_at_the_wrap)."
