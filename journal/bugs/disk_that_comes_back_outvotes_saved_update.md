# A disk that came back after a refill outvoted a saved update

Script: `disk_that_comes_back_outvotes_saved_update`. Found by the independent check of the core.

**How it showed.** C started without its disk and was refilled. A crashed during the copy, and B and C saved an update. Later A and C's first disk made a majority without it.

**Cause.** A's consent barred the earlier folder only at another address. A knew nothing of the new folder until that ran.

**Fix.** C names the new folder when the checkpoint is offered, and copies only once a majority has that name on disk. A refilled log also begins with all that its node knew of its peers. See [the design](../one-folder-for-a-member.md).

**Tests.** The three `OneFolderTest.aDiskThatComesBack...`. Two fail without the fix. The third holds that a consent alone locks nobody out.

**Cost.** A refill needs its majority until the offer, and takes one more round trip. An earlier folder that returns once the copy has begun must be refilled, so on three gateways it needs both others.
