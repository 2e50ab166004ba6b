# A keyless secondary was admitted on any link

Script: `keyless_secondary_is_admitted_on_any_link`. Found by the independent check of connectors.

**How it showed.** `[fe80::53%office]` was admitted without a key. A machine with that address on another link copied a hidden zone.

**Cause.** `Server.isAt` dropped the scope of both addresses, and `ReturnAddress` never gave a datagram's. So a NOTIFY from another link passed for the primary's too.

**Fix.** A link-local source must have come by the interface that the address names. `--no-key` refuses a link-local address that names none.
The DNS ports name that interface, through `Scopes`. The first attempt asked the machine in `isAt`, which the state loop calls, and `ArchitectureTest` refused it.
Java's addresses are equal whatever their scopes, so a primary's two addresses and the clients of `ServedClients` are now compared as text.

**Tests.** `LinkLocalServerTest`, and `UdpSocketTest.aLinkLocalSenderKeepsItsLink`.

**Cost.** A keyless secondary that was added by a link-local address without an interface is refused until it is added again. Each gateway must know the link by that name.

**Other comparisons, read and left as they are.**

| where | why |
|---|---|
| `lookup_networks` | It refuses an interface, so it promises no single link. |
| limits for each address | Two machines would share one allowance. |
| an address's inbox | Two machines would share it, as hosts behind one NAT do. A link's name and number differ between gateways, so a key that held either would split a client's inbox. |
| a neighbour's link addresses | Bundles are judged by their keys. One address on two links only misleads the choice of where to send. |

## What an independent check then tried

An independent check read the change and ran the script, which passed. It did not try a secondary that 0.5.0 had added.
Nothing needed changing.
