# Damage to a large zone's file costs a lone gateway everything since its backup

K5. Found when the list of known bugs was tried.

**How it showed.** One bit goes bad in a large zone's file while the gateway is stopped. It does not answer again, and `salvage` refuses the folder, so an acknowledged update of another zone is lost too.

**Cause.** The checkpoint shares that file with its spare, and a salvage can do without history only. [The rest of this bug](damaged_history_loses_lone_gateway.md) is mended.

**Fix.** A member that its peers could not refill keeps a *twin* of each file of its newest checkpoint: a real copy, not a link. It is made before the checkpoint counts, and checked with the checkpoint's own regular check, which also gives a founding its twins. A start that finds a file damaged puts the twin in its place, and `salvage` reads the twin. That mends zones and tables alike, with nothing lost and no operator.

**A way not taken.** Salvaging all but the damaged zone or rows. It loses acknowledged data by design, and tickets, keys and feed positions refer to each other, so a state without some rows could answer wrongly.

**Tests.** `LargeZoneFileTest.aLoneGatewayMendsItUnaided`. `DamagedFolderTest.eachFileInTurnGivesRightAnswersOrARefusalWithAnAlarm` no longer lets a lone gateway refuse for a table. `aLoneGatewayIsSalvagedWithoutItsDamagedHistory` now deletes the twins first, as it would otherwise need no salvage.

**Cost.** On an island of one or two, the checkpoint takes twice the disk, and each new file of it is written twice, which a backup waits for. A disk that is short of room has no twins, and then the old limit holds: `aLoneGatewayWithNoRoomForSecondCopiesKeepsASavedUpdate` is expected to fail. The damaged bytes then exist nowhere else.

## What the independent checks tried

The independent check flipped a bit in a zone's file, a table and a file of large values, under a running gateway and after a power cut, and the gateway mended unaided. It also cut the power seven times under load, five of them while a twin was being written, beside a gateway of 0.3 and twice going back to 0.3. No sampled update was missing.
