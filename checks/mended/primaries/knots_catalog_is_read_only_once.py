"""Input: An island follows the catalog that a Knot 3.2 primary generates (`catalog-role: generate`). A zone is then added at Knot, which
sends NOTIFY.
Fault: The catalog is copied once and never again, so the new zone's names get NXDOMAIN. `transfer-failed` says that Knot "is not
authoritative for the zone". Only another `primary add` brings the zone.
Right: The zone is served within seconds, as by a BIND 9.18 that follows the same catalog.
Promise: docs/guide/existing-dns.md (Knot 3.2 is tested as a primary; the leader "reads the SOA from an IXFR if the query is refused").
Cause: Knot 3.1.8 to 3.2.7 (Debian 12 has 3.2.6) refuse a catalog's SOA by UDP, and give it by TCP. SoaQueries.ask then turns to an IXFR,
and soaIn demands AA of that reply too. Knot sets no AA in transfers before 3.4.11 and 3.5.5.
--control has Knot serve the catalog as an ordinary zone.
Run from the root of a checkout, with Knot 3.2.6 installed. Exits 1 while the fault is there."""
from knot_rig import *

change = follow_catalog(["farm"], signed=False)
change(["farm", "lab"])
came = wait(lambda: serial(EARTH, "lab.earth.") == 1, 20)
print(*[line[:160] for line in order("status").splitlines() if "ALARM" in line])
verdict(
    came,
    f"for the new member the gateway gives {serial(EARTH, 'lab.earth.')}, and Knot {serial(KNOT, 'lab.earth.')}",
)
