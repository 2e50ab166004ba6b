"""Input: Earth owns the zone sol., which delegates tharsis.sol. with a DS record. Tharsis has that suffix, and the link is down.
A host at Earth asks for the DS set of tharsis.sol., which is a record of Earth's own zone.
Fault: It gets SERVFAIL and a ticket for as long as the link is down, and Tharsis is asked for a record that it cannot have.
Right: The DS record, at once, from sol.
Promises: D2 (DS is from the parent's side), A6 and B15. Cause: Walk.zoneFor looks for the parent only if the child's zone is
known here. Zones.enclosing gives null at another island's suffix until its zone list has come, which makes the lookup a miss.
With --control the cut that is asked about is no island's suffix. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

DS = "12345 13 2 " + "ab" * 32
with scratch() as f:
    cuts = [
        f"{child} {record}"
        for child in ("tharsis", "other")
        for record in ("NS ns.example.", f"DS {DS}")
    ]
    islands = {
        "earth": island("sol.", [write_zone(f, "sol.", *cuts)], nodes=1),
        "tharsis": island("tharsis.sol.", [write_zone(f, "tharsis.sol.")], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1, start_s=14 * DAY)]) as lab:
        right = 0
        for _ in range(10):
            reply = lab.ask(
                lab.nodes("earth")[0],
                "other.sol." if "--control" in sys.argv else "tharsis.sol.",
                "DS",
            )
            right += values(reply) == [DS]
            time.sleep(0.5)
        print(
            f"{10 - right} of 10 lookups of a DS record of the island's own zone failed; the last gave {values(reply) or errors(reply)}"
        )
        sys.exit(0 if right == 10 else 1)
