# A hidden zone leaks if its suffix moves twice before its island is heard

Script: `hidden_zone_leaks_after_two_moves`. Found by the independent check of the fixes to moves and secondaries. **Open.**

**How it shows.** Earth hides a zone and is cut off. Its suffix goes to Luna, and then to Io, which adds the zone from a file of its own. Mars reads it, also after Earth is heard.

**Cause.** Io [asks only the last owner](hidden-moved-unheard.md). Luna says that it has named all hidden zones, though it still waits for Earth. By reading, Io then drops Earth's word, as the suffix did not come from Earth.

**Why it is open.** No fix was tried. Luna could keep back its answer until its own wait ends, but that only delays the leak: Earth's names must also reach Io, and be believed there.
That changes whose word may hide a zone, and there was no time left to have it checked.

**Way round.** `hide` the zone at the new island before adding it.
