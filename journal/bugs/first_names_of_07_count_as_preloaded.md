# A host's first name from 0.7 counts as preloaded

Script: `first_names_of_07_count_as_preloaded`. Found by the independent check of held names. 4e555b16f refused names here too. **Open.**

**Cause.** Version 0.7 gives each host's first ticket the weight 0, which now means a preload. Such names never give way at a full resolver. With as many hosts as `--max-names`, every new name is refused.

**Plan.** `Turn.isOrdered` can test the level too. Stored rows cannot be told apart, so a report of use could demote one unless an order is known. Nothing was tried.
