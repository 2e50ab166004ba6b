"""Input: The site ship knows the site old. While its link to headquarters is down, a second authority removes old, and later enters the
island luna, whose operator has picked the lowest number that `party list` leaves free: the one that old had. That authority takes
the entry. Its link then comes back, so headquarters hears both orders at once. The ship is in reach throughout.
Expected: Either the authority refuses a removed site's number, or the new island reaches every party.
Got: The ship never takes the entry of luna, and refuses its names, with no alarm left.
Promises: E4 (the number is never given to another), O5, E7.
Cause: RetiredNumbers only guides `site add`. Briefings.follow merely notes that the ship is owed the removal, and that briefing is
written after luna's statements, so Amendments.checkTerms finds the number in use at the ship.
Headquarters' own orders do the same while the ship is out of reach, but only by a race: when the ship is heard again, Gossip.toRemind
may still find it among Custody.silent, and the whole briefing of that reminder mends it by chance. So here the ship is never silent.
With --control, luna has a number that was never used.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")


def parties(at):
    return {each["name"]: each for each in get(at, "/v1/admin/federation")["parties"]}


federation(
    {"hq": ({"hq.": ""}, f"--neighbour luna={address('luna')}:4556"), "hq2": ({"hq2.": ""}, "")},
    [("hq", "hq2")],
)
open("entry.toml", "w").write(
    do("hq", "party export hq2").replace("[parties.hq2]\n", "[parties.hq2]\nauthority = true\n")
)
do("hq", "party add entry.toml")
add_site("old", more="--suffix old.fleet.", start=False)
add_site("ship", more="--suffix ship.fleet. --replicate hq.", start=False)
run("old", "ship")
assert settled("ship", "old.fleet.", "SOA", 60).kind == "NOERROR"
assert wait(lambda: parties("hq2") == parties("hq")), "hq2 has not caught up"
number = parties("hq2")["old"]["number"]
together([init_command("luna", 9 if CONTROL else number, {"luna.": "www A 192.0.2.2"}, ["hq"])])
cut("hq2")
look("hq2", "www.hq.")
assert wait(lambda: "link-silent" in alarms("hq2"), 90), "the link is not found silent"
do("hq2", "site remove old")
stop("old")
time.sleep(5)
code, _, err = attempt("hq2", "party add luna/party.toml")
if code:
    verdict(not CONTROL, "the entry was refused: " + err.strip())
open("plan.toml", "w").write(do("hq2", "party export") + link("hq", "luna"))
do("hq2", "plan replace plan.toml")
open("luna/federation.toml", "w").write(do("hq2", "party export"))
mend("hq2")
assert wait(lambda: "luna" in parties("hq"), 90), "the link did not come back"
run("luna")
assert settled("hq", "www.luna.", seconds=60).values == [
    "192.0.2.2"
], "headquarters does not reach luna"
update("hq", "hq.", "www.hq. 300 IN A 192.0.2.1")
assert wait(lambda: look("ship", "www.hq.").values, 60), "the ship is not in reach"
right = wait(lambda: look("ship", "www.luna.").values, 45)
print("the ship lists", list(parties("ship")), get("ship", "/v1/status")["alarms"])
verdict(
    right,
    f"45 s after headquarters reached luna, www.luna. at the ship gets: {look('ship', 'www.luna.')}",
)
