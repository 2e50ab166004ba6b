# A neighbour's IPv6 address ended a gateway without IPv6

Script: `ipv6_neighbour_kills_gateway`. Found by the check of the operator's tools.

**How it showed.** After that edit of `[neighbours]`, the process ended within seconds of each start.

**Cause.** Sending to an address of another family throws an unchecked exception, and the link caught only `IOException`.

**Fix.** The link raises `cannot-send` for it. The station had the same mistake. The fence already caught it, and the emulator sends only to its own lab.

**Test.** `UdpConvergenceLayerTest.anAddressOfAFamilyThatTheMachineLacksRaisesAnAlarm`, which threw without the fix.

**Cost.** None.

## What the independent checks tried

The independent check read the change and ran the script. The gateway raised `cannot-send` and kept running.
