# A partial replica of an `arpa` zone denies its private names

Script: `arpa_zones_private_names_are_denied`. It has no id. Found by the independent check of the clients that read. It is open.

**How it showed.** Earth kept the PTR of 10.0.0.1 in the zone `in-addr.arpa.`. Mars held that zone name by name, and denied the name from its built-in zone.

**Cause.** The built-in zones take the private names of every partial root or `arpa` zone.

**Why it is not mended.** Two promises meet. To learn of the name, Mars would have to ask for it, and D7 says that private names never cross the link. Every private name would also miss in a blackout.
Left to try: the origin's list could name each built-in apex below which such a zone has records. Subscribing to the zone, or keeping those records in `10.in-addr.arpa.`, avoids the fault.
