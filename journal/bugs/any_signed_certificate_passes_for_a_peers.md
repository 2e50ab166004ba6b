# Any certificate of a supplied authority passed for a peer's

Part of KS11, with no script. It was a known issue of 0.5.0.

**How it showed.** With an authority under `trusted`, its certificate for a printer or another island could send and receive on the peer port.

**Cause.** Only the signatures and dates were checked.

**Fix.** A certificate that is neither the node's own nor listed must name a gateway or a host of `[members]`. Both ends check it.

**Test.** `PeerTrustTest`, whose three strangers are taken without the fix.

**Cost.** With an authority, a new member must be in the others' configs before it can join. With any `trusted` list, an edit of `[members]` renews the peer connections.

**Not taken.** Accepting only gateways' names would shut out other services on a gateway's host too. But authorities usually certify hosts, and those certificates would have stopped working.

## What an independent check then tried

An independent check upgraded three gateways of 0.5.0 whose certificates an authority had signed. Those that named the gateways went on working, and those that named no member were refused. But nothing warned of that before the switch, so that island stopped with no way back (`upgrade_with_own_certificates_stops_island`).
