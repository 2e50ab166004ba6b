# A restore called a resolver that had been replaced

Script: `restore_calls_replaced_resolver`. Found by an independent check of 0.5.0.

**How it showed.** After `resume`, Earth sent its hosts' names to the backup's resolver, and served a stranger's answers.

**Cause.** `resume` listed the resolver's zone, but not its address.

**Fix.** It lists the address. No resolver was called before `resume`, so that is in time.

**Test.** `OrderReachIT.resumeShowsAllThatTheBackupPutsBackInForce`.

**Cost.** None.

## What an independent check then tried

An independent check restored a headquarters with a resolver for the root, and `resume` listed its address. In a rerun of the script, the replaced resolver got no query.
