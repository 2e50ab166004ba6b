"""Input: Mars has preloaded 2,000 outside names under com., and its `ticket-limit --names` is 3,000.
  Earth's operator gives `resolver add com.`, as the guide advises. The contact ends as soon
  as Mars has been told to drop the names from the root's zone.
Fault: Mars declines the names that come in their new zone, since it counts them twice, and then drops them from the old. They miss for
  a round trip, or for the outage.
Right: "Held names go on answering" (docs/guide/outside-names.md). A preloaded name stays until `names drop`.
Promises: PN1, T6, X8, B1.
Cause: Intake.Run.markOfNew looks for a holding under the new apex only, so a moved name is SPARE, while its old copy still counts.
With --control Mars has room to spare. Run from the root of a checkout. Exits 1 while the fault is there."""
from held_rig import *

N = 2000
tools("nft")
quick_resolver()
build(
    {"earth": (1, {"earth.": ""}, "--suffix earth.,."), "mars": (1, {"mars.": ""}, "")},
    II,
    50000000,
    0.05,
)


def add(apex):
    return do("earth", f"resolver add {apex} {RESOLVER} --types A --queries-at-once 128")


add(".")
if not CONTROL:
    do("mars", "ticket-limit --names 3000")
NAMES = [f"www.shop{i}.com." for i in range(N)]
assert wait(lambda: look("mars", NAMES[0]).values, 40)
preload("mars", NAMES)


def held():
    return {z["zone"]: z.get("names") for z in st("mars")["zones"]}


assert wait(lambda: not lacking(IPS["mars"], NAMES[::10]), 300), held()
add("com.")
assert wait(lambda: held().get(".", 0) < 10, 120), held()
sever()
time.sleep(4)
sample = NAMES[:: N // 200]
bad = lacking(IPS["mars"], sample)
verdict(
    not bad,
    f"in the outage {len(bad)} of {len(sample)} sampled preloaded names miss; Mars holds {held()}; alarms {alarms('mars')}",
)
