"""Input: Earth keeps its PTR records in one zone, in-addr.arpa., with a staleness bound of 12 s. Mars has fetched none of its names.
  Earth then falls silent, and may gain a private name meanwhile.
Fault: Mars denies 1.0.0.10.in-addr.arpa. from a built-in zone, with no stale mark and the age 0, however long the outage lasts.
Right: The denial is fresh while Earth is heard, and marked stale once the bound has passed.
Run from the root of a checkout. Exits 1 while the fault is there."""
from reports_rig import *
from clients_rig import errors, get

NAME, STALE_NXDOMAIN = "1.0.0.10.in-addr.arpa.", 19
nodes = federation(
    {"earth.": plain("earth."), "in-addr.arpa.": plain("in-addr.arpa.")},
    earth_more="--suffix earth.,in-addr.arpa.",
)
order("zone set in-addr.arpa. --stale-after 12")
assert wait(lambda: ask(MARS, NAME, "PTR").rcode() == dns.rcode.NXDOMAIN), "no denial"


def is_marked():
    return STALE_NXDOMAIN in errors(ask(MARS, NAME, "PTR"))


time.sleep(5)
too_early = wait(is_marked, 30)
end(nodes["earth"])
marked = wait(is_marked, 30)
verdict(
    marked and not too_early,
    f"marked while Earth ran: {too_early}; afterwards: {get(MARS, f'/v1/lookup?name={NAME}&type=PTR')}",
)
