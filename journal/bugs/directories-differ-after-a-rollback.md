# Directories never agreed after a rollback

Known bug KW2. Found by the simulation, in seeds 5104074 and 4002322.

**How it showed.** After all disks of an island went back, the islands' directories differed for good.

**Cause.** There were four. The first is that of seed 5104074 on 185f5fcb. The others came from reading, and tests showed them.

| cause | fix |
|---|---|
| A party that heard a suffix's first deed after a later one never recorded its giver among the title's islands. The deeds themselves agreed. | The offer names the holder. |
| A giver's second deed of one generation passed for a repeat. | A deed that is news is taken and logged. |
| Two givers' deeds for one offer tied. | The giver's name breaks the tie. |
| Two other statements of one subject and version tied. | The one with the greater bytes replaces the other. |

**Fix.** See the table.

**Test.** The three tests of `DeedsTest` that hear two deeds in both orders, and `FleetOrdersTest.allAgreeOnTwoPlansOfOneVersion`. Each fails without the fix.

**Cost.** A name in each offer.

**What remains.** A party at 0.5 keeps the rival that it heard first. By reading, a tie also stays if the rivals are parts of two orders that begin with different subjects.

## What an independent check then tried

An independent check moved a suffix in a federation of this version and 0.5.0, with either as the authority. All four parties recorded the same islands for its title. The rules for rival deeds and statements were only read.
