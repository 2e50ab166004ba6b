# `hide` did not name all that stayed readable

It has no script. Found by the independent check of the fixes of leaks and rights.

**How it showed.** There was no `NOT hidden` line for a host that a wildcard answers, or for a published zone below a hidden one. Another island read both.

**Cause.** `Exposure` looked only for names that exist, and only in the zones at or above a pattern.

**Fix.** It also looks for the wildcard at the closest name that exists, unless another zone lies between, and for published zones below the pattern.

**Test.** `OrderReachIT.hideAlsoNamesAWildcardsZoneAndAZoneBelowAHiddenOne`.

## What an independent check then tried

An independent check only read this change. It saw no fault.
