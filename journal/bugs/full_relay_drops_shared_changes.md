# A nearly full relay dropped shared changes

Script: `full_relay_drops_shared_changes`. Found by the independent check of full disks.

**How it showed.** Two subscribers were behind a relay with 100 MiB free. Once room and links were back, 30 updates came at one serial in 15 s, with idle links and no alarm. With 0.7 they took 20 s in all.

**Cause.** [Refusing by steps](../refusing-by-steps.md) left out the addressees of a multicast packet for whom there was no room, and confirmed the packet. Its sender let it go, so only the end-to-end timer sent it again, one batch for each wait.

**Fix.** A packet is kept for all of its addressees or for none. The relay names each refused flow. The sender splits those addressees off into their own queues, which wait or go round the relay, and the rest still travel as one. `Progress.apart` logs the split, so that all gateways of an island make the same one.

**Test.** `ShortOfRoomTest.sharedChangesThatARelayRefusesStayWithTheirSender` and `absentIslandsHoldUpNoneThatShareTheirChanges`.

**Cost.** The sender stores and sends a copy for each refused island. A logged command has one more field, in format 8. A sender at 0.7 does not split, and nor does a relay that is itself 128 MiB under its mark. Behind such a sender, an absent island holds up those that share its packets until there is room, as it did with 0.7.

**What lost.** Refusing with no split was judged by reading: it would bring that wait back for every sender. No attempt failed.
