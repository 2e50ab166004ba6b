# A site that was added again stayed behind

Script: `site_added_again_stays_behind`. Found by the independent check of the fixes to joins.

**How it showed.** A running site was removed and entered again. It was heard, but went on denying a new name.

**Cause.** The removal dropped its sessions, and nothing told it so.

**Fix.** `EndedSessions` keeps each session that a removal ends, and has its end sent when the island is in the directory again. The manual names the alarms that the site comes back with.

**Test.** `FleetOperatorTest.aRunningSiteThatIsRemovedAndAddedAgainSubscribesAgain`, which fails without the fix.

**Cost.** One small row for each feed of a removed island, kept until it returns and read at each change of the directory. In the script the change takes about a minute: the removal forgets the address of the site, so headquarters raises `cannot-send` until it hears from it.

## What an independent check then tried

An independent check ran the script, and the same with a site that had only fetched a name. Both got the change. The second was listed as behind until headquarters heard from it.
