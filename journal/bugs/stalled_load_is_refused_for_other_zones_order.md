# Orders that changed nothing of a zone got its changes refused

Scripts: `stalled_load_is_refused_for_other_zones_order` and `dry_run_refuses_slow_clocks_update`. Found by the independent check of delayed changes. The rule of one date for every late change brought both.

**How it showed.** `signer | curl -T -` was refused because another job loaded another zone. After `zone load --dry-run`, a slow clock's update of an untouched name failed.

**Cause.** Every order overtook every other. That is cheap only for a client with a stamp, which can show that it waits. And each order was noted as a change of its whole zone as it began.

**Fix.** An order without a stamp is judged by the zone that it names. A dry run changes no zone.

**Cost.** One more row for each order. An order that is refused still counts as a change of its zone.

**Test.** `LastChangesTest.anOrderWithoutAStampIsOvertakenOnlyInItsOwnZone`. The dry run has only its script.
