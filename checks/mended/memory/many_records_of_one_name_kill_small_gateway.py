"""Input: POST /v1/admin/zones/add of a text with `$GENERATE 1-1000000 h TXT $` (14.2 MiB at one name, under the
16 MiB limit), at a gateway of 256 MiB. With --control it is 200,000 records.
Fault: the gateway ends with OutOfMemoryError (status 3).
Right: the zone is added, or refused with 413, and the gateway goes on.
Promise: L1, L7, L20, N13; updates.md: "Any gateway can hold a name of 16 MiB".
Cause: every record of the name became an object at once, on its way to the log."""
from access_rig import *

gateway(256)
text = HEAD.format("z.earth.", 1) + f"$GENERATE 1-{200000 if CONTROL else 1000000} h TXT $\n"
status = show("zone add", call("/v1/admin/zones/add?zone=z.earth.", text.encode()))
assert status in (200, 413), status
verdict(serial(EARTH, "earth.") == 1, f"HTTP {status}, and the gateway runs")
