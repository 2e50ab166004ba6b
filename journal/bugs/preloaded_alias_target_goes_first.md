# A full resolver dropped the targets of preloaded aliases first

Script: `preloaded_alias_target_goes_first`. Found by the check of existing DNS servers.

**How it showed.** Five preloaded names were aliases. One host's junk pushed their targets out before any of its own names.

**Cause.** A target is known only when the resolver has replied, and was then wanted with no turn, which ranks as the heaviest.

**Fix.** From format 4, the command that stores an alias wants the names that it leads to, at the alias's own weight.

**Test.** `OutsideTest.theTargetsOfAPreloadedAliasOutlastOneHostsJunk`. Without the fix only the first alias is left.

**Cost.** One lookup for each stored verdict. A target keeps its weight after its alias has moved on, until it goes as unused.

## What the independent checks tried

The independent check only read this change, and saw that it waits for format 4.
