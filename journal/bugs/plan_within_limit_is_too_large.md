# A plan within the stated limit was refused as too large

Script: `plan_within_limit_is_too_large`. Found by the check of other checks' suspicions.

**How it showed.** `plan replace` with 96,000 contacts was refused. The stated limit is 100,000.

**Cause.** The command sends the plan as JSON, about 180 bytes a contact, and every JSON body was limited to 16 MiB.

**Fix.** A plan or a federation, which only an administrator may send, has 48 MiB. With the longest names and numbers, 100,000 contacts take about 34 MB. `party add` had the same fault, and has the same cure.

**Test.** `DirectoryIT.aPlanOfTheMostContactsIsTakenAndCanBeReplaced`.

**Cost.** Such a call may hold three times as much memory.

**An independent check reports:** "a plan of 99,994 contacts was taken, crossed a relay, reached a 0.3.0 island whole, and outlived a restart of the relay."
