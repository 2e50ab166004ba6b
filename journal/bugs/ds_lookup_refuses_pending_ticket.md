# A DS lookup had another host's ticket refused

Script: `ds_lookup_refuses_pending_ticket`. Found by the independent check of the fixes to denials, which caused it.

**How it showed.** `mars. DS` went to Earth's failing resolver while `mars. A` waited for Mars. When the resolver gave up, both tickets were refused.

**Cause.** One name was awaited from two zones, and a refusal ends all of a name's tickets.

**Fix.** The parent is asked only once the child's side is known, as it was before.

**Test.** `partial.MissesTest`. Without the fix it asks the root while Mars is still awaited.

**Cost.** A third island needs both islands' replies for a DS set.
