# `resume` did not show that names would be shared again

Script: `resume_hides_that_names_are_shared_again`. An independent check of 0.7 found it.

**How it showed.** Sharing was ended after a backup, and the island was restored. `resume` and `resolver list` looked the same as for a resolver that shares nothing. So the operator saw no missing order, and another island was sent every outside name.

**Cause.** Both listed only a resolver's zone and address.

**Fix.** Both add "(names are shared)" and "(AD is trusted)" to the address. `GET /v1/admin/resume` has `share` and `trust_ad`.

**Cost.** None.

**Test.** `ResolverCommandTest`, and `ValidatedNamesIT` for the running gateway.
