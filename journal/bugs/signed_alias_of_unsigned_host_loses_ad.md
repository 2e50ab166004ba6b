# A signed alias of an unsigned host had no AD

Script: `signed_alias_of_unsigned_host_loses_ad`. An independent check of 0.7 found it.

**How it showed.** A mail host was an alias in a signed zone, and its target was unsigned. BIND set AD for the CNAME query, and the gateway did not. So a client that follows RFC 7672 used no DANE.

**Cause.** An alias was marked by the reply for A, whose flag speaks for the whole chain.

**Fix.** A trusted resolver is also asked for the CNAME. If that query fails, an unchanged alias keeps its mark.

**Cost.** One more query for each alias, with `--trust-ad` only.

**Test.** `ValidationTest.aSignedAliasOfAnUnsignedHostHasAdForItselfAlone`.
