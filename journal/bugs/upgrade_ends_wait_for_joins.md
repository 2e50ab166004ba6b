# An upgrade ended the wait for joins

Script: `upgrade_ends_wait_for_joins`. It has no id. Found by the independent check of [the mend that caused it](site_added_while_joins_are_awaited_ousts_another.md).

**How it showed.** A headquarters that 0.5.0 had restored was upgraded under `awaits-joins`, and then denied a forgotten site's names.

**Cause.** With no stored range of new numbers, every party passed for a newcomer, so nobody was awaited.

**Fix.** With no range, nobody is a newcomer.

**Test.** `ForgottenJoinsTest.aWaitThatAnEarlierReleaseBeganGoesOn`.

**What is left.** By reading, such a headquarters still gives out low numbers after `--no-wait`.
