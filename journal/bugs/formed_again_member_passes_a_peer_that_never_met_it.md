# A member that was formed again passed a peer that had never met it

KL3, with no script. It was a known issue of 0.5.0, and is mended in part.

**How it showed.** A and B had each run with C, but never together. B and C saved a write. B's machine was lost and formed again with the same epoch. With C down, A and B went on without the write.

**Cause.** Only a peer that had heard B itself could object.

**Fix.** Greetings carry the folders that their sender knows, so A learns of B from C. A second founding also has other runs than the first, however high it counts.

**Test.** `OneFolderTest.aMemberThatIsFormedAgainIsRefusedByAPeerThatOnlyHeardOfIt`, which fails without the fix.

**Cost.** About 40 bytes in a greeting for each peer.

**What is left.** A has never run, B is lost with its config and formed again within six hours, and C is down. A and B then hold exactly what they would at a first start without C. The expected failure is `aMemberThatIsFormedAgainMakesNoMajorityWithOneThatNeverRan`.

| rule that would close it | why it was not taken |
|---|---|
| The first election waits for every member. | An island could not begin with a machine missing. `formed_again_member_outvotes_saved_update` requires that it can. |
| The first election needs the member that chose the epoch, which is never formed with `--epoch`. | That script begins without this very member. |

Any rule that lets two different pairs begin fails when the member that they share is formed again in the same way. [Two rules were later tried](../limits-without-a-fix.md#a-member-that-is-formed-again-beside-one-that-never-ran). [A third mended it](formed-again-beside-a-member-that-never-ran.md).

## What an independent check then tried

An independent check read the change, and found no fault. It did not try it on real gateways.
