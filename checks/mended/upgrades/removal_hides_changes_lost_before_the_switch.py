"""Input: Earth and Mars run the last 0.4, and Mars holds lab.earth. whole. Earth's folder is
copied, and the zone gets an update. Mars switches, so the link pauses. Earth goes back to the copy,
removes the zone, and switches too.
Wrong: Mars drops its replica, the only copy of that update, with no alarm. A change from before the
switch has no stamp.
Right: it sets the zone aside under `forked-history`, until `adopt`. A zone that is removed once
the link is back is dropped with no alarm.
Promise: feeds.md, "An origin that goes back".
--control switches both before the update. Run from the root of a checkout. Exits 1 while the fault
is there."""
import json
import os
import shutil
import subprocess
import sys
import time

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, wait_for, write_zone

ZONE = "lab.earth."
IDLE = "idle.earth."


def run(*words):
    command = [PRODUCT, *map(str, words)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def is_forked():
    alarms = http(mars["http"] + "/v1/status")[1]["alarms"]
    return any(alarm["kind"] == "forked-history" for alarm in alarms)


def start_earth():
    lab.run("start", "earth-1")
    wait_for(lambda: http(earth["http"] + "/healthz")[0] == 200, 60, "no verdict: Earth is back")


with scratch() as folder:
    zones = [write_zone(folder, "earth."), write_zone(folder, ZONE), write_zone(folder, IDLE)]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [], ["earth.", ZONE, IDLE, "new.earth."], nodes=1),
    }
    with lab_up(folder, islands, [contact("earth", "mars", 0.05)], switched=False) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", earth["data"], folder / "copy"], check=True)
        start_earth()
        if "--control" in sys.argv:
            run("upgrade", "--dir", lab.folder)
        edit = {"zone": ZONE, "delete": [], "add": [f"db.{ZONE} 300 IN A 10.0.0.1"]}
        lab.post_edits("earth", json.dumps(edit).encode() + b"\n")
        wait_for(lambda: lab.serial(mars, ZONE) == 2, 60, "no verdict: the update at Mars")
        order("mars", "upgrade")

        lab.run("kill", "earth-1")
        shutil.rmtree(earth["data"])
        os.rename(folder / "copy", earth["data"])
        run("vouch", lab.folder / "earth-1/node.toml")
        start_earth()
        order("earth", "zone", "remove", ZONE, "--force")
        order("earth", "upgrade")
        order("earth", "zone", "add", write_zone(folder, "new.earth."))
        wait_for(lambda: lab.serial(mars, "new.earth."), 120, "no verdict: Earth's new list")
        time.sleep(3)

        need(is_forked(), f"Mars has dropped {ZONE}")
        need("10.0.0.1" in order("mars", "zone", "export", ZONE), "the export lacks the update")
        order("mars", "adopt", "earth", "--accept-loss")
        wait_for(lambda: not is_forked(), 60, "the adoption ends the alarm")
        order("earth", "zone", "remove", IDLE, "--force")
        wait_for(lambda: not lab.serial(mars, IDLE), 60, "the later removal arrives")
        time.sleep(3)
        need(not is_forked(), "a later removal is taken for a fork")
