# Two primaries that spell a name differently stayed behind

Script: `primaries_that_differ_in_case_stay_behind`. Found by an independent check.

**How it showed.** BIND keeps the case of a pointer's target, and Knot folds it. Once Knot had lagged, `primary-behind` stayed although it had loaded the same file.

**Cause.** `Check.replace` passed over a difference of case or TTL only if the primary was not in doubt.

**Fix.** It always does.

**Cost.** A primary that went back, and differs at our serial only in TTLs, raises no alarm. The zone keeps its TTLs until they change or a newer serial is compared whole.

**Test.** `ChangedSourceTest.anAddressThatLaggedMayFoldTheCaseOfNames`.
