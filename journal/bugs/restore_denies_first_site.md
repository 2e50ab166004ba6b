# A restored island denied the names of its first site

Script: `restore_denies_first_site`. Found by the listing of known bugs (KW8).

**How it showed.** After `resume` in a blackout, headquarters gave NXDOMAIN for a site that had joined after its backup.

**Cause.** Only a backup that showed a fleet raised any doubt.

**Fix.** A restored authority with no fleet denies none of its own names until one neighbour has returned its statements, or until `resume --no-wait`. Names that exist answer, wildcards too, and publishing does not wait.
Waiting for all neighbours would let one dead party keep every typo pending. Doubting wildcards would stop local names in a blackout.

**Test.** `UnknownSitesTest.aForgottenFirstSiteIsNotDeniedBeforeANeighbourOrTheOperatorSpeaks`.

**Cost.** At a restored authority whose folders are lost, absent names get tickets for a round trip, or through a blackout until the order that the alarm names.

**What is left.** The first neighbour may have missed the join, and a wildcard answers for the site meanwhile. After `--no-wait`, other islands' whole replicas deny a forgotten site that neither the operator nor a replaced folder names. E20 has that order publish at once.

**A changed check.** Seed 6 then broke `P5_LOCAL_NAMES_AT_ONCE`, which allows no miss even of an absent name. See [what came of that](restored_authority_breaks_search_list_in_blackout.md).

## What an independent check then tried

The script passed, and a neighbour at 0.5.0 was enough to end the wait. In a blackout an independent check got answers for names that exist, absent types, wildcards, aliases and a local zone. But absent names get SERVFAIL, so `host`, `nslookup` and `dig +search` stopped at the first entry of a search list, and failed for a name that exists (`restored_authority_breaks_search_list_in_blackout`). `resume --all --no-wait` ended that with no link, and resumed nothing that had been left out.
