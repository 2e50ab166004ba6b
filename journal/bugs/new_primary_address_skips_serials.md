# A primary's new address skipped serials

Script: `new_primary_address_skips_serials`. Found by the independent check of recovery.

**How it showed.** After `primary add` with the renumbered primary's address, six serials arrived as one step.

**Cause.** A new address has the zone compared whole, and that took only an AXFR.

**Fix and cost.** As for [a new key](new_primary_key_skips_serials.md).

**Test.** `EverySerialTest.atANewAddress`.
