# `resume --no-wait` denied a forgotten site

Found by the independent check of zones and names, on real processes, with the script `no_wait_denies_forgotten_site.py`. It is part of KW8.

**Cause.** It freed whole zones, denials included.

**Fix.** Own suffixes are uncharted under `awaits-joins`, and requests for absent names are parked.

**Test.** `UnknownSitesTest.aResumeThatDoesNotWaitDeniesNoNameOfAForgottenSite`.

**Cost.** See [the rule](../cuts.md#cost).

## What an independent check then tried

An independent check resumed a headquarters with `--no-wait` while one site was away. Another site got published names, and its tickets for absent ones ended when the first site was back. But names that exist in hidden and local zones got NXDOMAIN while absent ones waited, which tells them apart (`no_wait_tells_hidden_names_apart`).
