# `restore --replace` took a full disk for a damaged folder

Found by the independent check of the core (`restore_takes_full_disk_for_damage`), on 47f2fd86d. It said that part of a sound folder was lost, and demanded `--leap`. That gives up the folder's record of serials and hidden zones.

**Cause.** Reading the folder writes a checkpoint, and every failure counted as damage.

**Fix.** A failed write, or any failure with under 64 MiB free, refuses the command and names the full disk.

**Cost.** A folder that really is damaged needs that much room before it can be replaced.

**Test.** `FullDiskIT.aRestoreTakesNoFullDiskForADamagedFolder`.
