# A silent resolver held up connections between members

A lead from reading the code of 0.5.0. It has no id and no script.

**How it showed.** With host names under `[members]`, a new connection waited for the resolver, though the peer's address was known. An attempt is closed after 2.5 s, and a lookup can take longer to fail.

**Cause.** `PeerConnection` looked the name up in each attempt. The fence already kept the last address, and looked it up in the background.

**Fix.** Both use `PeerAddresses`. Only a name that has never resolved is waited for.

**Test.** `TlsNetworkTest.aSilentResolverHoldsUpNoConnectionToAPeerThatWasFoundBefore`, which fails without the fix. It was not tried with a real resolver.

**Cost.** A peer that has moved is dialled at its old address for up to 2 s more, and at least once.

## What an independent check then tried

An independent check ran `named_members_change_addresses` on real gateways, which still found each other at their new addresses. A silent resolver was not tried.
