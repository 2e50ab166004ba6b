# A second table for one secondary dropped the first

Script: `second_secondaries_table_drops_first`. It has no id. Found by the independent check of the clients.

**How it showed.** Two `[[secondaries]]` tables had one address, and a zone each. `check` and `form` took the file. The first zone was refused to that secondary, with no alarm. That breaks X19.

**Cause.** Each table becomes an order, and a second order about one address replaces the first. Only `[[primaries]]` were checked for repeats.

**Fix.** `ExistingDns` refuses a repeat in all three kinds of table. Two `[[resolvers]]` for one zone had the same fault.

**Test.** `MendedConfigTest.aSecondTableForOneSecondaryOrOneResolversZoneIsRefused` failed without it. The script passes.

**Cost.** A config with such a repeat must be mended before the upgrade.

**A way not taken.** Joining the tables. They may name different keys, and a secondary has one.

## What an independent check tried

An independent check wrote one address and one zone in several spellings, and each repeat was refused. Another port or a zone below was taken. A gateway that was formed with a repeat no longer starts, as the cost says, but the changelog's steps for upgrading do not mention it.
