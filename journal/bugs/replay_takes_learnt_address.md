# A replayed bundle took a neighbour's learnt address

Found by an independent check.

**How it showed.** It was found by reading: any authentic bundle from an unlisted address replaced the last such address. Reading also showed that any edit of the addresses forgot those of all parties with none listed.

**Cause.** A tag covers the frame alone, so a recorded probe is valid for ever. The edit compared an empty list with null.

**Fix.** A report that confirms a packet cannot be a recording, so its address is kept (`ProvenAddresses`). Probes still go there, and once it is heard again, everything does. An edit forgets only the parties whose list changed.

**Tests.** `UdpConvergenceLayerTest.aLearntAddressOutlivesReplaysAndOtherNeighboursEdits`.

**Cost, and what was rejected.** A replay still costs one silence, and the replayer gets copies of sealed bundles, which count against a cap. Creation times are not under the tag, and 0.5 answers no challenge. Sending to both addresses at once would have doubled each reply after a NAT's new port.

## What an independent check then tried

An independent check read the change, and ran sites with learnt addresses through restarts and changes of the lead. It did not try a replay on real processes.
