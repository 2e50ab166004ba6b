# A short outage let silent types starve names again

Script: `short_outage_lets_silent_types_starve_names`. Found by the independent check of the mends for outside names.

**How it showed.** After a resolver's outage of 6 s, a sound name that failed briefly kept its old address for about a minute.

**Cause.** [An earlier mend](resolver_confirms_gateways_own_answer.md) had a failing name's looks leave no type out, so that they would see a gateway's denial. Silent types then filled the queries of failing names.

**Fix.** That part is undone. `EchoWatch` has since come to find a gateway's denial on the side.

**Test.** `OutsideTest.typesThatNeverReplyHoldUpNoAddressAfterAnOutage`, seen to fail without the fix.

**Cost.** The echo of a name that lacks types may be noticed a look later.

## What an independent check then tried

An independent check ran the script, which passed. A name that Unbound or BIND only echoed from the gateway was still marked stale.
