# A new site began below the last serial of its suffix

Found by the independent check of moves, with the script `new_site_starts_below_its_suffixs_serial`.

**How it showed.** Headquarters withheld the site's zone under `older-serial`.

**Cause.** A site's zone is there before its papers, and `Taking` passed over a zone that had no digest to compare.

**Fix.** `OwnSerials.takeOverLate` moves such a zone past the papers' serial, under their ceiling. A signed zone waits for its signer.

**Test.** `StandingTest.aZoneThatIsAddedBeforeItsPapersPassesARemovedZonesSerial`. No test has the signed case.

**Cost.** The step counts as an update, so the next load needs a fresh export.

## What an independent check then tried

An independent check updated and killed a site before its papers came. The zone moved past the old serial, kept the update, and stayed above it after a rebuilding. A signed zone waited for its signer, and was served after a load. Its alarm wrongly said that the island had been restored.
