# A set with two TTLs made the island skip serials

Script: `nsds_mixed_ttls_lose_serials`. Found by the independent check of the clients.

**How it showed.** NSD's file gave one address a TTL of its own. The gateway refused the IXFR, and took the same records by AXFR as one step.

**Cause.** A copy lowers a set's TTLs, and a step did not.

**Fix.** `Route` lowers them too. It also makes each step from the versions before and after it, so the primary's wording no longer matters.

**Cost.** Such an IXFR still costs an AXFR, against which its steps are checked.

**Test.** `EverySerialTest.whenASetHasTwoTtls`.
