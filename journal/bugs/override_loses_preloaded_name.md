# An override loses a preloaded name

**Fixed.** Script: `override_loses_preloaded_name`. Found by an independent check of the fixes for wanted names.

**How it showed.** A name was overridden while its zone was replaced, and missed once the override was gone.

**Cause.** `Keeper.isMet` took the override for the name, and ended the wish.

**Fix.** For an overridden name it looks at the zone, so the name is fetched while the override stands. An overridden target needs no change, as the walk finds its lack once the override ends.

**Test.** `WantedNamesTest.anOverriddenNameComesBackWithItsZone`.

**Cost.** One request for such a name.

## What an independent check then tried

An independent check saw the script pass. An alias whose target was overridden during the preload gave the zone's address in an outage, after the override had been removed.
