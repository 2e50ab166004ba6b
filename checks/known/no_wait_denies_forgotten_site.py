"""KW8. Input: Headquarters holds fleet., has the site ship, and is backed up. The site shop.fleet. joins, and the ship stores that join.
Headquarters is restored while its links are down. To have its own names back, the operator gives `resume --all --no-wait`.
Fault: Headquarters denies the shop's names with NXDOMAIN, while its own alarm `awaits-joins` says that it may have forgotten a site.
Right: The names that it has may be answered. A name that may be a forgotten site's misses until the ship has been heard.
Promises: E19, A8, B1. The runbook states this as the price of `--no-wait`.
Cause: `--no-wait` frees whole zones, and the lookup path cannot turn only their denials into misses (journal/forgotten-joins.md, "not built").
With --control, the order has no `--no-wait`.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

NAME = "www.shop.fleet."
federation({"hq": ({"hq.": "", "fleet.": "www A 192.0.2.1"}, "--suffix hq.,fleet.")})
add_site("ship", more="--suffix ship.fleet.")
do("hq", "backup hq.backup")
add_site("shop", more="--suffix shop.fleet.")
update("shop", "shop.fleet.", f"{NAME} 300 IN A 192.0.2.2")
before = settled("hq", NAME, seconds=40)
assert before.values == ["192.0.2.2"], before

cut("hq")
restore("hq", "hq.backup")
print(*attempt("hq", "resume --all" + " --no-wait" * (not CONTROL))[1:])
after = watch("hq", NAME, "A", lambda seen: seen.kind == "NXDOMAIN", 5)
verdict(
    after.kind != "NXDOMAIN",
    f"{NAME} at headquarters: before the restore {before}; after `resume` {after}; alarms: {alarms('hq')}",
)
