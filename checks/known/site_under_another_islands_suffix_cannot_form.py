"""Input: Earth holds earth. At headquarters, `site add shop --suffix shop.earth.` succeeds, and prints the command that
starts the site. Earth signs the suffix over within a second. The operator then runs that command.
Fault: The gateway does not start: "the zone shop.earth. is still held by earth, which has yet to sign its suffix over".
It never will from that folder, and meanwhile Earth has given the names up.
Right: `site add` either refuses, or writes a folder from which `node --form` forms the site.
Promises: E1, O1; docs/guide/fleet.md, "Add a site".
Cause: DirectoryRoutes.addSite signs only headquarters' own deeds before it takes the site's excerpt, and SiteCommands.Add
writes a first zone for each suffix all the same.
With --control, the suffix is shop.hq.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

SUFFIX = "shop.hq." if CONTROL else "shop.earth."
federation({"hq": ({"hq.": ""}, ""), "earth": ({"earth.": ""}, "")}, [("hq", "earth")])
code, out, err = attempt(
    "hq",
    f"site add shop --out shop --host {address('shop')} --headquarters {IPS['hq']}:4556 --bits-per-s 2000000 --suffix {SUFFIX}",
)
if code:
    verdict("shop" not in do("hq", "party list"), "the order was refused: " + err.strip())
assert wait(lambda: "offered" not in do("hq", "party list")), "the suffix was not signed over"
node = bg(f"{II} node shop/shop-1.toml --form", "shop.log")
wait(lambda: node.poll() is not None or get("shop", "/v1/status"), 60)
verdict(
    node.poll() is None,
    "the site runs"
    if node.poll() is None
    else "the site's gateway ended: " + open("shop.log").read().strip().splitlines()[-1],
)
