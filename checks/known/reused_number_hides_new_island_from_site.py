"""Input: The site ship knows the site old. While the ship is out of reach, headquarters removes old, and later enters the
island luna, whose operator has picked the lowest number that `party list` leaves free: the one that old had. Headquarters takes
that entry. The ship then comes back.
Fault: The ship never takes the entry of luna, and refuses its names for good, with no alarm left.
Right: Either headquarters refuses a removed site's number, or the new island reaches every party.
Promises: E4 (the number is never given to another), O5, E7.
Cause: RetiredNumbers only guides `site add`. Briefings.follow merely notes that the ship is owed the removal, and that briefing is
written after luna's statements, so Amendments.checkTerms finds the number in use at the ship.
With --control, luna has a number that was never used.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

tools("nft")
federation({"hq": ({"hq.": ""}, "")})
add_site("old", more="--suffix old.fleet.", start=False)
add_site("ship", more="--suffix ship.fleet. --replicate hq.", start=False)
run("old", "ship")
assert settled("ship", "old.fleet.", "SOA").kind == "NOERROR"
number = int(re.search(r"number = (\d+)", do("hq", "party export old"))[1])
cut("ship")
update("hq", "hq.", "www.hq. 300 IN A 192.0.2.1")
assert wait(
    lambda: re.search(r"ship +silent", do("hq", "site list")), 60
), "the ship is not found silent"
time.sleep(140)  # with 20 or 70 s here the ship learnt of the island in the end
do("hq", "site remove old")
stop("old")
time.sleep(5)
together([init_command("luna", 9 if CONTROL else number, {"luna.": "www A 192.0.2.2"}, ["hq"])])
code, _, err = attempt("hq", "party add luna/party.toml")
if code:
    verdict(not CONTROL, "the entry was refused: " + err.strip())
open("plan.toml", "w").write(do("hq", "party export") + link("hq", "luna"))
do("hq", "plan replace plan.toml")
open("luna/federation.toml", "w").write(do("hq", "party export"))
open("hq/hq-1.toml", "a").write(
    ("" if "\n[neighbours]" in open("hq/hq-1.toml").read() else "\n[neighbours]\n")
    + f'luna = ["{IPS["luna"]}:4556"]\n'
)
run("luna")
assert settled("hq", "www.luna.", seconds=30).values == ["192.0.2.2"], open("hq/hq-1.toml").read()
mend("ship")
assert wait(lambda: look("ship", "www.hq.").values, 60), "the ship did not come back"
right = wait(lambda: look("ship", "www.luna.").values, 45)
print(
    "the ship lists",
    re.findall(r"\[parties\.(\w+)\]", do("ship", "party export")),
    get("ship", "/v1/status")["alarms"],
)
verdict(right, f"45 s after the ship came back, www.luna. there gets: {look('ship', 'www.luna.')}")
