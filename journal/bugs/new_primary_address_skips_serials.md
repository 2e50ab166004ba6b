# A primary's new address skipped serials

Script: `new_primary_address_skips_serials`. Found by the independent check of recovery.

**How it showed.** After `primary add` with the renumbered primary's address, six serials arrived as one step.

**Cause.** A new address has the zone compared whole, and that took only an AXFR.

**Fix and cost.** As for [a new key](new_primary_key_skips_serials.md).

**Test.** `EverySerialTest.atANewAddress`.

## What an independent check then tried

An independent check gave a signing Knot primary a new address. Every serial reached the origin and a subscriber at 0.5.0, and BIND, Knot and NSD secondaries followed. A small gateway that was killed three times during 400 such steps went on by IXFR each time, and ended equal to its subscriber.
Nothing needed changing.
