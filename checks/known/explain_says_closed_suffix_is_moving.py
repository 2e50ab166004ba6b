"""Input: A site is removed and added again under its old name, which docs/guide/fleet.md describes. Its gateway starts, and raises
`formed-again` and `suffix-closed`. At headquarters, `lookup --explain` is asked why one of its names does not resolve.
Fault: It says "Its zone is moving between two islands, so there is nobody to ask yet. Finish the move: add the zone's last export at the
new island." No zone is moving and no export exists. The cure is in the site's own alarms, to which nothing points, and headquarters is "healthy".
Right: The explanation does not give a move as the only cause; it points to the site's status, or names the closed suffix or `resume`.
Promises: docs/guide/troubleshooting.md, "Ask why".
Cause: `Explanation.miss` takes every `Misses.isAwaited` for a move, though other states of a suffix look the same from outside.
Run from the root of a checkout. Exits 1 while the fault is there. `--control` leaves out the removal and the second `site add`."""
import sys

from operator_rig import *

headquarters({"hq.": "", "fleet.": ""}, "hq.,fleet.")
add_site("ship1", "--replicate hq.")
node = start_site("ship1")
cli("hq", "subscribe '*.fleet.'")
assert seconds_for("hq", "bridge.ship1.fleet.", 30)
if "--control" not in sys.argv:
    node.kill()
    node.wait()
    assert "Removed" in cli("hq", "site remove ship1")
    shutil.rmtree("ship1")
    add_site("ship1", "--replicate hq.")
    start_site("ship1")
    wait(lambda: "formed-again" in cli("ship1", "status"), 30)
    seconds_for("hq", "bridge.ship1.fleet.", 10)
said = cli("hq", "lookup bridge.ship1.fleet. --explain")
print(said)
wrong = "Finish the move" in said and not re.search(
    "resume|restored|closed|formed|status|alarm", said
)
verdict(
    not wrong,
    "the explanation "
    + (
        "orders a move to be finished, and there is none"
        if wrong
        else "does not give a move as the only cause"
    ),
)
