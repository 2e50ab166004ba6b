"""Input: Luna's zone depot.earth. is merged into Earth's zone earth., by the steps of docs/guide/moving.md. Later the
suffix earth. moves to Luna, by the same guide. While Luna awaits the file, a host on Mars asks for gate.depot.earth.,
which is a name of the moving zone, and for www.earth. No link fails.
Fault: The ticket for gate.depot.earth. is answered `refused`, for good, and Luna's own hosts get REFUSED. That for
www.earth. waits and gets its address, as it should.
Right: All the zone's names miss until the new island has the file, and their tickets are answered then.
Promises: M3, T8, B17.
Cause: The merged suffix keeps a deed of its own, and goes with no promise, as Giving.cutsZone counts only a zone under the
same deed. Tenures.isAwaited and Claims.claims stop at that deed, and never reach the awaited zone above.
With --control, the name has always been in earth., and nothing was merged.
Run from the root of a checkout. Exits 1 while the fault is there."""
from fleet_rig import *

NAME = "gate.depot.earth."
luna = (
    ({"luna.": ""}, "")
    if CONTROL
    else ({"luna.": "", "depot.earth.": "gate A 192.0.2.7"}, "--suffix luna.,depot.earth.")
)
federation(
    {
        "earth": ({"earth.": "www A 192.0.2.1"}, "--suffix earth.,ground."),
        "luna": luna,
        "mars": ({"mars.": ""}, ""),
    },
    [("earth", "luna"), ("earth", "mars"), ("luna", "mars")],
)
if not CONTROL:
    give("earth", {"luna": ["luna."]})
    assert wait(lambda: "zone-awaited" in alarms("earth")), "the suffix did not move"
update("earth", "earth.", f"{NAME} 300 IN A 192.0.2.7")
if not CONTROL:
    do("earth", "zone remove depot.earth.")
    do("luna", "zone remove depot.earth. --force")
assert all(
    settled(name, NAME).values == ["192.0.2.7"] for name in ("earth", "luna")
), "the merge did not end"

give("earth", {"luna": ["luna.", "earth."], "earth": ["ground."]})
assert wait(
    lambda: "zone-moved" in alarms("earth") and "zone-awaited" in alarms("luna")
), "the suffix did not move"
time.sleep(3)
replies = {name: get("mars", f"/v1/lookup?name={name}") for name in (NAME, "www.earth.")}
time.sleep(5)
at_luna = look("luna", NAME)
open("moved.zone", "w").write(do("earth", "zone export earth."))
do("luna", "zone add moved.zone")
assert settled("mars", "www.earth.").values == ["192.0.2.1"], "the move did not end"


def outcome(name):
    return (
        get("mars", "/v1/tickets/" + replies[name]["ticket"])
        if "ticket" in replies[name]
        else replies[name]
    )


wait(lambda: outcome(NAME)["status"] != "pending", 20)
for name in replies:
    print(name, outcome(name))
verdict(
    outcome(NAME)["status"] == "ok" and at_luna.kind == "pending",
    f"Mars's lookup of a name of the moving zone ended as: {outcome(NAME)['status']}; in the move Luna's hosts got: {at_luna}",
)
