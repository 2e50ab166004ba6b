# An unheard zone is still refused if its new owner also has the root

Found by the independent check of the fixes to moves and loads. The fix of `move_of_unheard_zone_refuses_tickets` left it open: it shows before that fix too. Version 0.3.0 was not tried.

**Promise.** T8 and O4.

**How it showed.** Earth had `.`, and added the zone `lab.` in a blackout. Mars took `.` and `lab.` in one order. A pending ticket for `www.lab.` was answered `refused`. If Mars takes only `lab.`, it stays pending.

**Harm.** Small, as the case is rare: a wrong refusal that ends tickets. It is not `unheard-zone-under-a-zone`, since Mars has no zone above.

**Cause.** `Successions.isBare` (Successions.java:243) does not wait if the new owner has the suffix above. Under a catch-all the suffix is not inner (`isInner`), so no zone above could answer, and waiting would blank nothing.

**Repeats.** 2 of 2 by the script, and once with three islands and other suffixes. The control passes.

**Fix.** `isBare` also holds if the suffix is still one, and only catch-alls are above it. The script is `move_with_the_root_refuses_unheard_zone`.

**Test.** `MovingZoneTest.anUnheardZoneBelowTheRootIsAwaitedOnlyIfItsSuffixBarsTheRootZone`. Without the fix it gets REFUSED.

**Cost.** Names in no zone under such a suffix miss until the old island is heard, or the new one adds a zone at the suffix.

**An independent check of the fix reports:** "Its script passes, and when the root with a resolver and three suffixes moved in a blackout, the new island still resolved outside names and every wait ended once the old island was heard. The only change seen from before the fix is its stated cost, that a name under a new suffix with no zone misses until then and is not refused; keep the fix."
