"""KW10. Input: Earth fetches outside names, with a staleness bound of 20 s. Its clock jumps 90 s ahead. A held name is confirmed once more, and then fails at the
resolver for good, while another works. It is rightly marked stale. The clock is then set right.
Fault: The name, which nothing has confirmed since, turns fresh again, and stays so until the right clock has passed its fast stamp by the bound.
Right: The name stays marked stale, or misses.
Promises: S8 ("the last confirmations of followed and outside zones are set back with them"), X16, B19.
Cause: Outside.setBack corrects the zone's time, but not the one that Renewal.apart wrote into the name's own records.
With --control, the clock is right throughout.
Run from the root of a checkout, with libfaketime installed. Exits 1 while the fault is there."""
from known_rig import *
from clients_rig import Resolver, RESOLVER
import fleet_rig

BOUND, AHEAD, NAME = 20, 0 if CONTROL else 90, "broken.example."
resolver = Resolver(ttl=2)
resolver.records = {NAME: {"A": "192.0.2.1"}, "sound.example.": {"A": "192.0.2.2"}}
fleet_rig.run = lambda *_: None
federation({"earth": ({"earth.": ""}, "--suffix earth.,.")})
run_with_clock("earth", 0)
do("earth", f"resolver add . {RESOLVER} --min-ttl 2 --types A --stale-after {BOUND}")
assert all(settled("earth", name).values for name in resolver.records), "the resolver does not work"

set_clock("earth", AHEAD)
time.sleep(15)
assert "3" not in look("earth", NAME).codes, "the name is stale too early"
resolver.failing = lambda name, _: name == NAME
began = time.monotonic()
time.sleep(BOUND + 4)
assert (
    "3" in look("earth", NAME).codes and "3" not in look("earth", "sound.example.").codes
), "the name did not go stale alone"

set_clock("earth", 0)
time.sleep(15)


def fresh(seen):
    return seen.values and "3" not in seen.codes


seen = watch("earth", NAME, "A", fresh, 50)
age = get("earth", f"/v1/lookup?name={NAME}").get("age_s")
verdict(
    not fresh(seen),
    f"{time.monotonic() - began:.0f} s after the name's last confirmation, with a bound of {BOUND} s, Earth answers {seen} at an age of {age} s",
)
