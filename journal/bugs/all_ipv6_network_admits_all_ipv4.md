# `::/0` admitted every IPv4 address

Script: `all_ipv6_network_admits_all_ipv4`. Found by the check of other checks' suspicions.

**How it showed.** With `lookup_networks = ["127.0.0.0/8", "::/0"]`, a host at 198.51.100.7 was answered, by DNS and by HTTP.

**Cause.** `Network` keeps IPv4 in `::ffff:0:0/96`, and `contains` compared only the bits under the prefix.

**Fix.** It compares the families too. A network that is written within `::ffff:0:0/96` is still an IPv4 network.

**Test.** `AccessTest.aNetworkHoldsOnlyAddressesOfItsOwnFamily`. Without the fix, `::/0` held 198.51.100.7. The script now gets `REFUSED` and 403.

**Cost.** One more comparison for a lookup. A site that relied on `::/0` for IPv4 must list `0.0.0.0/0` too.

## What the independent checks tried

The independent check tried `::/0`, `::/1`, `0/0` and mapped networks on a DNS port that took both families. No network admitted an address of the other family.
