"""Input: Earth reaches Tharsis both ways through an orbiter, and also has a direct link that Tharsis can only receive.
The direct link fails, unplanned. Earth updates a zone, and a host at Tharsis misses a name.
Fault: Earth sends everything, resends included, into the dead link for as long as the plan has it, though the way
through the orbiter works. A hop with no way back is never found silent (OutboundSession.expire lets its packets go as
if confirmed), and the source's RetransmitTimer never tries another route. The zone goes stale, and no ticket is answered.
Right: The update and the reply come by the orbiter.
Promise: F1 and B14 (if some planned route works each way), F8 (a failed link is routed round), B6.
--control plans the direct link both ways, and cuts it too. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island(
            "earth.", [write_zone(f, "earth."), write_zone(f, "library.earth.")], nodes=1
        ),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }
    contacts = [
        contact("earth", "orbiter", 1.5),
        contact("orbiter", "tharsis", 0.05),
        contact("earth", "tharsis", 1.5, both_ways="--control" in sys.argv),
    ]
    with lab_up(f, islands, contacts, ["orbiter"]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def add(name):
            return lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.2"]}).encode()
                + b"\n",
            )

        def state():
            return (
                lab.serial(tharsis, "earth."),
                http(tharsis["http"] + "/v1/lookup?name=ns.library.earth")[0],
            )

        add("first")
        wait_for(lambda: lab.serial(tharsis, "earth.") == 2, 30, "no verdict: the first update")
        lab.run("link", "down", "earth", "tharsis")
        add("second")
        for second in (0, 600, 7200, DAY, 3 * DAY, 7 * DAY):
            if second and state() != (3, 200):
                lab.run("skip", "--to", second)
            end = time.monotonic() + 15
            while state() != (3, 200) and time.monotonic() < end:
                time.sleep(0.5)
        print(
            "Earth's alarms:",
            [
                each["kind"]
                for each in http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]["alarms"]
            ],
        )
        print("lost on the direct link:", lab.link("earth", "tharsis")["dropped_by"])
        serial, code = state()
        print(
            f"up to 7 days after the cut, Tharsis has serial {serial} of 3, and its miss gives {code}"
        )
        sys.exit(0 if (serial, code) == (3, 200) else 1)
