"""Input: There are two authorities, hq and hq2, and hq has the sites ship.fleet. and old.fleet. It is wound up: a new plan moves the
ship's link to hq2, hq removes old, and hq is switched off. Then hq2 adds the site shop.fleet. The ship's only link never fails.
Expected: at the ship, www.shop.fleet. misses, and is then answered.
Got: the ship refuses the name as being in no island's zones, with no ticket and no alarm.
Promises: E9, E8, B1, B6.
Cause: Briefings.follow keeps the account of a site that has gone to another headquarters, so hq goes on briefing the ship.
Wishes.areasAfter takes any authority's areas in place of those held, and hq's no longer have fleet. hq2 sends its own again only if they change.
With --control, the ship is a site of hq2 from the start.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *


def known(at):
    return get(at, "/v1/admin/federation")


def parties(at):
    return {each["name"] for each in known(at)["parties"]}


federation(
    {"hq": ({"hq.": ""}, ""), "hq2": ({"hq2.": ""}, f"--neighbour ship={address('ship')}:4556")},
    [("hq", "hq2")],
)
open("entry.toml", "w").write(
    do("hq", "party export hq2").replace("[parties.hq2]\n", "[parties.hq2]\nauthority = true\n")
)
do("hq", "party add entry.toml")
assert wait(
    lambda: all(each["authority"] for each in known("hq2")["parties"])
), "hq2 is no authority"
add_site("old", more="--suffix old.fleet.", start=False)
assert wait(lambda: "old" in parties("hq2"))
add_site("ship", "hq2" if CONTROL else "hq", "--suffix ship.fleet.", start=False)
if not CONTROL:
    config = open("ship/ship-1.toml").read()
    open("ship/ship-1.toml", "w").write(
        config.replace("[neighbours]\n", f'[neighbours]\nhq2 = ["{IPS["hq2"]}:4556"]\n')
    )
run("ship")
assert settled("ship", "hq2.", "SOA", 40).kind == "NOERROR"
if not CONTROL:
    open("plan.toml", "w").write(
        do("hq", "party export").split("[[contacts]]")[0]
        + link("hq", "hq2")
        + link("hq", "old")
        + link("hq2", "ship")
    )
    do("hq", "plan replace plan.toml")
assert wait(
    lambda: {each["to"] for each in known("ship")["contacts"] if each["from"] == "ship"} == {"hq2"},
    90,
), "the ship's link did not move"
time.sleep(10)
print("at hq2:", known("ship").get("excerpt"))
do("hq", "site remove old")
assert wait(lambda: "old" not in parties("ship") | parties("hq2"), 60)
time.sleep(10)
print("after the removal of old:", known("ship").get("excerpt"))
stop("hq")
add_site("shop", "hq2", "--suffix shop.fleet.")
update("shop", "shop.fleet.", "www.shop.fleet. 300 IN A 192.0.2.2")
assert settled("hq2", "www.shop.fleet.", seconds=40).values == ["192.0.2.2"]
first = look("ship", "www.shop.fleet.")
right = wait(lambda: look("ship", "www.shop.fleet.").values == ["192.0.2.2"], 40)
print("at the end:", known("ship").get("excerpt"), alarms("ship"))
verdict(
    right and first.kind in ("pending", "NOERROR"),
    f"www.shop.fleet. at the ship: first {first}, and in the end {look('ship', 'www.shop.fleet.')}",
)
