# A capped link dropped the last fragment

Script: `capped_link_drops_last_fragment`. Found by an independent check.

**How it showed.** A change of 2 kB never arrived, and used up the cap.

**Cause.** All fragments left at once, to two addresses, which is more than a sender may be ahead of its record.

**Fix.** Under a cap the pacer releases one datagram at a time, each after the record has caught up.

**Tests.** `RealLinkTest.aCapAdmitsEveryFragmentThoughEachGoesToTwoAddresses`.

**Cost, and what was rejected.** Under a small cap, a log entry for each fragment.

## What an independent check then tried

An independent check ran the script three times on busy cores. Twice it passed, in 14 and 28 s. Once its set-up failed, as the first small change took over 60 s, and that was not traced.
