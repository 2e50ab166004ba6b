# AF_XDP took queries from a VLAN

An independent check of 0.5.0 found it. Script: `xdp_takes_vlan_queries`.

**How it showed.** The reply left with no tag, and never arrived.

**Cause.** The tag had been moved out of the frame, where an XDP program cannot see it.

**Fix.** The filter leaves to the sockets every source that the host's routes put behind another interface. It is assembled again within a second of a change of routes.

**Test.** `XdpIT.aSourceThatTheHostReachesByAnotherInterfaceIsLeftToTheStack`. It fails without the fix.

**Cost.** A few instructions for each route, up to 256 in a family. Sources behind wider routes than those go by the sockets. The speed was not measured again.

**Ways not taken.** Refusing an interface that strips tags would refuse nearly all. The kernel's own route lookup for XDP needs forwarding to be on.

**What is left.** A VLAN that IPv4 reaches only by another routing table, as in a VRF, is not seen.

## What an independent check then tried

An independent check ran the script, also with 300 more routes in each family. It then added default, blackhole and unreachable routes to the running gateway, and a new network behind the VLAN. Every query from the VLAN was answered.
