# A resolver whose interface was down stopped every gateway

Script: `lost_link_local_resolver_kills_island`.

**How it showed.** An island's resolver was its router, as `[fe80::53%eth0]:53`. The interface lost its address, and a host missed an outside name. The leader exited with "Invalid IP address literal", and so did the next.

**Cause.** `Server.socket()` parsed the stored text at each use, on the state loop. `InetAddress.ofLiteral` looks pure, but for a scope it asks the machine about the interface.

**What else did so.** The same method had three more callers. One was the command `primary add`, which compared the old primary with the new, so members whose interfaces differed would have disagreed on it. The others took a NOTIFY and renewed a secondary's key.
A search of the subjects for name lookups, interfaces, properties, the environment, the time zone and unseeded randomness found nothing more. `Updater` and `HeapShare` read the heap's size, but only to refuse a request before it is proposed.
`SettingsWatch` writes one small file from the state loop. It is no subject, and it survives a failed write.

**Fix.** The state holds only text, and compares it. `SocketDialer` parses it on the request's own thread, where a failure counts as the server's. Two rules in `ArchitectureTest` forbid those calls, and files, in the subjects.

**Way not taken.** Catching the exception in `Server.socket()` would have left a command's result to the machine.

**Tests.** `LostInterfaceTest`: without the fix both of its tests throw `IllegalArgumentException`. `ArchitectureTest.nothingOnTheStateLoopAsksTheNetworkOrTheMachine` names `Server`.

**Cost.** A primary at the same link-local address on another interface now counts as another server, so its zone is compared whole once.
