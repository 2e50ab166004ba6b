# Damage to a large zone's file costs a lone gateway everything since its backup

K5. Found when the list of known bugs was tried.

**How it showed.** One bit goes bad in a large zone's file while the gateway is stopped. It does not answer again, and `salvage` refuses the folder, so an acknowledged update of another zone is lost too.

**Cause.** The checkpoint shares that file with its spare, and a salvage can do without history only. [The rest of this bug](damaged_history_loses_lone_gateway.md) is mended.

**Fix.** A member that its peers could not refill keeps a *twin* of each file of its newest checkpoint: a real copy, not a link. It is made before the checkpoint counts, and checked with the checkpoint's own regular check, which also gives a founding its twins. A start that finds a file damaged puts the twin in its place, and `salvage` reads the twin. That mends zones and tables alike, with nothing lost and no operator.

**A way not taken.** Salvaging all but the damaged zone or rows. It loses acknowledged data by design, and tickets, keys and feed positions refer to each other, so a state without some rows could answer wrongly.

**Tests.** `LargeZoneFileTest.aLoneGatewayMendsItUnaided`. `DamagedFolderTest.eachFileInTurnGivesRightAnswersOrARefusalWithAnAlarm` no longer lets a lone gateway refuse for a table. `aLoneGatewayIsSalvagedWithoutItsDamagedHistory` now deletes the twins first, as it would otherwise need no salvage.

**Cost.** On an island of one or two, the checkpoint takes twice the disk, and each new file of it is written twice, which a backup waits for.

## With no room for twins

A disk that is short of room has no twins, so one bad bit still cost everything since the backup.

**Fix.** Each of those files also gets parity, which is small enough to stay: the XOR of every sixteenth block of 4 KiB, and a checksum of each block. A start that finds a file damaged, and no twin, writes the bad blocks again in place. It writes nothing unless each comes out with its checksum, and the manifest then judges the whole file.

**Tests.** `LargeZoneFileTest.aLoneGatewayWithNoRoomForSecondCopiesKeepsASavedUpdate`, which was expected to fail before, and `ParityTest`. `aLoneGatewayIsSalvagedWithoutItsDamagedHistory` deletes the parity as well as the twins.

**Cost.** On an island of one or two, each new file of a checkpoint is read once more, and so is each file in the regular check. The parity takes at most 64 KiB and a thousandth of each file.

The manifest itself was left out, which was [a bug of its own](bad_manifest_loses_lone_gateway.md).

**What has no fix.** A file that is lost whole, or damaged in two blocks of one column, on a disk with no room for twins. More parity would mend more, but only a copy of the same size mends the loss of a whole file, and there is no room for that. `soItDoesIfTheWholeFileIsLost` is expected to fail. `salvage` does not use parity, so start the gateway once first.

## What the independent checks tried

The independent check flipped a bit in a zone's file, a table and a file of large values, under a running gateway and after a power cut, and the gateway mended unaided. It also cut the power seven times under load, five of them while a twin was being written, beside a gateway of 0.3 and twice going back to 0.3. No sampled update was missing.

**An independent check of the fix reports:** "On a nearly full disk, parity mended 60 KiB of a zone's file and a bit in a store table, MANIFEST and CURRENT. A bad bit in the checkpoint's own manifest still loses the gateway, and salvage refuses it (bad_manifest_loses_lone_gateway)."
