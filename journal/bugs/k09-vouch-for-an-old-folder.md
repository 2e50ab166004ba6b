# An old folder counted once it was vouched for

K9. Found by reading the manual.

**How it showed.** We reproduced it in a simulation. A and B saved updates while C was down. B was put back to an older copy and vouched for. B and C elected a leader before A, which knew better, had spoken, and the updates were lost.

**Cause.** `vouch` never changed what peers remember, so A would have objected, but nothing waited for it. There were two more gaps. A peer whose own folder was untrusted said nothing of what it remembered. And a folder that a peer had exposed could be vouched for again, as its own alarm advised.

**Fix.** A vouched node takes no part in the log until each other member has accepted its start, or for 5 s with a majority running. Peers tell what their logs remember even if those are untrusted copies, since an old memory is still true. A folder that peers have shown to be old or wrong is marked, and `vouch` refuses it and points to `salvage`. A lone gateway has no peers, and works as before.

**Test.** `DiskFaultTest.anOldFolderIsRefilledThoughItWasVouchedFor`, with A intact and with A moved too. Both fail without the wait.

**Cost.** The first start after `vouch` takes 5 s more while a member is down.

**What no evidence reaches.** If every member that knows better stays down, the operator's word stands. That is what the command is for.

## What the independent checks tried

The independent check vouched for an old folder among running peers of 0.3, and it was refilled. It found that a vouched node which was started ten seconds before the others used up its wait alone, and then denied an acknowledged name (`vouched_node_spends_its_wait_alone`).
