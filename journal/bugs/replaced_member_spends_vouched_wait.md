# A replaced member spends a vouched folder's wait

Script: `replaced_member_spends_vouched_wait`, in `checks/known/` (K9). Found by the independent check of the last repairs. **Open.**

**How it shows.** A member that was replaced is started beside an old folder that was vouched for. The voter that missed some updates starts next, and the one that has them 3.5 s later. An acknowledged name is then denied. Version 0.3.0 does the same.

**Cause.** [The wait for objections](vouched_node_spends_its_wait_alone.md) begins once a majority runs of the voters that any running peer names, even if that list is older than the node's own. The repair that added this stays, since without it a sound gateway could wait for ever.

**A fix to try.** Count a peer's list only if it is not empty, and that peer has committed past this log's latest change of voters.
