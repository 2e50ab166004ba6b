# A periodic comparison first applied another history's IXFR

Script: `audit_applies_other_historys_ixfr`. Found by the independent check of the clients.

**How it showed.** BIND was put back and passed our serial while the gateway was off. The gateway served a mixture of both histories, and blamed the primary.

**Cause.** `Check.audit` took the serials up to its copy unchecked, and came before the comparison of the last step.

**Fix.** The steps to a copy are always checked against it. See [the rule](../trusting-a-primarys-ixfr.md).

**Cost.** A comparison that finds new serials reads both versions once more.

**Test.** `ChangedSourceTest.norIsItWhenAComparisonIsDue`.
