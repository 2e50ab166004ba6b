"""Input: Tharsis fetches a name. A host looks it up again on day 42, and the gateway is restarted just afterwards.
Fault: The name is dropped on day 46, four days after its last use, so the next lookup misses. Uses are only bits in a
gateway's memory (Usage) until its daily review, and UsageReview.step waits for a whole day after every start.
Right: The name is still held on day 50.
Promise: T6 (a fetched name is kept current until unused for 38 to 45 days).
--control leaves out the restart. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "tharsis": island("tharsis.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.1, 0, 100 * DAY)]) as lab:

        def look():
            return values(lab.ask(lab.nodes("tharsis")[0], "ns.earth."))

        def held():
            return http(
                lab.nodes("tharsis")[0]["http"] + "/v1/admin/names?under=earth.",
                Authorization="Bearer " + lab.endpoints["token"],
            )[1]["names"]

        def pass_days(*days):
            for day in days:
                lab.run("skip", "--to", int(day * DAY))
                time.sleep(2)

        wait_for(look, 30, "no verdict: the first miss")
        pass_days(1.5, 3, 20, 42)
        need(look(), "no verdict: the name was gone on day 42")
        if "--control" not in sys.argv:
            lab.run("kill", "tharsis-1")
            lab.run("start", "tharsis-1")
        pass_days(43.2, 44.4, 45.6, 46.8, 48, 50)
        print(held())
        answer = look()
        print(f"8 days after its last use, the name {'is answered' if answer else 'misses'}")
        sys.exit(0 if answer else 1)
