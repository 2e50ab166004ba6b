# A sender at 0.7 never goes round a nearly full relay

Script: `old_sender_never_goes_round_full_relay`. Found by the independent check of full disks.

**How it showed.** Earth ran 0.7, and the nearer of its two relays ran 0.8 with 100 MiB free. Mars had 56 of 101 serials after 60 s, while the other way was idle. With all at 0.7, or all at 0.8, Earth went round the relay. Nothing is lost, and the relay raises `disk-full`.

**Cause.** Version 0.7 goes round only a silent neighbour. Since [refusing by steps](../refusing-by-steps.md), the relay answers probes with `NoRoom`, which 0.7 reads as a plain answer. It also reports the 32 packets that it takes at a time.

**Fix.** A relay that refuses a packet asks its sender whether it reads `NoRoom`, by a frame that 0.7 ignores. After three unanswered questions and two round trips, it takes nothing from that neighbour and answers no probe (`OldSender`). It does so only if the plan takes the neighbour to every island within a minute as soon without it. That way may have failed, so the relay tries again after five minutes, or twenty round trips.

A byte in each probe would have cost every capped link, full relay or not.

**Cost.** The sender raises `link-silent`, as it does for a full relay at 0.7. If its other way is down, its misses can wait for that pause. A hub never falls silent, since it needs its own acknowledgements.

**Tests.** `OldSenderTest` has the timing. Only the script has a sender at 0.7: Mars now gets all 101 serials, nearly all by the far relay.
