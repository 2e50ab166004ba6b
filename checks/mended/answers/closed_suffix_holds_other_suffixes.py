"""Input: Earth holds earth. and depot., and has 999 hidden patterns. After its backup it publishes one, and hides two zones.
It is restored, Mars's report closes earth., and `resume --all` says "Resumed: depot., earth. Still waiting: none".
Fault: Until earth. is opened, Mars is offered no new epoch, and so gets no change of depot. The alarm says only that
"the names under [earth.] miss at other islands", and docs/guide/hiding.md says the same.
Right: depot. goes on, or the alarm says that the island's other suffixes wait too.
Promises: B14, F1. 6a184562 caused it. Its journal states the cost, but nothing tells the operator.
Cause: OwnSuffixes.closeAndHoldList makes the whole island silent, and SuffixAlarms does not know.
With --control, Earth has 99 patterns, so the report closes nothing.
Run from the root of a checkout. Exits 1 while the fault is there."""

from known_rig import *

federation(
    {
        "earth": (
            {"earth.": "", "depot.": "", "a.crew.earth.": "", "b.crew.earth.": "db A 10.0.0.1"},
            "--suffix earth.,depot.",
        ),
        "mars": ({"mars.": ""}, "--replicate 'earth.,*.earth.,depot.'"),
    },
    [("earth", "mars")],
)
assert wait(lambda: look("mars", "db.b.crew.earth.").values, 40)
do("earth", "hide " + " ".join(f"p{n}.earth." for n in range(99 if CONTROL else 999)))
do("earth", "backup earth.backup")
do("earth", "publish p0.earth.")
do("earth", "hide a.crew.earth. b.crew.earth.")
assert wait(lambda: not look("mars", "db.b.crew.earth.").values)
time.sleep(2)
restore("earth", "earth.backup")
assert wait(lambda: "mars saw 2 zone" in open("earth.log").read(), 60), "Mars does not report"
do("earth", "resume --all")
offered = bool(wait(lambda: "new-epoch" in alarms("mars"), 30))
said = " ".join(
    each["cause"]
    for each in get("earth", "/v1/status")["alarms"]
    if each["kind"] == "suffix-closed"
)
verdict(
    offered or re.search("depot|other suffixes", said),
    f"the new epoch was offered: {offered}; the alarm: {said}",
)
