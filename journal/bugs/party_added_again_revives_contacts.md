# A party that was added again got its old contacts

Script: `party_added_again_revives_contacts`. Found by the independent checks of 0.5.0.

**How it showed.** A new island under a removed one's name had that one's links at every party.

**Cause.** A removal left the contacts in the stated plan, where they were only filtered by name.

**Fix.** An order that removes a party, or adds an absent one, also states the end of its links. Those are ordinary statements, so a party at 0.5 agrees.

**Test.** `FleetOrdersTest.aPartyThatIsAddedAgainHasNoContacts`, which fails without the fix.

**Cost.** Undoing a removal takes a plan too.

## What an independent check then tried

An independent check ran the script, which passed. It also undid a running site's removal by the manual's steps. The link worked again, but the site's feed stood still, as it does at 0.5.0: `site_added_again_stays_behind`.
