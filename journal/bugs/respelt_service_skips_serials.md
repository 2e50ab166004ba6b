# A respelt service merged serials

Script: `respelt_service_skips_serials`. Found by the independent check of the clients.

**How it showed.** BIND changed a DNS-SD instance from "lab" to "Lab", and left that out of its IXFR. A later IXFR deleted "Lab", was refused, and its four serials came as one AXFR.

**Cause.** A delta's deletions are matched byte for byte, and a PTR keeps its case.

**Fix.** `HeldSpellings` gives each deleted PTR the spelling that is held, before the leader proposes the delta.

**Test.** `EverySerialTest.whenServicesWereRespeltWithoutAWordInTheJournal`.

**Cost.** One more read of each name that loses a PTR.
