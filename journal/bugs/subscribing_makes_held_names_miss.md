# Subscribing makes held names miss for a whole outage

**Fixed in part.** Script: `subscribing_makes_held_names_miss`. Found by the independent check of the links.

**How it showed.** After `subscribe`, held names missed until 300 old updates had crossed a slow link. It is a case of KO5.

**Cause.** The origin sent the old copy that it had kept for another island.

**Fix.** An origin sends a fresh copy to a subscriber at which it keeps names of that zone current, unless the zone has moved and that subscriber must start from its first copy.

**Test.** `WantedNamesTest.aHeldNameDoesNotGiveWayToTheCopyThatWasKeptForAnotherIsland`.

**Cost.** One more copy is made and sealed.

**Left.** [KO5](held-names-miss-as-a-copy-lands.md) stayed open until 0.8 for a copy that a reply overtakes, and by reading for an old copy that a hub has kept.

## What an independent check then tried

An independent check saw the script pass. It also had the fresh copy made while another island was half way through the old one, on a slow link. That island took as many bytes as with 0.5.0, within 1%, and had all 20 later updates.
