# `salvage` said nothing of a damaged ticket journal

Script: `salvage_is_silent_on_damaged_tickets`. Found by the independent check of the fixes to storage.

**How it showed.** One bit of a lone gateway's journal went bad. `salvage` listed no damage, and 50 tickets then gave 404.

**Cause.** It folded what was left of the journal, and never asked whether that was all.

**Fix.** It says so before it acts, and `--json` has `tickets_damaged`. The tickets in a damaged record have no other copy.

**Test.** `FoundingIT.aSalvageSaysThatTheTicketJournalIsDamaged`, which fails without the fix.

**Cost.** None.

## What the independent checks tried

The independent check read the repair and ran its script again, which passed. It tried no further variant.
