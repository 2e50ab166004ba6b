"""Input: Earth follows shop.earth. from BIND, and Mars holds it whole. A version with a mistyped serial gives the wildcard an AAAA record.
  www.shop.earth. has an A record of its own, and no AAAA, in both versions. Mars hears of that version, and its link then fails.
Fault: For the whole blackout, and at Earth too, the AAAA lookup of www, and of every other name with records of its own, gets SERVFAIL.
  With --alias the wildcard becomes a CNAME, and all types fail.
Right: NODATA, as in both versions, and as in 0.7. No wildcard speaks for a name that exists.
Promises: B1, B19, S1.
Cause: RefusedVersions.caveatsFor marks a wildcard's new type "with the names below", and UnknownCuts.typeMark applies that to every name.
With --control the version gives the AAAA record to another name. Run from the root of a checkout, with BIND. Exits 1 while the fault is there."""
import sys
from hubs_rig import *
from known_rig import bind, notify

PRIMARY, ZONE, WWW = "127.0.9.1", "shop.earth.", "www.shop.earth."
OWN = "www A 192.0.2.1\nother A 192.0.2.2\n"
zone_file(ZONE, OWN + "* A 192.0.2.99", 2031010106, "shop.db")
server = bind(PRIMARY, {ZONE: "shop.db"})
islands(
    {"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, f"--replicate {ZONE}")},
    [("earth", "mars", 0.05)],
)
do("earth", f"primary add {ZONE} {PRIMARY}")
assert wait(lambda: attempt("mars", f"zone export {ZONE}")[0] == 0), "Mars has no copy"
server.kill()
server.wait()
edit = (
    "* CNAME www"
    if "--alias" in sys.argv
    else f"* A 192.0.2.99\n{'other' if CONTROL else '*'} AAAA 2001:db8::1"
)
zone_file(ZONE, OWN + edit, 2031010007, "shop.db")
bind(PRIMARY, {ZONE: "shop.db"})
notify("earth", ZONE, PRIMARY)
assert wait(lambda: "primary-behind" in alarms("earth")), "the gateway did not notice"
wait(lambda: look("mars", WWW, "AAAA").kind == "pending", 10)
link_down("earth", "mars")
seen = {name: look(name, WWW, "AAAA") for name in IPS}
verdict(
    all(each.kind == "NOERROR" for each in seen.values()),
    f"the AAAA of {WWW} is {Seen(ask(PRIMARY, WWW, 'AAAA'))} at the primary, and {seen}",
)
