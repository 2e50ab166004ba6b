# Wildcards missed after `resume --no-wait`

Script: `no_wait_leaves_wildcards_missing`. Found by the independent check of the fixes of restores.

**How it showed.** Names under a wildcard or a DNAME missed for as long as a site was away.

**Cause.** Own suffixes stayed uncharted, whatever the operator said.

**Fix.** After `--no-wait` their claim is `VOUCHED`, under which only denials wait. A forgotten suffix that `--except` names still misses.

**Test.** `UnknownSitesTest.onTheOperatorsWordAWildcardAnswersForAllButTheForgottenSite`.

**Cost.** A wildcard answers for a forgotten site that the operator does not name, as at 0.5.0. The backup cannot tell such a name from any other under the wildcard.
