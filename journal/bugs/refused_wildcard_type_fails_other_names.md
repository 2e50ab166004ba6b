# A wildcard's refused type failed names that exist

The independent check of answers found it, and `refused_wildcard_type_fails_other_names` showed it. A refused version gave `*` an AAAA record. The AAAA lookup of `www`, which is NODATA in both versions, then missed through a blackout.

**Cause.** [The type's mark](primary_behind_denies_new_type.md) stood at the wildcard's parent, for all names below.

**Fix.** The mark stands at the wildcard itself. A name that a wildcard answers is looked up under that wildcard's name. A third form of the mark was proposed, but it would also have covered the wildcards further down.

**Cost.** A wildcard's denial of a type finds its encloser once more. A verdict that an island at 0.7 has sent does not name its wildcard, so it denies the type. There were no failed attempts.

**Tests.** `PrimaryBehindTest.norAreTheTypesThatItAdds` and `CaveatsTest.aWildcardsLackingTypeMissesOnlyWhereThatWildcardAnswers`.
