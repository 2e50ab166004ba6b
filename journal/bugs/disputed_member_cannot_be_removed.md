# Members could not be changed while the zones were in dispute

Found by the independent check of the cluster's fixes. The fix of [K28](k28-wrong-member-beside-a-copy.md) caused it.

**How it showed.** Two gateways differed about a held name. `member remove` failed after 30 s, and both went on refusing every lookup.

**Cause.** A change of members waits until a fence read has shown the present voters. A dispute about zones withholds every view, so that read was refused.

**Fix.** `Fence.readVoters` runs the same rounds, but needs only a quorum and gives only the voters. A change of members uses it, and so does the read that seals one. Its probes are ordinary ones on another channel, so no message changed.

**Test.** `AstrayTest.removingTheWrongOneOfTwoEndsTheRefusal`, in the cases where the zones differ.

**Cost.** None for lookups. Which member goes is the operator's choice.

**An independent check reports:** "In disputes about zones I removed a wrong leader of two, and a dead and then a wrong member of three, which all held, but `member add` and `replace` under a wrong leader made the new member answer the wrong record for 4 s."
