# A subscriber skipped serials when a suffix was opened ahead of its long papers

Found by seed 41002563, at 66cdebb3.

**Cause.** A zone that is listed ahead of its papers gets a sequence far beyond the giver's. A subscriber that has the version with which the strand began takes it for the holder's first, and asks for no tail. That holds only if the strand began at the holder. Abridged papers, or an earlier stay, can tell the holder of an older strand, so a replica of serial 1093 passed for 1124.

**Fix.** A zone that goes on in such a strand is listed one sequence further. Its subscribers first ask the givers for their tails, and then take what they have for the first version.

| other option | why not |
|---|---|
| Only list it one further. | Tried first. Every serial arrived, but the replica was then dropped and its history began again. |
| Always ask the giver. | An island that is replaced is often switched off. |
| List it at the sequence that abridged papers name. | It leaves the strand of an earlier stay. |
| Serve nothing before the papers. | It would end the whole kind, but papers can be lost for good, and opening the suffix is then the only way out. |

**Test.** `CarriedReplicaTest.norDoesASuffixThatIsOpenedAheadOfItsLongPapers`.
