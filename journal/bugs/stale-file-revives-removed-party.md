# A stale file of several parties revived a removed one

A lead from reading 0.5.0, with no script. A test showed it.

**How it showed.** `party add` with an earlier export of two entries entered a party that had been removed since, with its old keys.

**Cause.** Only a whole export with `--replace-keys` was checked against removals.

**Fix.** The order is refused. A removed party comes back from a file of its own.

**Test.** `FleetOrdersTest.aStaleFileOfSeveralPartiesRevivesNoRemovedOne`, which fails without the fix.

## What an independent check then tried

An independent check gave a stale file of two entries and a stale whole export, with and without `--replace-keys`, and the first also with `--local`. Each was refused. The entry in a file of its own was taken.
