# A zone that came back missed for good at restored subscribers

Found by seed 30500124, at 5c5f8c0e.

**Cause.** A restored island passed a suffix back before its long papers had come, so its own papers gave the zone sequence 0. Their abridged form made the kept copy current, and the whole ones then renumbered it from 17 to 0, like a zone that was added early. Restored subscribers had shown sequence 3, and withheld it. No answer was wrong.

**Fix.** Papers never renumber a zone backwards. The first try was to tell a kept copy from an added one by its noted first version, but a kept copy has that too once it is current.

**Test.** `OddMovesTest.norDoLongPapersThatHaveLostTheSequenceTakeItBack`.
