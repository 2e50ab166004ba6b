# A replaced member spends a vouched folder's wait

Script: `replaced_member_spends_vouched_wait` (K9). Found by the independent check of the last repairs.

**How it showed.** A member that was replaced is started beside an old folder that was vouched for. The voter that missed some updates starts next, and the one that has them 3.5 s later. An acknowledged name is then denied. Version 0.3.0 does the same.

**Cause.** [The wait for objections](vouched_node_spends_its_wait_alone.md) begins once a majority runs of the voters that any running peer names, even if that list is older than the node's own. The repair that added this stays, since without it a sound gateway could wait for ever.

**Fix.** All three gaps came from guessing, by some list of members, when a majority was running. Any list may be old, so the wait now uses none for that. The node starts Raft at once, but acts only on pre-votes, which bind nobody. The first vote, request for a vote or append that reaches it shows that Raft itself has a majority, and begins the 5 s. They begin again when a peer comes that was not seen in the last 10 s. The mark of `vouch` stays until the node has a leader.

**A way not taken.** Counting only the lists of peers that have committed past this log's last change of voters. A greeting carries the *committed* voters, and after a restart those can be older than the ones that the peer's log elects by, so by reading the node could again have waited for ever.

**Tests.** `DiskFaultTest.aMemberThatWasReplacedDoesNotSpendTheWaitOfAnOldFolder` ended in "nodes disagree" without the fix. `norDoesAMajorityThatRanOnlyForAMoment` passed before too, and guards the new rule.

**Cost.** While a member is down, the first start after `vouch` waits 5 s from the last peer's start, and holds elections in vain meanwhile.

## What the independent checks tried

The independent check vouched for one, two and all three folders of an island, the first two with a member down. A leader came within about 5 s each time, and no sampled update was missing. It did not try an old folder.
