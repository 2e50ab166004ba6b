# `resume --no-wait` denied a forgotten site

Found by the independent check of zones and names, on real processes, with the script `no_wait_denies_forgotten_site.py`. It is part of KW8.

**Cause.** It freed whole zones, denials included.

**Fix.** Own suffixes are uncharted under `awaits-joins`, and requests for absent names are parked.

**Test.** `UnknownSitesTest.aResumeThatDoesNotWaitDeniesNoNameOfAForgottenSite`.

**Cost.** See [the rule](../cuts.md#cost).
