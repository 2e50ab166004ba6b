"""Input: Earth keeps all its PTR records in one zone, in-addr.arpa., among them that of 10.0.0.1. Mars holds the zone name by name.
Fault: Earth answers the name. Mars gives a fresh, authoritative NXDOMAIN for it, for good, from the built-in 10.in-addr.arpa., also with
  confirm=true. Nothing warns at Earth. The rule in docs/reference/dns.md ("Private names") implies this, but it is no stated limit.
Right: Mars answers as Earth does, or gives a ticket.
Promises: B1, B14, A8.
Cause: LocalZones.inPlaceOf takes the private names of every partial catch-all zone, and not only of a resolver's.
With --control Mars subscribes to the zone.
Run from the root of a checkout. Exits 1 while the fault is there."""

from reports_rig import *
from clients_rig import get

NAME = "1.0.0.10.in-addr.arpa."
federation(
    {
        "earth.": plain("earth."),
        "in-addr.arpa.": plain(
            "in-addr.arpa.", "1.0.0.10 PTR www.earth.\n1.0.0.11 PTR www.earth.\n"
        ),
    },
    {"mars": "--replicate in-addr.arpa." if CONTROL else ""},
    earth_more="--suffix earth.,in-addr.arpa.",
)
assert ask(EARTH, NAME, "PTR").answer and wait(
    lambda: ask(MARS, "1.0.0.11.in-addr.arpa.", "PTR").answer
)
right = wait(lambda: ask(MARS, NAME, "PTR").answer, 8)
confirmed = get(MARS, f"/v1/lookup?name={NAME}&type=PTR&confirm=true")
verdict(
    right,
    f"Earth answers {NAME}; Mars gives {dns.rcode.to_text(ask(MARS, NAME, 'PTR').rcode())}, and with confirm=true {confirmed['status']} from {confirmed['zone']}",
)
