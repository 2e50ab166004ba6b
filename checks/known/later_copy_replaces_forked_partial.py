"""Input: Mars has fetched www.lib.earth. at serial 2. In a blackout Earth's disk goes
back, Earth saves other serials 2 and 3, and an island behind Mars subscribes to the zone.
Fault: Mars takes a full copy of the other side of the fork, and raises no alarm.
Right: Mars keeps its answer, and raises `forked-history` (F14, F4).
Cause: the copy comes before any reply shows that Earth went back, and a copy of a later
version says nothing of the version that Mars shows.
--control leaves out the subscription. Exits 1 while the fault is there."""
import json
import os
import shutil
import subprocess
import sys
import time

from lab import (
    PRODUCT,
    contact,
    http,
    island,
    lab_up,
    need,
    scratch,
    stamps,
    values,
    wait_for,
    write_zone,
)

with scratch() as f:
    zones = [write_zone(f, "earth."), write_zone(f, "lib.earth.", "www A 10.0.0.1")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [], nodes=1),
        "rover": island("rover.", [], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "mars", 0.3), contact("mars", "rover", 0.05)]) as lab:
        token = {"Authorization": "Bearer " + lab.endpoints["token"]}
        mars, rover = lab.nodes("mars")[0], lab.nodes("rover")[0]

        def alarms():
            return [a["kind"] for a in http(mars["http"] + "/v1/status", **token)[1]["alarms"]]

        def www():
            return (values(r := lab.ask(mars, "www.lib.earth.")), stamps(r))

        def change(a, b):
            wait_for(
                lambda: http(lab.nodes("earth")[0]["http"] + "/v1/lookup?name=lib.earth")[0] == 200,
                60,
                "no verdict: Earth's start",
            )
            lab.post_edits(
                "earth",
                json.dumps(
                    {
                        "zone": "lib.earth.",
                        "delete": [f"www.lib.earth. 300 IN A {a}"],
                        "add": [f"www.lib.earth. 300 IN A {b}"],
                    }
                ).encode()
                + b"\n",
            )

        data = lab.folder / "earth-1/data"
        wait_for(lambda: www()[0], 30, "no verdict: the first fetch")
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", data, f / "old"], check=True)
        lab.run("start", "earth-1")
        change("10.0.0.1", "10.0.0.2")
        wait_for(lambda: www()[0] == ["10.0.0.2"], 60, "no verdict: the saved update")
        before = www()
        lab.run("link", "down", "earth", "mars")
        lab.run("kill", "earth-1")
        shutil.rmtree(data)
        os.rename(f / "old", data)
        subprocess.run(
            [PRODUCT, "vouch", lab.folder / "earth-1/node.toml"], capture_output=True, check=True
        )
        lab.run("start", "earth-1")
        change("10.0.0.1", "10.0.0.8")
        change("10.0.0.8", "10.0.0.9")
        if "--control" not in sys.argv:
            need(
                http(rover["http"] + "/v1/admin/subscribe?patterns=lib.earth.", b"", **token)[0]
                == 200,
                "no verdict: the order",
            )
        time.sleep(3)
        lab.run("link", "up", "earth", "mars")
        lab.run("speed", 10)
        for _ in range(30):
            time.sleep(1)
            after = www()
        print(f"Mars gave {before}, and now {after}, with the alarms {alarms()}")
        sys.exit(0 if after == before and "forked-history" in alarms() else 1)
