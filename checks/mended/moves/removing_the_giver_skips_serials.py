"""Input: a shop is closed. Its zone is moved to headquarters as docs/guide/moving.md says, until the shop is healthy, and then
the shop is removed with `site remove`. A ship that holds the zone whole is away, and lacks the shop's last updates.
With --control the shop is removed after the ship's return.
Fault: the ship skips those serials and loses its history, with no alarm. Headquarters had them all, as the ship's hub, but
dropped them at the move. `site remove` does not say that the shop keeps the only tail.
Right: the ship gets every serial. The removal may be refused until it has.
Promises: B14, F1, F2.
Cause: Partings keeps a tail only at the giver, and a taker that was a hub drops its replica's history."""
from mixed_fleet_rig import *

ZONE = "stock.shop.fleet."
federation({"hq": ({"hq.": ""}, "")})
add_site("shop", more="--suffix shop.fleet.")
do("shop", "zone add " + zone_file(ZONE))
add_site("ship", more=f"--suffix ship.fleet. --replicate {ZONE}")
assert wait(lambda: attempt("ship", f"zone export {ZONE}")[0] == 0)
cut("ship")
for k in range(30):
    update(
        "shop", ZONE, *[f'n{k}-{i}.{ZONE} 60 IN TXT "{os.urandom(120).hex()}"' for i in range(30)]
    )
    time.sleep(0.9)
give("hq", {"hq": ["hq.", ZONE]})
assert wait(lambda: "zone-moved" in alarms("shop") and "zone-awaited" in alarms("hq"))
open("moved.zone", "w").write(do("shop", f"zone export {ZONE}"))
do("hq", "zone add moved.zone")
assert wait(lambda: not alarms("shop"))
said = ""
if not CONTROL:
    refused, _, said = attempt("hq", "site remove shop")
    assert not refused or "such as ship" in said, said
    if not refused:
        stop("shop")
last = update("hq", ZONE, f"last.{ZONE} 60 IN A 192.0.2.1")
mend("ship")
assert wait(lambda: f"last.{ZONE}" in attempt("ship", f"zone export {ZONE}")[1], 90), alarm_texts(
    "ship"
)
got = [
    each["serial"]
    for each in get("ship", f"/v1/admin/history?zone={ZONE}&limit=200").get("changes", [])
]
if CONTROL or refused:
    assert wait(lambda: attempt("hq", "site remove shop")[0] == 0, 60), "still refused"
verdict(
    sorted(got) == list(range(2, last + 1)),
    f"of serials 2 to {last} the ship has {got}; alarms {alarms('ship')}. {said}",
)
