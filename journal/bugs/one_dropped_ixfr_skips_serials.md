# One dropped connection merged serials

Script: `one_dropped_ixfr_skips_serials`. Found by the independent check of the clients.

**How it showed.** The connection for an IXFR was closed with no reply, and six serials came as one AXFR.

**Cause.** `Check` answered every failure of an IXFR with an AXFR, and applied that as one step.

**Fix.** A copy is [reached by its steps](new_primary_key_skips_serials.md). It takes their place only after three IXFRs have given no delta, with a reply from the primary between each two.

**Tests.** `EverySerialTest.whenOneConnectionGetsNoReply` and `whenTwoIxfrsAreRefused`.

**Cost.** The failure still costs an AXFR.
