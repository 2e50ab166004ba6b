"""Input: Mars has the local zone apps.corp., with a wildcard and a DNAME that its hosts use. The authority adds a party, Luna, with the
suffix corp. Luna is not running yet. Mars's link then fails.
Fault: From the moment that Mars hears of the party, its own wildcard and DNAME names get tickets, until Luna has run and been in reach.
Right: An island's own names that resolved go on resolving, as at 0.5.0 (--old).
Promises: B15, A6. The fix of wildcard-answers-for-unknown-zone caused it. docs/guide/fleet.md has the rule, but not that an order
at another island can stop a wildcard that works.
Cause: Claims.claim gives UNLISTED where there was no claim before, and UnknownCuts.isGuess doubts every wildcard under that.
With --control, Luna's suffix is luna. alone.
Run from the root of a checkout. Exits 1 while the fault is there."""
from moves_rig import *

federation({"earth": ({"earth.": ""}, ""), "mars": ({"mars.": ""}, "")}, [("earth", "mars")])
do("mars", "zone add " + zone_file("apps.corp.", "* A 10.0.0.9\nold DNAME mars.") + " --local")
NAMES = "wiki.apps.corp.", "ns.old.apps.corp."
assert all(look("mars", name).values for name in NAMES)
together(
    [init_command("luna", 3, {"luna.": ""}, ["earth"], "" if CONTROL else "--suffix luna.,corp.")]
)
do("earth", "party add luna/party.toml")
assert wait(lambda: "luna" in do("mars", "party export"))
time.sleep(3)
cut("mars")
seen = [settled("mars", name, seconds=8) for name in NAMES]
verdict(
    all(each.values for each in seen),
    f"Mars's own names {NAMES} get: {seen}; its alarms: {alarms('mars')}",
)
