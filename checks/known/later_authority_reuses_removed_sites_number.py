"""Input: Headquarters adds the site old, and removes it. A second authority, hq2, is later entered and formed from an export, by the
steps of docs/guide/administration.md. Once it has all of headquarters' statements, it gives `site add shop`.
Expected: a removed site's number is never given to another.
Got: shop gets the number of old. No operator chose it. reused_number_hides_new_island_from_site shows what that can lead to.
Promises: E4.
Cause: RetiredNumbers.record notes only removals that this island applied itself. An export has no retired numbers, and
FederationState.take skips the statements that the export covers, so RetiredNumbers.firstFree finds the number free.
With --control, the site is removed after hq2 was formed.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *


def numbers(at):
    return {each["name"]: each["number"] for each in get(at, "/v1/admin/federation")["parties"]}


federation({"hq": ({"hq.": ""}, f"--neighbour hq2={address('hq2')}:4556")})
add_site("old", more="--suffix old.fleet.", start=False)
retired = numbers("hq")["old"]
if not CONTROL:
    do("hq", "site remove old")
together([init_command("hq2", 50, {"hq2.": ""}, ["hq"])])
open("entry.toml", "w").write(
    open("hq2/party.toml").read().replace("[parties.hq2]\n", "[parties.hq2]\nauthority = true\n")
)
do("hq", "party add entry.toml")
open("plan.toml", "w").write(do("hq", "party export") + link("hq", "hq2"))
do("hq", "plan replace plan.toml")
open("hq2/federation.toml", "w").write(do("hq", "party export"))
run("hq2")
if CONTROL:
    do("hq", "site remove old")
add_site("later", more="--suffix later.fleet.", start=False)
assert wait(
    lambda: numbers("hq2") == numbers("hq"), 90
), "headquarters' statements do not reach hq2"
add_site("shop", "hq2", "--suffix shop.fleet.", start=False)
wait(lambda: "shop" in numbers("hq"), 20)
verdict(
    numbers("hq2")["shop"] != retired,
    f"the removed site had the number {retired}; hq2 now lists {numbers('hq2')}, and headquarters {numbers('hq')}",
)
