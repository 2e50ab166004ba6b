# A relay that lost its store after its first plan had ended stayed mute

Script: `wiped_relay_with_old_plan_stays_mute`. Found by the check of links, feeds and misses.

**How it showed.** The relay started again from its federation file, whose plan had run out. It sent nothing, and no message passed it again.

**Cause.** Only the relay's own notice of a new life made a neighbour offer its statements again, and it had no contact on which to send that.

**Fix.** A neighbour that falls silent is sent the whole log of statements, once in each silence and again when the log grows (`Gossip.remind`). Custody sends it until it is reported. An island does this from format 4.

**Test.** `LostStateTest.aWipedRelayWhosePlanHasRunOutLearnsTheNext`. Without the fix, the update never reached Tharsis.

**Cost.** Each unplanned silence costs one copy of the compressed log, ahead of bulk while the silence lasts, if any statement has ever been made. A neighbour that is sent nothing, or is reached only by a one-way link, is never found silent, and so gets no reminder.
