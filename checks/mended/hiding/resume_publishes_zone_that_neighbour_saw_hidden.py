"""KS1. Input: Mars subscribes to *.earth. Earth is backed up, and then hides medical.earth. Mars hears of that, and drops its copy. Earth's disk is lost.
It is restored with the link up, and has heard from Mars before the operator runs `resume --all`. A new record is added, and Mars adopts the epoch.
Fault: Mars gets the hidden zone again, with the new record. Mars knows that Earth had withdrawn the zone, but nothing asks it, and nothing warns.
Right: The zone stays at home, or `resume --all` is refused, or `resume` or an alarm at Earth singles the zone out. The script then repeats the `hide`.
Promises: G13. The limits page excuses it as something that no gateway can know, which does not hold once a neighbour has heard.
Cause: A neighbour's report to a restored island has the serials that it holds, but not the zones that left the list (a guess). ResumeRoutes shows only the backup.
With --control, the backup is taken after the `hide`.
Run from the root of a checkout. Exits 1 while the fault is there."""
from known_rig import *

ZONE, OTHER = "medical.earth.", "library.earth."
federation(
    {
        "earth": ({"earth.": "", ZONE: "db A 10.0.0.1", OTHER: "db A 10.0.0.2"}, ""),
        "mars": ({"mars.": "* A 192.0.2.9"}, "--replicate 'earth.,*.earth.'"),
    },
    [("earth", "mars")],
)
assert settled("mars", f"db.{ZONE}", seconds=40).values == ["10.0.0.1"]
steps = ["backup earth.backup", f"hide {ZONE}"]
for words in steps[::-1] if CONTROL else steps:
    do("earth", words)
assert wait(lambda: look("mars", f"db.{ZONE}").kind == "NXDOMAIN"), "Mars did not hear of the order"

restore("earth", "earth.backup")
# The probe makes a replica, and those wait for an order too.
assert wait(lambda: look("earth", "probe.mars.") and attempt("earth", "serve-stale mars")[0] == 0)
assert settled("earth", "probe.mars.", seconds=60).values == [
    "192.0.2.9"
], "Earth does not hear Mars"
time.sleep(10)
said = do("earth", "resume") + "".join(
    json.dumps(each) + "\n" for each in get("earth", "/v1/status")["alarms"]
)
print(said)


def about(zone):
    return [
        " ".join(line.replace(zone, "").split())
        for line in said.splitlines()
        if zone in line and not (ZONE in line and OTHER in line)
    ]


if about(ZONE) != about(OTHER) or attempt("earth", "resume --all")[0]:
    do("earth", f"hide {ZONE}")
    do("earth", "resume --all")
assert wait(lambda: look("earth", f"db.{OTHER}").values), "Earth did not resume"
update("earth", ZONE, f"patient.{ZONE} 300 IN A 10.6.6.6")
update("earth", OTHER, f"book.{OTHER} 300 IN A 10.0.0.3")
assert wait(lambda: "new-epoch" in alarms("mars"), 40), "Mars did not hear of the restore"
print(do("mars", "adopt earth --accept-loss").strip())
assert wait(lambda: look("mars", f"book.{OTHER}").values, 60), "Mars does not follow Earth again"
after = watch("mars", f"patient.{ZONE}", "A", lambda seen: seen.values, 10)
verdict(
    not after.values,
    f"a record that was added to the hidden zone after the restore, at Mars: {after}",
)
