# A failing query for A held back the whole name

Script: `failing_address_query_blocks_whole_name`. Found by the independent check of the clients.

**How it showed.** An alias whose target the resolver could not reach never came, nor did the other types of a name whose A failed.

**Cause.** `Inquiry` ended the look when A failed.

**Fix.** After an error for A it asks for CNAME, and if that gets a sound reply it goes on. A new name is taken without A only if it has other records.

**Test.** `OutsideTest.aFailingAddressHoldsBackNoAliasAndNoOtherType`, seen to fail without the fix.

**Cost.** One more query for each failing look.

**What is left.** Silence for A still ends the look, since a dead resolver would otherwise cost two timeouts for each name.

## What an independent check then tried

An independent check ran the script, which passed, and found two faults that 0.5.0 lacks. A working alias loses its address when it moves to a name whose A fails (`failing_address_ends_working_alias`). And 8 s of errors for A answer a ticket with `unknown_type` (`brief_address_failure_ends_ticket`).
