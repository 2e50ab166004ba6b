"""Input: Tharsis holds earth. whole. It reaches Earth by way of Phobos, and by a slightly slower link of its own that is always open.
The plan has a blackout of 14 days for Phobos alone. Earth commits an update on its first day.
Fault: Tharsis keeps Phobos as its upstream for the whole blackout. After four days its copy lacks the update and is marked stale,
with no alarm, though its own link to Earth is open and a miss is answered over it. A hub that dies unannounced is gone round in six hours.
Right: The update is at Tharsis within those four days.
Promise: B5, F5 (a feed goes round a hub that is silent for six hours if the plan has a way). docs/design/feeds.md counts the six hours
from the planned round trip, which here ends after the blackout, so this is near K84.
Cause: Routes.upstream goes by Direction.typicalMs, which ignores blackouts, and Bypass.isNeeded waits for the planned round trip.
--control leaves the blackout out of the plan, so that it comes unannounced. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, "news.earth.")], nodes=1),
        "phobos": island("phobos.", [], nodes=1),
        "tharsis": island("tharsis.", [], ["earth."], nodes=1),
    }

    def daily(a, b, delay, day):
        return contact(a, b, delay, day * DAY, (day + 1) * DAY, every_s=DAY)

    contacts = [daily("earth", "tharsis", 0.2, 0)]
    for each in ("earth", "tharsis"):
        contacts += (
            [daily("phobos", each, 0.05, 0)]
            if "--control" in sys.argv
            else [contact("phobos", each, 0.05, 0, 3600), daily("phobos", each, 0.05, 14)]
        )
    with lab_up(f, islands, contacts) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def update(name):
            return lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.1"]}).encode()
                + b"\n",
            )

        update("a")
        wait_for(lambda: lab.serial(tharsis, "earth.") == 2, 30, "the first update")
        if "--control" in sys.argv:
            lab.run("link", "down", "phobos", "earth"), lab.run("link", "down", "phobos", "tharsis")
        lab.run("skip", "--to", 4000)
        update("b")
        for hours in (2, 4, 12, 24, 36, 48, 72, 96):
            lab.run("skip", "--to", hours * 3600)
            time.sleep(6)
            if lab.serial(tharsis, "earth.") == 3:
                break
        took = wait_for(
            lambda: values(lab.ask(tharsis, "ns.news.earth.")),
            60,
            "no verdict: the direct link carries no miss",
        )
        reply = lab.ask(tharsis, "b.earth.")
        print(
            "alarms:",
            [alarm["kind"] for alarm in http(tharsis["http"] + "/v1/status")[1]["alarms"]],
        )
        print(
            f"after {hours} hours a miss takes {took:.1f} s, and the new name gives {dns.rcode.to_text(reply.rcode())} {stamps(reply)} {errors(reply)}"
        )
        sys.exit(0 if values(reply) else 1)
