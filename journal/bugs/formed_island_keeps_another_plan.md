# An island that was formed from an export kept a shorter plan

Script: `formed_island_keeps_another_plan`. Found by the independent check of [the same fix for taking an island back](taken_back_island_keeps_another_plan.md).

**How it showed.** Luna was removed, Mars was formed from an export, and Luna was added again. Earth then had 6 contacts and Mars 2, at the same version.

**Cause.** An export leaves out the contacts of absent parties but has the plan's version, so Mars passed over the real statement.

**Fix.** An island or relay that is founded from an export takes the statement of that version, if it only adds contacts. One that would take a contact away is still passed over, since an operator may have added that contact to the file, and the site may depend on it.

**Test.** `OrdersTest.aPartyThatIsFoundedFromAnExportGetsTheContactsThatItLeftOut`. Without the fix the plans differ.

**Cost.** One small row.

## What the independent checks tried

The independent check repeated the script, also with one-way contacts and fractional times, periods and delays. Both islands ended with the same plan. It did not try a relay.
