# HTTP on `0.0.0.0` also listened on IPv6

Script: `http_on_ipv4_also_listens_on_ipv6`. Found by the check of other checks' suspicions.

**How it showed.** With `http = "0.0.0.0:8053"`, the port answered on every IPv6 address, where a site with only IPv4 rules leaves it unfiltered.

**Cause.** Jetty opened a socket of the default family, and Java binds that to `::` for `0.0.0.0`. The DNS port already chose its family.

**Fix.** `Families.of` chooses the family from the address, for the DNS port, the HTTP port, and the peer port, which had the same mistake.

The link's and the station's sockets are left as they were. They also send, and a link on `0.0.0.0` reaches an IPv6 neighbour through that same socket.

**Tests.** `theIpv4WildcardTakesNoIpv6`, in `ApiServerTest` and in `TlsNetworkTest`. Without the fix, the connection to `::1` was taken. In the script it is now refused.

**Cost.** A site whose clients reached `0.0.0.0` over IPv6 must write `[::]`.

## What the independent checks tried

The independent check listed a gateway's sockets with `http` and `peer` on `0.0.0.0`, and both ports were on IPv4 alone. The TCP workers' probe sockets, on ephemeral UDP ports, still took both families.
