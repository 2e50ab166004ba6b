# A checkpoint lacked second copies long after there was room (L8)

Found by a seed of the simulation. No loss was shown.

**Cause.** A fetched checkpoint gets its second copies from the check that follows it. If the disk was full then, the next check came ten minutes later, or an hour for each gigabyte.

**Fix.** `Scrubber` checks again as soon as there is room. While there is none, nothing can hold the copies.

**Test.** `DamagedFolderTest.secondCopiesThatFoundNoRoomAreMadeOnceThereIsSome`.
