"""Input: Earth has its own zone corp.internal., and `resolver add .`. A validating client there asks for the zone's DS set, five times.
Fault: Each query gets SERVFAIL with a new ticket, which is at once answered `refused`. The question never resolves, even at the zone's origin.
Right: NODATA, as for any other own zone under the resolver's.
Promises: B15, B6, D2, D7.
Cause: Walk.zoneFor waits for the root zone's verdict on the apex, and Outside.wanted refuses to fetch a private name.
With --control the zone is corp.example.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import Resolver, RESOLVER, get

ZONE = "corp.example." if CONTROL else "corp.internal."
Resolver()
one({"earth.": "", ZONE: ""}, f"--suffix earth.,.,{ZONE}")
order(f"resolver add . {RESOLVER}")
for _ in range(5):
    reply = ask(EARTH, ZONE, "DS")
    time.sleep(1.5)
verdict(
    reply.rcode() == 0,
    f"the fifth query gets {dns.rcode.to_text(reply.rcode())}; the inbox has {[each['status'] for each in get(EARTH, '/v1/inbox')['answers']]}",
)
