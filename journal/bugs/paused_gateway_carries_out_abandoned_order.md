# A paused gateway carried out an abandoned order

Script: `paused_gateway_carries_out_abandoned_order`. Found by the independent check of the core.

**How it showed.** A `zone remove` lay in a paused gateway's socket. The operator gave it elsewhere and added the zone anew. The gateway went on, and removed the new zone.

**Cause.** Nothing looked whether an order's client was still there.

**Fix.** The router looks before every order, and again at the end of its body. Updates look before each batch. A deadline in the request was rejected, as it needs the client's clock and helps no other program.

A gateway can see only a close that has reached it. A change can still be late if the pause falls between the look and the log, if the close is lost, or if it waits behind more than a batch of updates.

**Test.** `AbandonedCallTest`.

**Cost.** A client that closes its sending side before the reply is refused.

## What an independent check then tried

An independent check saw the script pass, and ordinary orders and large zone loads work as before. For updates, a paused gateway noticed a close through nginx, over HTTP/2, and over TLS with and without its closing alert. The DNS port has no such look.
