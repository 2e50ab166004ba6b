# A fast clock that is set right looks slow for an hour

Script: `clock_set_right_is_refused_for_an_hour`. Found by the independent check of delayed changes. The mend of fast clocks brought it. **Open.**

**Cause.** `ClockLeads` keeps an address's lead for an hour, whatever follows. A timely update then counts as late by that lead, and is refused if another changed its name in that time.

**Plan.** One such update cannot be told from one that was delayed by just the lead. Forget the lead after two that look timely and come seconds apart. Nothing was tried. The mend stays, since what it prevents is a lost change.
