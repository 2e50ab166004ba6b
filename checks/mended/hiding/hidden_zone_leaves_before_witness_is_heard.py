"""Input: Luna and Mars subscribe to *.earth. Earth is backed up. While Mars is out of reach, Earth hides medical.earth., and Luna hears of that.
Earth's disk is lost, and it is restored while Mars is in reach and Luna is not. The operator gives `resume --all`. A record is added to the zone,
and Mars adopts the epoch. Then Luna comes back.
Fault: Mars gets the hidden zone with the new record. Earth hides the zone again once it hears Luna, which is too late.
Right: The record never reaches Mars. Earth may hold back all that it publishes until it has heard Luna, but its own hosts get their names meanwhile,
and Mars gets the other zones in the end.
Promises: G13. README, "A neighbour can get the zone before another reports it".
Cause: A restored island lists its zones to each neighbour as soon as that one has reported (LostHides.opened), and waits for no other.
With --control, Luna is heard before Mars.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

tools("nft")
ZONE, OTHER = "medical.earth.", "library.earth."
federation(
    {
        "earth": ({"earth.": "", ZONE: "db A 10.0.0.1", OTHER: "db A 10.0.0.2"}, ""),
        "luna": ({"luna.": ""}, "--replicate 'earth.,*.earth.'"),
        "mars": ({"mars.": ""}, "--replicate 'earth.,*.earth.'"),
    },
    [("earth", "luna"), ("earth", "mars")],
)


def holds(name, zone, text):
    return text in attempt(name, f"zone export {zone}")[1]


assert wait(
    lambda: holds("luna", ZONE, "db.") and holds("mars", ZONE, "db."), 60
), "the replicas did not fill"
do("earth", "backup earth.backup")
cut("mars")
do("earth", f"hide {ZONE}")
assert wait(lambda: look("luna", f"db.{ZONE}").kind == "NXDOMAIN"), "Luna did not hear of the order"
time.sleep(3)

first, second = ("luna", "mars") if CONTROL else ("mars", "luna")
stop("earth")
cut("luna")
restore("earth", "earth.backup")
mend(first)
do("earth", "resume --all")
assert wait(lambda: look("earth", f"db.{ZONE}").values), "Earth does not answer its own hosts"
update("earth", ZONE, f"patient.{ZONE} 300 IN A 10.6.6.6")
update("earth", OTHER, f"book.{OTHER} 300 IN A 10.0.0.3")
leaks = []


def follows(name):
    if "new-epoch" in alarms(name):
        attempt(name, "adopt earth --accept-loss")
    done = look(name, f"book.{OTHER}").values
    leaks.extend(look("mars", f"patient.{ZONE}").values)
    return done


wait(lambda: follows(first), 40)
wait(lambda: follows(first) and leaks, 5)
mend(second)
assert wait(
    lambda: follows(second) and follows(first), 120
), "the other zones are not published again"
wait(lambda: follows("mars") and leaks, 5)
hidden = get("earth", "/v1/status")["feeds"].get("hidden")
verdict(
    not leaks,
    f"a record that was added to the hidden zone after the restore {'reached' if leaks else 'never reached'} Mars; in the end Earth hides {hidden}",
)
