# A key that was narrowed was revoked whole

Script: `narrowed_key_is_revoked_whole`. It has no id. Found by the independent check of the clients.

**How it showed.** Under an unrelated `bad-config`, a token and a key were narrowed from `*.earth.` to `a.earth.`. Both were then refused for `a.earth.` too. With no fault, widening a token ended its upload with 403. That breaks O8.

**Cause.** `Grant.includes` compared patterns by their text. And under `bad-config`, a credential was dropped unless one of its two grants included the other.

**Fix.** Patterns are compared by the zones that they choose. Under `bad-config`, a credential keeps what both grants allow, so one that gains a zone and loses another keeps the rest too.

**Test.** Two cases of `AccessTest` failed without it. The script passes, also with `--widen`.

**Cost.** None.

## What an independent check tried

An independent check read the comparison for the root, nested wildcards and grants that share nothing, and ran the script with and without `--widen`. It found no fault.
