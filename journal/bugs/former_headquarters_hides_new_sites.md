# A former headquarters hid new sites

Script: `former_headquarters_hides_new_sites`. Found by the independent checks of 0.5.0.

**How it showed.** A site had moved to another headquarters. It refused the names of that one's new sites.

**Cause.** The former headquarters went on briefing it, and its areas replaced the new one's.

**Fix.** Only the present headquarters can end an area. The former one keeps the account, but sends nothing unless the site turns to it. See [the rule](../what-a-party-was-spared.md).

**Test.** `FleetOrdersTest.aFormerHeadquartersEndsNoArea`, which fails without the fix.

**Cost.** A site that changes its headquarters begins a new life, and is briefed in full.

## What an independent check then tried

An independent check ran the script, and again with the site cut off while its link was moved. Both times it resolved a new site of its new headquarters.
