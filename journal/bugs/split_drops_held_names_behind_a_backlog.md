# A split drops held names behind a backlog

**Fixed.** Script: `split_drops_held_names_behind_a_backlog`. Found by an independent check of 0.5.0.

**How it showed.** A held name was dropped as its zone was split, and not sent again in that contact.

**Cause.** The drop went at once, and the new subscription waited behind all other requests.

**Fix.** `ReplyWriter.revisit` subscribes the name in the same reply.

**Test.** `WantedNamesTest.aSplitSendsTheNewVerdictWithTheDrop`.

**Cost.** Moved names go ahead of bulk requests.

## What an independent check then tried

An independent check ran the script on real processes. The held name was answered in the outage.
