# A hidden zone was published when it moved

Script: `moved_hidden_zone_is_published` (K42). Found by trying the list of known limits.

**How it showed.** A hidden zone moved from Earth to Luna by the guide's four steps, and Tharsis could read it.

**Cause.** Hiding is each island's own setting, and nothing in a move carried it.

**Fix.** The export of a hidden zone begins with the comment `; interisland: hidden`. `zone add` hides a zone whose text has it, before the zone exists, and says so. `form` hides it too.

**Tests.** `HiddenZonesIT.anExportOfAHiddenZoneIsHiddenWhereItIsAdded`, which failed without the fix because the zone was added in the open, and `ZoneFilesTest.findsTheMarkOfAHiddenZoneOnlyInAComment`.

**Cost.** None was seen. Other servers take the line for a comment.

**What was left.** A zone that moved without an export was [taken up later](hidden-moved-without-export.md).

**Rejected.** A message from the old origin to the new can come after the zone is added, and would let any island hide another's zones. The first version read the file a second time to find the mark, which would have emptied a pipe.

## What the independent checks tried

The independent check moved zones that a wildcard hid: an export with CRLF line ends stayed hidden, and one that was added before the suffix came was refused. It found that `zone load` ignored the mark (`loaded_hidden_export_is_published`), and that the command of 0.3 dropped it.

The independent check tried only moves without an export this time.
