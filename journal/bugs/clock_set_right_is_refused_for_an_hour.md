# A fast clock that is set right looks slow for an hour

Script: `clock_set_right_is_refused_for_an_hour`. Found by the independent check of delayed changes. The mend of fast clocks brought it.

**Cause.** `ClockLeads` keeps an address's lead for an hour, whatever follows. A timely update then counts as late by that lead, and is refused if another changed its name in that time.

**Fix.** One such update cannot be told from one that was delayed by just the lead. So a lead is forgotten at the second in a row that looks timely. If the lead is 30 s or less the two must come 2 s apart, since a stall frees its datagrams together.

**Cost.** The first update after the correction is still refused if another has changed its name within the old lead. Two updates in a row that are each delayed by just the lead make the gateway forget it.

**Test.** `ResentUpdateTest.aClockThatIsSetBackIsBelievedAtItsSecondUpdate`, and the burst in `aFastClockThatHasShownItsLeadIsDatedByThat`.
