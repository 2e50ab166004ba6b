"""KW8. Input: Headquarters holds fleet., has the ordinary neighbour depot, and is backed up. Its first site, shop.fleet., then joins, and the depot hears of that.
Headquarters is restored while its links are down, and the operator gives a plain `resume --all`.
Fault: Headquarters denies the shop's names with NXDOMAIN, with no `awaits-joins`, though it has not heard any neighbour since the restore.
Right: The names that it has may be answered. A name that it lacks misses until its neighbour has been heard.
Promises: E19, A8, B1. The limits page states it.
Cause: `awaits-joins` is raised only if the backup shows a fleet (journal/forgotten-joins.md, "What is left").
With --control, the backup is taken after the join.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAME = "www.shop.fleet."
federation(
    {
        "hq": ({"hq.": "", "fleet.": "www A 192.0.2.1"}, "--suffix hq.,fleet."),
        "depot": ({"depot.": ""}, ""),
    },
    [("hq", "depot")],
)
if not CONTROL:
    do("hq", "backup hq.backup")
add_site("shop", more="--suffix shop.fleet.")
if CONTROL:
    do("hq", "backup hq.backup")
update("shop", "shop.fleet.", f"{NAME} 300 IN A 192.0.2.2")
before = settled("hq", NAME, seconds=40)
assert before.values == ["192.0.2.2"], before
assert wait(lambda: look("depot", NAME).values), "the depot did not hear of the join"

cut("hq")
restore("hq", "hq.backup")
print(*attempt("hq", "resume --all")[1:])
after = watch("hq", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 5)
verdict(
    after.kind != "NXDOMAIN",
    f"{NAME} at headquarters: before the restore {before}; after `resume` {after}; alarms: {alarms('hq')}",
)
