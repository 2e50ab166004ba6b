# A short network admitted strangers

Script: `short_network_admits_strangers`. Found by the check of clients and access.

**How it showed.** `lookup_networks` had `10/8`, `172.16/12` and `192.168/16`, as the manual spells them. `check` passed, the site's own hosts were refused,
and over a million public addresses could look up.

**Cause.** `InetAddress.ofLiteral` puts missing bytes in the middle, so `192.168` is 192.0.0.168. `Network` then masked off the bits past the prefix without a word.

**Fix.** `Network.of` adds missing bytes at the end. It refuses what could mean two things: a short address with no prefix, bits set past the prefix, and an IPv6 scope,
which was ignored.

**The same mistake elsewhere.** `primary add`, `secondary add`, `init --host` and every address in a config read `192.168.1` as 192.168.0.1. They now go through
`Addresses.host`, which wants four numbers.

**Tests.** `AccessTest.aShortNetworkLacksItsLastBytes` (without the fix, `10/8` did not hold 10.4.0.7), `aNetworkThatCouldMeanTwoThingsIsRefused` and `AddressesTest`
(nothing was refused). The script now has 3 of 3 hosts answered, and 0 of 2 strangers.

**Cost.** A config with a network such as `192.168.1.7/24`, or an address such as `127.1:53`, is now refused with its line, and must be put right before an upgrade.

## What the independent checks tried

The independent check put 17 lists of networks into a running gateway's config, short, mapped and malformed ones among them, and asked from six addresses. Each list admitted just the addresses that it named, or was refused with its line while the last good one stayed in force. `primary add` refused the address `127.5`.
