# Damage to a large zone's file costs a lone gateway everything since its backup

**Open.** K5.

**How it shows.** One bit goes bad in a large zone's file while the gateway is stopped. It does not answer again, and `salvage` refuses the folder, so an acknowledged update of another zone is lost too.

**Cause.** The checkpoint shares that file with its spare, and a salvage can do without history only. [The rest of this bug](damaged_history_loses_lone_gateway.md) is mended.

**Test.** `simulation.KnownBugsTest.damageToALargeZonesFileCostsALoneGatewayNoUpdateOfAnotherZone`. A damaged table of the present state has no test of its own.
