# Wildcards missed after `resume --no-wait`

Script: `no_wait_leaves_wildcards_missing`. Found by the independent check of the fixes of restores.

**How it showed.** Names under a wildcard or a DNAME missed for as long as a site was away.

**Cause.** Own suffixes stayed uncharted, whatever the operator said.

**Fix.** After `--no-wait` their claim is `VOUCHED`, under which only denials wait. A forgotten suffix that `--except` names still misses.

**Test.** `UnknownSitesTest.onTheOperatorsWordAWildcardAnswersForAllButTheForgottenSite`.

**Cost.** A wildcard answers for a forgotten site that the operator does not name, as at 0.5.0. The backup cannot tell such a name from any other under the wildcard.

## What an independent check then tried

An independent check ran the script, which passed. A site's suffix that was left out with `--except` missed under a wildcard, also after a kill, and answered once the site was back. But `--no-wait` for one suffix let the wildcard of another, whose order was only saved, answer for a forgotten site. After a further mend those names missed, with the orders in either sequence.
