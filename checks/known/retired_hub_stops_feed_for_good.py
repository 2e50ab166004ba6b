"""Input: Earth reaches Tharsis by two planned ways: through an orbiter all month, and through the island Luna, a little
sooner. Luna's contacts end after an hour, as planned. All contacts have ends, as in any ION or HDTN plan. Earth then
updates a zone that Tharsis holds whole, and days pass.
Fault: Tharsis keeps Luna as its upstream for good, so the update never comes and the zone goes stale, while misses
cross the orbiter in a second. Routes.upstream ranks links by Direction.typicalMs, which counts contacts that are over.
Bypass.isNeeded never goes round the hub, as it needs a message to it and a planned round trip, and there is neither.
Right: The update arrives, at the latest six hours after Luna fell silent.
Promise: F1 and B14 (every transaction, if some planned route works each way), F5.
--future has Luna's contacts begin on day 20 instead, with the same result until then.
--control lets them last all month. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
from lab import *

span = (
    (0, 30 * DAY)
    if "--control" in sys.argv
    else (20 * DAY, 30 * DAY)
    if "--future" in sys.argv
    else (0, 3600)
)
with scratch() as f:
    zones = [
        write_zone(f, "earth.", "www A 10.0.0.1"),
        write_zone(f, "library.earth.", "films A 10.0.1.1"),
    ]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "luna": island("luna.", [write_zone(f, "luna.")], nodes=1),
        "tharsis": island("tharsis.", [write_zone(f, "tharsis.")], ["earth."], nodes=1),
    }
    contacts = [
        contact("earth", "orbiter", 0.3),
        contact("orbiter", "tharsis", 0.05),
        contact("earth", "luna", 0.05, *span),
        contact("luna", "tharsis", 0.2, *span),
    ]
    with lab_up(f, islands, contacts, ["orbiter"]) as lab:
        tharsis = lab.nodes("tharsis")[0]

        def add(name):
            return lab.post_edits(
                "earth",
                json.dumps({"zone": "earth.", "add": [f"{name}.earth. 300 IN A 10.0.0.2"]}).encode()
                + b"\n",
            )

        add("first")
        wait_for(
            lambda: span[0] or lab.serial(tharsis, "earth.") == 2,
            30,
            "no verdict: the first update",
        )
        lab.run("skip", "--to", 7200)
        add("second")
        for day in (1, 2, 3, 7):
            lab.run("skip", "--to", day * DAY)
            time.sleep(8)
        took = wait_for(
            lambda: values(lab.ask(tharsis, "films.library.earth.")),
            30,
            "no verdict: a miss through the orbiter",
        )
        status = http(tharsis["http"] + "/v1/status")[1]
        print(
            "upstream:",
            [each["upstream"] for each in status["feeds"]["origins"]],
            "alarms:",
            status["alarms"],
        )
        print("second.earth.:", http(tharsis["http"] + "/v1/lookup?name=second.earth")[1])
        serial = lab.serial(tharsis, "earth.")
        print(
            f"on day 7 a miss is answered in {took:.1f} s, and Tharsis has serial {serial} of Earth's 3"
        )
        sys.exit(0 if serial == 3 else 1)
