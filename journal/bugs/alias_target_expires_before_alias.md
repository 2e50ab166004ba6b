# An alias's new target expires before the alias

Script: `alias_target_expires_before_alias`. Found by the independent check of the core.

**How it shows.** A held alias is pointed at a held name that has been idle for weeks. That name is dropped days later, and the alias misses. Version 0.3.0 has it too.

**Cause.** An origin says nothing of a target that is subscribed already, so its time of last use stayed.

**Fix.** From format 4, an alias in a reply counts as a use of the chain that it leads to (`Expiry.useTarget`). It needs nothing of the origin.

**Test.** `NamesInUseTest.aMovedAliasRenewsATargetThatWasHeldAlready`, directly and through a new alias.

**Cost.** One lookup for each alias in a reply. A target can outlast its alias by up to 45 days.

**An independent check of the fix reports:** "The script passes. No variations were run."
