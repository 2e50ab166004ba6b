# A withdrawn record kept AD after its signature had expired

Script: `expired_signature_keeps_ad_flag` (J17). The journal admitted it, and an independent check of 0.7 showed it.

**How it showed.** Mars held a TLSA record and lost its link. The owner withdrew the record, and its signature expired. Mars went on giving it with AD.

**Cause.** The mark of a validated name had no time.

**Fix.** The mark holds the signatures' expiry, and each lookup compares that with the clock. A name is refreshed before then. See [the options](../ad-flag.md).

**Cost.** A second query for each validated reply, and a change on the links for new signatures. An island at 0.7 still ignores the time.

**A failed attempt.** The first version looked for dnsjava's class of signature records, and found none, since the gateway parses such data itself.

**Test.** `ValidationTest.eachTypeLosesAdWhenItsOwnSignatureExpires` and `withNoSignatureSeenAdLastsUntilTheAnswerIsStale`.
