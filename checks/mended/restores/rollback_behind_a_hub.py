"""Input: Earth - hub - Mars and Vesta. Earth's folder is copied. Earth then adds late.earth.,
which Mars holds whole, and changes a name of lab.earth., which Mars fetches. Mars is cut off, and
Earth adds 17 more zones. It goes back to the copy, adds and removes a zone 17 times, and changes
the name twice. The hub takes lab.earth. for Vesta. Earth is cut off, Mars returns, and subscribes
to lab.earth.
Wrong: Mars drops late.earth., or lets the hub's copy replace the name that it fetched.
Right: it keeps both under `forked-history`, with no word from Earth, and `adopt` replaces them.
Promise: feeds.md, "An origin that goes back".
Run from the root of a checkout. Exits 1 while either fault is there."""
import json
import os
import re
import shutil
import subprocess
import sys
import time

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, values, wait_for
from lab import write_zone

ZONE = "lab.earth."
NAME = "db." + ZONE
LATE = "late.earth."
MANY = 17


def run(*words):
    command = [PRODUCT, *map(str, words)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")


def order(at, *words):
    run(*words, "--dir", lab.folder, "--island", at)


def start_earth():
    lab.run("start", "earth-1")
    wait_for(lambda: lab.serial(earth, "earth."), 60, "no verdict: Earth is back")


def ask_the_origin(node):
    """A hub that had fetched the name for Mars would find the fork itself, and give no copy."""
    config = lab.folder / node / "node.toml"
    config.write_text(re.sub(r"(?m)^ask_hubs.*\n", "", config.read_text()))
    lab.run("kill", node)
    lab.run("start", node)


def add_address(address):
    edit = {"zone": ZONE, "delete": [], "add": [f"{NAME} 300 IN A {address}"]}
    lab.post_edits("earth", json.dumps(edit).encode() + b"\n")


def alarms(node):
    return [alarm["kind"] for alarm in http(node["http"] + "/v1/status")[1]["alarms"]]


with scratch() as folder:
    zones = [write_zone(folder, "earth."), write_zone(folder, ZONE)]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "hub": island("hub.", [], nodes=1),
        "mars": island("mars.", [], ["earth.", LATE], nodes=1),
        "vesta": island("vesta.", [], nodes=1),
    }
    contacts = [contact("hub", other, 0.05) for other in ("earth", "mars", "vesta")]
    with lab_up(folder, islands, contacts) as lab:
        earth, mars, vesta = (lab.nodes(name)[0] for name in ("earth", "mars", "vesta"))
        ask_the_origin("mars-1")
        add_address("10.0.0.1")  # so that the copy is made in the middle of a run
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", earth["data"], folder / "copy"], check=True)
        start_earth()
        add_address("10.0.0.2")
        order("earth", "zone", "add", write_zone(folder, LATE))
        wait_for(lambda: lab.serial(mars, LATE), 60, "no verdict: the late zone at Mars")
        wait_for(lambda: values(lab.ask(mars, NAME)), 60, "no verdict: the name at Mars")
        fetched = values(lab.ask(mars, NAME))
        time.sleep(3)
        lab.run("link", "down", "hub", "mars")
        for number in range(MANY):
            order("earth", "zone", "add", write_zone(folder, f"z{number}.earth."))

        lab.run("link", "down", "earth", "hub")
        lab.run("kill", "earth-1")
        shutil.rmtree(earth["data"])
        os.rename(folder / "copy", earth["data"])
        run("vouch", lab.folder / "earth-1/node.toml")
        start_earth()
        add_address("10.0.0.3")
        add_address("10.0.0.4")
        for _ in range(MANY):
            order("earth", "zone", "add", write_zone(folder, "other.earth."))
            order("earth", "zone", "remove", "other.earth.", "--force")
        order("vesta", "subscribe", ZONE)
        lab.run("link", "up", "earth", "hub")
        wait_for(
            lambda: any(
                zone["zone"] == ZONE and zone.get("serial") == 4
                for zone in http(vesta["http"] + "/v1/status")[1]["zones"]
            ),
            300,
            "no verdict: the other branch at Vesta",
        )

        lab.run("link", "down", "earth", "hub")
        lab.run("link", "up", "hub", "mars")
        order("mars", "subscribe", ZONE)
        time.sleep(60)
        held, late = values(lab.ask(mars, NAME)), lab.serial(mars, LATE)
        print(f"Mars fetched {fetched} and has {held}; {LATE} is at {late}; {alarms(mars)}")
        if held != fetched or not late or "forked-history" not in alarms(mars):
            sys.exit(1)

        order("mars", "adopt", "earth", "--accept-loss")
        wait_for(lambda: lab.serial(mars, ZONE) == 4, 60, "Mars takes the hub's copy")
        need(not lab.serial(mars, LATE), "the adoption leaves the forgotten zone")
