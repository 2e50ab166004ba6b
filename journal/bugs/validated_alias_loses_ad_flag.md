# An alias that Unbound had validated had no AD

Script: `validated_alias_loses_ad_flag`. An independent check of 0.7 found it.

**How it showed.** Unbound set AD for a mail host's own CNAME set, whose target was in a provider's unsigned zone. The gateway did not.

**Cause.** As in [the same case with BIND](signed_alias_of_unsigned_host_loses_ad.md), the alias was marked by the flag of its whole chain.

**Fix.** A trusted resolver is also asked for the CNAME.

**Cost.** One more query for each alias, with `--trust-ad` only.

**Test.** `ValidationTest.aSignedAliasOfAnUnsignedHostHasAdForItselfAlone`.
