# A gateway with an emptied folder ignored `hide` in its config

Script: `hide_in_config_of_emptied_gateway_leaks` (K43). Found by trying the list of known limits.

**How it showed.** A gateway got a new disk and a new `hide` pattern together. It raised `config-ignored`, and a zone that was then added reached Tharsis.

**Cause.** With no record of its earlier settings, it could not tell a new pattern from an old line that an operator had since published. It chose to hide nothing.

**Fix.** From format 4 the island remembers its last 1,000 published patterns. A gateway with no record hides every pattern but those. It also looks as soon as it has caught up, and not up to 2 s later.

**Test.** `ConfigEditsIT.aGatewayWithNoRecordOfItsSettingsHidesANewPattern`. Without the fix the other island kept the zone. The older test beside it still shows that a published pattern stays published.

**Cost.** A pattern that was published before format 4, and is still in a config, is hidden again when that gateway gets a new folder.

## What the independent checks tried

The independent check read the change and ran the script again, and nothing leaked. It tried no variant.
