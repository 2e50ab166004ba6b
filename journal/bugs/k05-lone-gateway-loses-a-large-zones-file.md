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

## Twins that never go

"What has no fix" above took the lack of room as given. But the gateway chose it: it deleted its twins in order to take more updates. It now refuses those updates instead, and the whole lost file is mended.

- A checkpoint counts, and the log is cut, only once its twins and the copy of its manifest are durable.
- The reserve grows by one checkpoint on an island of one or two, so refusals begin while the next twins still fit.
- A founding makes its twins at once, where they used to come 10 s after the first start. So does an island that shrinks to two, which had none until its next checkpoint.
- Parity is deleted, with its test: about 250 lines. It only stood in for missing twins.

**The spare may still go.** The first plan kept it too. But it holds the log back and pins old tables, so a full disk could free nothing, and the twins cover all that it did.

**A trap.** A compaction that frees space first writes new tables, and each then needs a twin. One that took all the room would leave none for the checkpoint that releases the old tables. So it is given up at half of the room.

**Tests.** In `LargeZoneFileTest`, `soItDoesIfTheWholeFileIsLost` and `soDoesASalvageThatComesBeforeAnyStart` were expected to fail on 0.4.0. Three more cover the reserve, a checkpoint with no room, and an island that shrinks.

**Cost.** Such an island refuses updates when it has one checkpoint's size more free space than before, and its twins stay.
