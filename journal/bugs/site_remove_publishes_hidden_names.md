# `site remove` published a site's hidden names

Script: `site_remove_publishes_hidden_names`. Found by the review of the limits that 0.5.0 admitted.

**How it showed.** Headquarters' resolver could reach a zone that a ship hid. After `site remove ship`, a shop read its records.

**Cause.** The order always opened the suffixes that came back, though headquarters cannot know what was hidden there.

**Fix.** A suffix stays closed if a resolver lies above or within it, or a primary or a catalog names a zone within it. The command says so.

**Test.** `OrderReachIT.aRemovedSitesSuffixStaysClosedBehindAResolverAndOnlyAWideTokenOpensIt`. For catalogs, `CatalogTest.aMemberUnderAnotherIslandsSuffixIsKnownToWaitThere` tests only the question that the route asks.

**Cost.** Such a headquarters needs one `publish --suffix` for each removed site. Until then it answers for those names only to its own hosts.

**Rejected.** Always closing: with no way to fetch the names nothing can leak, and the manual promises that headquarters then answers for them. Hiding the suffix by a pattern: a later zone or site of that name would be hidden with no order.

## What an independent check then tried

An independent check removed a site of a headquarters with no resolver, and its suffix opened with no alarm. With a resolver, both suffixes of another site stayed closed, also through `publish --suffix .`, a restore and `resume --all`. Headquarters answered its own hosts meanwhile, and a site got the names once the suffix was opened.
