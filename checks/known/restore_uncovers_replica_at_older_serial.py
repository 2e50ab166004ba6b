"""KW1. Input: Mars holds Earth's corp.earth. whole, at serial 1, and is backed up. It then covers that zone with a local one at serial 5000,
which its hosts read. Its disk is lost, and it is restored with the link up. A host asks for 100 s, before the operator has repeated
`zone add --local` and given `resume`.
Fault: The host gets Earth's records at serial 1, as soon as Earth has confirmed the replica. That takes one heartbeat.
Right: Until `resume` the name misses or is refused, as the island's own zones do. No serial before 5000 is shown.
Promises: A3, B12, E25 ("Hosts never see that name's serial go back").
Cause: Only own zones wait for `resume`. A replica is shown once its origin confirms it, and SerialGuard has only the backup's last serials.
With --control, the backup is taken after the local zone was added.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, NAME = "corp.earth.", "www.corp.earth."
federation(
    {
        "earth": ({"earth.": "", ZONE: "www A 192.0.2.1"}, ""),
        "mars": ({"mars.": ""}, f"--replicate {ZONE}"),
    },
    [("earth", "mars")],
)
assert settled("mars", NAME, seconds=40).values == ["192.0.2.1"]
steps = ["backup mars.backup", f"zone add {zone_file(ZONE, 'www A 10.0.0.1', 5000)} --local"]
for words in steps[::-1] if CONTROL else steps:
    do("mars", words)
before = look("mars", NAME)
assert before.values == ["10.0.0.1"], before

restore("mars", "mars.backup")


def went_back(seen):
    return is_older(seen.serials.get(ZONE), before.serials[ZONE])


after = watch("mars", NAME, "A", went_back, 100)
verdict(
    not went_back(after), f"before the restore: {before}; after it, with no `resume` yet: {after}"
)
