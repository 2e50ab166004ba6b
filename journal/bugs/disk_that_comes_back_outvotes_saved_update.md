# A disk that came back after a refill outvoted a saved update

Script: `disk_that_comes_back_outvotes_saved_update`. Found by the independent check of the core.

**How it showed.** C started without its disk and was refilled. A crashed during the copy, and B and C saved an update. Later A and C's first disk made a majority without it.

**Cause.** A's consent barred the earlier folder only at another address. A knew nothing of the new folder until that ran.

**Fix.** C names the new folder when the checkpoint is offered, and copies only once a majority has that name on disk. A refilled log also begins with all that its node knew of its peers. See [the design](../one-folder-for-a-member.md).

**Tests.** The three `OneFolderTest.aDiskThatComesBack...`. Two fail without the fix. The third holds that a consent alone locks nobody out.

**Cost.** A refill needs its majority until the offer, and takes one more round trip. An earlier folder that returns once the copy has begun must be refilled, so on three gateways it needs both others.

## What an independent check then tried

An independent check brought the disk back 34 times, and all three gateways then gave the saved serial within about 8 s. Under load, on three and five gateways, it mixed power cuts, `vouch`, empty folders and broken-off refills: none of 3,236 saved updates was lost, no serial went back, and nobody was locked out. A refill beside peers of 0.5.0, a power cut in the switch, member changes, a salvage and a restore worked too. The fault was still there if the mistaken disk was from before the upgrade (`folder_of_05_lets_returning_disk_outvote_update`).
