"""Input: A headquarters has the sites ship and old. While the ship is out of reach, the island boat is entered with
one link, to the ship, by the steps of docs/guide/administration.md. Headquarters then removes the site old, and adds the site
shop. The ship comes back, and gets the whole directory, as it now has a second link.
Fault: The boat never hears of either order, though every link is up, later orders reach it, and it raises no alarm. It
refuses the names of shop for good, and keeps the removed site with its keys, whose names get tickets that never end.
Right: A new party, and a removal, reach every party.
Promises: O5, O11, E4, E11, B1.
Cause: Briefings.Account.outgrow gives the ship the statements that it was spared only as a briefing, which is never
passed on. Gossip goes on from the ship's confirmed position, so the signed statements never enter the ship's log, and
that log is all that the boat is sent.
With --control, the ship is in reach throughout.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
federation({"hq": ({"hq.": ""}, "")})
for site in ("ship", "old"):
    add_site(site, more=f"--suffix {site}.fleet.", start=False)
config = open("ship/ship-1.toml").read()
assert "[neighbours]\n" in config
open("ship/ship-1.toml", "w").write(
    config.replace("[neighbours]\n", f'[neighbours]\nboat = ["{address("boat")}:4556"]\n')
)
run("ship", "old")
update("old", "old.fleet.", "www.old.fleet. 300 IN A 192.0.2.1")
assert settled("ship", "hq.", "SOA").kind == "NOERROR"


def parties(name):
    return sorted(re.findall(r"\[parties\.(\w+)\]", do(name, "party export")))


if not CONTROL:
    cut("ship")
together(
    [
        init_command(
            "boat", 50, {"boat.fleet.": ""}, ["ship"], "--suffix boat.fleet. --replicate old.fleet."
        )
    ]
)
do("hq", "party add boat/party.toml")
open("plan.toml", "w").write(do("hq", "party export") + link("ship", "boat"))
do("hq", "plan replace plan.toml")
open("boat/federation.toml", "w").write(do("hq", "party export"))
run("boat")
if CONTROL:
    assert wait(lambda: "old" in parties("ship"))
add_site("shop", more="--suffix shop.fleet.")
update("shop", "shop.fleet.", "www.shop.fleet. 300 IN A 192.0.2.2")
do("hq", "site remove old")
stop("old")
if not CONTROL:
    mend("ship")
assert settled("boat", "hq.", "SOA", 90).kind == "NOERROR", "the boat does not reach headquarters"
assert wait(lambda: parties("ship") == parties("hq"), 60), "the ship has not caught up"
# A later order shows that the directory's statements do flow to the boat.
add_site("later", more="--suffix later.fleet.", start=False)
assert wait(lambda: "later" in parties("boat"), 60), "no statement reaches the boat"
wait(lambda: parties("boat") == parties("hq"), 40)
seen = settled("boat", "www.shop.fleet.")
for name in ("hq", "ship", "boat"):
    print(
        name,
        parties(name),
        alarms(name),
        settled(name, "www.shop.fleet."),
        "|",
        look(name, "www.old.fleet."),
    )
verdict(
    parties("boat") == parties("hq") and seen.values == ["192.0.2.2"],
    f"the boat lists {parties('boat')} and headquarters {parties('hq')}; www.shop.fleet. at the boat: {seen}",
)
