# A subscription to a fleet was refused before its first site

Script: `fleet_subscription_refused_before_first_site`. Found by the independent checks of 0.5.0.

**How it showed.** The guide's `subscribe '*.fleet.'` was refused at a new headquarters.

**Cause.** The check against typing errors wanted a suffix of another island.

**Fix.** An authority may give a wildcard below its own suffix. Where nobody holds the parent, the refusal says to add a site first.

**Test.** `FleetOperatorTest.aHeadquartersSubscribesBelowItsOwnSuffixBeforeAnySiteIsThere`, which fails without the fix.

## What an independent check then tried

An independent check subscribed to a wildcard below a headquarters' own suffix, and the first site's zone then came whole. An own zone that the pattern matched was still answered. Plain own names, a parent that nobody held and the same order at an island that is no authority were refused.
