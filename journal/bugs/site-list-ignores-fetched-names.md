# `site list` ignored fetched names

Found by the independent check of 0.5.0.

**How it showed.** A site that lacked only changes to fetched names counted as current.

**Cause.** Only feeds were counted.

**Fix.** A site is behind while changes to its names wait to be written, or while it is silent and a reply is unacknowledged. An earlier attempt counted only replies, and none is written once a site is found silent.

**Test.** `FleetOperatorTest.soIsASilentSiteThatLacksAChangeToAFetchedName`, with a change before and after the silence is found. Both fail without the fix.

**Cost.** The lag is dated by the site's last message, which may be before the change.

## What an independent check then tried

An independent check changed a fetched name while its site was off, and between planned contacts; the site was listed in both cases. A change to another name of that zone listed it too. But if the change was sent into a failing link and headquarters then restarted between contacts, the site counted as current.
