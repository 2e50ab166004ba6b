# `vouch` refused a folder that a start would mend

Found by the independent check of the core (`vouch_refuses_folder_that_its_twin_mends`), on 47f2fd86d. A lone folder was copied off a failing disk, with one bad bit in a checkpoint. `vouch` said that it "cannot be used", which sends the operator to `salvage`.

**Cause.** Only a start tried the three ways to mend a folder. `vouch` and `skip` opened it without them.

**Fix.** All of them call `DataFolder.mend`. It cost nothing.

**Test.** `DamagedFolderTest.vouchMendsACheckpointFromItsSecondCopy`.
