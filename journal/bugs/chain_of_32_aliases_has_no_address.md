# A chain of exactly 32 aliases had no address

Script: `chain_of_32_aliases_has_no_address`. Found by the check of the cluster's core.

**How it showed.** The answer was NOERROR with the aliases alone, though only a chain of over 32 may be cut.

**Cause.** `Walk.follow` compared the limit with the count of names, which is one more than that of aliases.

**Fix.** The walk reads the name that the 32nd alias leads to, and stops only if that is an alias too. Commands follow the new rule from format 4.

**Test.** `ResponderTest.aChainIsCutOnlyAfterItsLastAllowedAlias`. Without the fix the address is missing.

**Cost.** None.

## What the independent checks tried

The independent check only read this change, and saw that commands walk as before until format 4.
