# An upgrade left a site from an export unbriefed

Script: `upgrade_leaves_site_from_export_unbriefed`. Found by the independent check of the fixes to joins.

**How it showed.** A site that was formed from an export at 0.5.0 refused the names of sites that joined after the upgrade.

**Cause.** A briefing was owed only for a life that was new to headquarters, and 0.5.0 had recorded this one.

**Fix.** An account that lacks the field `vetted` is owed a full briefing. The command that sends it sets the field.

**Test.** `FleetOrdersTest.soDoesOneThatFormat5LeftUnbriefed`, which fails without the fix.

**Cost.** One briefing for each site after the upgrade.

## What an independent check then tried

An independent check ran the script, and then upgraded only headquarters. The site, still at 0.5.0, kept a name that it had fetched from another site, got a change to it, and resolved a site that joined later.
