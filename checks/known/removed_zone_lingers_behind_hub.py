"""Input: earth -- 3 s -- tharsis -- 50 ms -- rover, which has Tharsis in ask_hubs. Both hold www.lab.earth. and db.lab.earth.
Earth changes lab.earth. once more, and a second later merges it into earth. (adds its names there, and removes it).
The news reaches Tharsis, and then the link to Earth falls.
Fault: Tharsis answers both names from earth. The rover is sent them too, but keeps an empty lab.earth. in front of them. So its
held names miss and their tickets stay pending for the whole outage, and it asks Tharsis for them again and again meanwhile.
With the link up that lasts a light time and up to a minute. Any reply of the hub about the zone within one light time of a
`zone remove` or a `hide` does it, such as the answer to a miss.
Right: the rover answers what its hub answers, and asks for a name once.
Cause (by reading): ReplyReader.noteCut gives reply.time() to Remnants.toldOf, which takes it for a time at which the origin
had the zone. A hub's reply has the hub's time of sending, so it outlasts the origin's later list, which drops the zone.
Exits 1 while the fault is there. With --control the last change comes 8 s before the merge."""
from hubs_rig import *

NAMES = {"www.lab.earth.": "192.0.2.1", "db.lab.earth.": "192.0.2.2"}
RECORDS = [f"{name} 300 A {value}" for name, value in NAMES.items()]
islands(
    {
        "earth": ({"earth.": "", "lab.earth.": "\n".join(RECORDS)}, ""),
        "tharsis": ({"tharsis.": ""}, ""),
        "rover": ({"rover.": ""}, ""),
    },
    [("earth", "tharsis", 3), ("tharsis", "rover", 0.05)],
    {"rover": 'ask_hubs = ["tharsis"]'},
)
assert wait(
    lambda: all([value in look("rover", name).values for name, value in NAMES.items()]), 60
), "the names never came"
assert wait(lambda: source("rover", "earth") == "tharsis", 15), "the hub is not asked"
time.sleep(7)

update("earth", "lab.earth.", "other.lab.earth. 300 A 192.0.2.3")
time.sleep(8 if CONTROL else 1)
update("earth", "earth.", *RECORDS)
admin("earth", "zones/remove", zone="lab.earth.")
assert wait(
    lambda: "lab.earth." not in replicas("tharsis")
    and all(look("tharsis", name).values == [value] for name, value in NAMES.items()),
    20,
), "the hub lacks the merge"
link_down("earth", "tharsis")


def lacking():
    return [name for name, value in NAMES.items() if look("rover", name).values != [value]]


time.sleep(5)
before = status("rover")["requests_sent"]
lacking()
time.sleep(10)
requests = status("rover")["requests_sent"] - before
right = wait(lambda: not lacking(), 65)
verdict(
    right and requests <= 2 * len(NAMES),
    f"Tharsis answers {[look('tharsis', name) for name in NAMES]}, and the rover {[look('rover', name) for name in NAMES]}. "
    f"It has the zones {sorted(replicas('rover'))}, and sent {requests} requests for the two names in 10 s.",
)
