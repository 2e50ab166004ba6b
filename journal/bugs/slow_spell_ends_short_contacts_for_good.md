# A slow spell ended a short contact for good (KC1)

Script: `slow_spell_ends_short_contacts_for_good`. Found by an independent check.

**How it showed.** After 40 s at 2.4 kbit/s, nothing left in any later contact of 4 s.

**Cause.** At the lowered rate no datagram fitted a contact, and only traffic could raise the rate.

**Fix.** A datagram is given at most three quarters of a contact, so one always fits. A lowered rate is tested by the clock (`RateDoubt`): a near hop sends four packets at once, and starts afresh if they cross in the time of one. 300 kB arrived 24 s after the spell.

**Tests.** `OutdatedLessonTest.shortContactsOutliveASlowSpell`.

**Cost, and what was rejected.** Up to three lost packets for each test, and a new search if a policer lets the burst pass. The usual trial needs 64 packets, or ten minutes at the floor. One at the plan's rate would offer a thin modem 750 kB each time.

## What an independent check then tried

An independent check read the change and ran its script on real processes, where it passed. It tried no other input.
