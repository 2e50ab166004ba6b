# Loading the export of a hidden zone published it

Script: `loaded_hidden_export_is_published`. Found by the independent check of the fixes for hiding. [The fix for moves](moved_hidden_zone_is_published.md) missed it.

**How it showed.** A zone moved to Luna, which added an early export. Earth then hid the zone, and its last export was loaded at Luna. Tharsis could read the new records.

**Cause.** Only `zone add` and `form` looked at the mark of a hidden export.

**Fix.** A load of a marked file is refused unless the zone is hidden, and the refusal names `hide`. `--force` does not lift that, since it is given for other reasons. A dry run still shows the difference.

**Test.** `HiddenZonesIT.suchAnExportIsLoadedOnlyIntoAHiddenZone`. Without the fix the load went through.

**Cost.** To load an old export into a zone that was published since, the operator takes the mark out of the file. The command of 0.3 sends records without the mark, so it must be upgraded too.

**Rejected.** Hiding the zone at the load. An old export would then take a published zone away from every other island.

## What the independent checks tried

The independent check loaded a marked file into a published zone as it was, with CRLF, through `$INCLUDE`, with the mark last, and by HTTP, and each was refused; a dry run worked, and so did a load once a wildcard hid the zone. A gateway of 0.3 refused the new command's load of a marked file as an unknown parameter, even for a hidden zone or a dry run.
