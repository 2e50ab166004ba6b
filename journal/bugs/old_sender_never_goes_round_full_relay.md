# A sender at 0.7 never goes round a nearly full relay

Script: `old_sender_never_goes_round_full_relay`, in `checks/known`. Found by the independent check of full disks. **It is open.**

**How it showed.** Earth ran 0.7, and the nearer of its two relays ran 0.8 with 100 MiB free. Mars had 56 of 101 serials after 60 s, while the other way was idle. With all at 0.7, or all at 0.8, Earth went round the relay. Nothing is lost, and the relay raises `disk-full`.

**Cause.** Version 0.7 goes round only a silent neighbour. Since [refusing by steps](../refusing-by-steps.md), the relay answers probes with `NoRoom`, which 0.7 reads as a plain answer. It also reports the 32 packets that it takes at a time.

**Plan.** Let a probe say that its sender reads `NoRoom`. Once it has refused a flow of a neighbour that has not said so, a relay takes nothing from it and answers no probe, until it has room. It should do so only if the plan gives that neighbour another way, or it would cut off all behind it.

**Why it is open.** No mend was built, for lack of time. Leaving probes unanswered would not be enough, by reading: each report of kept packets is a sign of life too. The plan changes the link's frames, and needs a test with a sender that acts as 0.7.

**Cost of the plan.** A byte in each probe. Misses of a sender at 0.7 would take the slower way too.
