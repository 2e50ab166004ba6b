# Names that were held before the upgrade lost the search guard

The independent check of answers found it, and `names_held_before_upgrade_lose_search_guard` showed it. With both islands upgraded, a search list led to a wildcard's address that 0.7 had withheld.

**Cause.** The guard [needs a note in the verdict](../search-lists.md#in-08-only-a-known-wildcards-answer-is-withheld). A held verdict was sent again only when its records changed.

**Fix.** Before its first reply, an upgraded origin or hub marks every subscription to its whole zones. The verdicts that differ are sent, as after any change. The row `WILDCARDS_NOTED` says that this was done.

**Cost.** Each subscription is looked at once, and each wildcard's verdict crosses the link once more. Until it has come, the name has no guard. Guarding every unmarked name meanwhile was not built: it would fail [real names](miss_fails_held_name_that_begins_with_it.md) for as long as the source runs 0.7. There were no failed attempts.

**Test.** `UnmarkedWildcardTest`.
