"""Input: Luna holds old.earth. whole, which Earth has had from the start. Earth adds 17 other
zones, one at a time. With the link down, Earth goes back to a copy of its folder from before those
17 (vouched for), and removes old.earth. Then the link returns.
Fault: a day later Luna still serves the removed zone, although Earth never forgot it.
Right: Luna drops it, and keeps only the 17 that Earth forgot. Promise: O11.
Cause: a list named only the last 16 additions, so every zone that left with it counted as
forgotten.
With --control Earth adds and forgets only 3 zones.
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import shutil
import subprocess
import sys
import time

from lab import DAY, PRODUCT, contact, http, island, lab_up, need, scratch, values, wait_for
from lab import write_zone

ZONE = "old.earth."
NAME = "db." + ZONE
ADDED = 3 if "--control" in sys.argv else 17


def run(*words):
    command = [PRODUCT, *map(str, words)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")


def order(*words):
    run(*words, "--dir", lab.folder, "--island", "earth")


def start():
    lab.run("start", "earth-1")
    wait_for(lambda: lab.serial(earth, "earth."), 60, "no verdict: Earth is back")


with scratch() as folder:
    zones = [write_zone(folder, "earth."), write_zone(folder, ZONE, "db A 10.66.66.66")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "luna": island("luna.", [], ["*.earth."], nodes=1),
    }
    with lab_up(folder, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth = lab.nodes("earth")[0]
        luna = lab.nodes("luna")[0]
        wait_for(lambda: values(lab.ask(luna, NAME)), 60, "no verdict: the zone at Luna")
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", earth["data"], folder / "copy"], check=True)
        start()
        for number in range(ADDED):
            last = f"z{number}.earth."
            order("zone", "add", write_zone(folder, last))
        wait_for(lambda: lab.serial(luna, last), 60, "no verdict: the later zones at Luna")
        time.sleep(3)
        lab.run("link", "down", "earth", "luna")
        lab.run("kill", "earth-1")
        shutil.rmtree(earth["data"])
        os.rename(folder / "copy", earth["data"])
        run("vouch", lab.folder / "earth-1/node.toml")
        start()
        order("zone", "remove", ZONE, "--force")
        lab.run("link", "up", "earth", "luna")
        for seconds in (600, 5000, DAY):
            lab.run("skip", "--to", seconds)
            time.sleep(6)
        reply = lab.ask(luna, NAME)
        alarms = http(luna["http"] + "/v1/status")[1]["alarms"]
        print("a day later at Luna:", reply.rcode().name, values(reply), alarms)
        sys.exit(1 if values(reply) else 0)
