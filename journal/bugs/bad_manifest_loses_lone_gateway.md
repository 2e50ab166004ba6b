# One bad bit in the manifest loses a lone gateway that is short of disk

Script: `bad_manifest_loses_lone_gateway`. Part of K5. Found by the independent check of the cluster's fixes.

**How it showed.** A lone gateway under `disk-nearly-full` has no spare checkpoint. One bad bit in its checkpoint's `manifest` stopped it for good, and `salvage` refused the folder, though every other file was sound.

**Cause.** Twins and parity cover the files that the manifest lists, but not the manifest.

**Fix.** `Parities` keeps a copy of the manifest, which stays on a full disk. A start that cannot read the manifest writes it again from the copy. It does so only if every file that the copy lists is sound, so a copy that is left from another checkpoint at the same position does not count.

**Test.** `LargeZoneFileTest.aLoneGatewayWithNoRoomMendsItsManifestEachTime`, with a bad bit and with a lost file.

**Cost.** On an island of one or two, each checkpoint writes and syncs one more small file.

**Limits.** `salvage` does not use the copy, as it does not use parity, so start the gateway once first. `LargeZoneFileTest.soDoesASalvageThatComesBeforeAnyStart` is expected to fail, as `salvage-ignores-manifest-copy`. Damage to the manifest and to another file of the same checkpoint at once needs the spare.

**An independent check of the fix reports:** "A lone gateway that was short of disk started with its update after each of 8 cases of a damaged, empty or lost manifest, also damaged while it ran, after a restore and after an upgrade from 0.3.0."

**Later.** The copy of the manifest is now [one of the twins](k05-lone-gateway-loses-a-large-zones-file.md#twins-that-never-go), which never go. `salvage` reads it, and a start mends the manifest and other files together.
