# A later authority gave out a removed site's number

Script: `later_authority_reuses_removed_sites_number`. Found by the independent checks of 0.5.0.

**How it showed.** An authority that was formed from an export chose the number for `site add`.

**Cause.** Retired numbers were rows of the island that had applied the removal.

**Fix.** Each is a mark among the versions of the directory, such as `"retired-5 luna" = 0`. Rows of format 5 become marks at the next change of the directory.

**Test.** `FleetOrdersTest.anExportHasTheRetiredNumbersAndThoseOfFormat5`, which fails without the fix.

**Cost.** One line of an export for each removed party.

**Rejected.** A table of its own in the export, since a party at 0.5 refuses a file with an unknown table.

## What an independent check then tried

An independent check ran the script, which passed. A number that 0.5.0 had retired became a mark after the upgrade, and was not given out. An island at 0.5.0 was formed from an export with such a mark, and worked.
