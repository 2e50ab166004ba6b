"""Input: Earth and Mars run the last 0.4. Earth's folder is copied, and Earth then adds
late.earth., which Mars holds whole. Mars switches, so the link pauses. Earth goes back to the copy,
adds and removes another zone, removes old.earth., and switches too.
Wrong: Mars takes late.earth. for removed, and drops the only copy with no alarm.
Right: it serves that zone under `forked-history`, and no longer serves old.earth.
Promise: feeds.md, "An origin that goes back".
Run from the root of a checkout. Exits 1 while the fault is there."""
import os
import shutil
import subprocess
import time

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, wait_for, write_zone

LATE = "late.earth."
OLD = "old.earth."


def run(*words):
    command = [PRODUCT, *map(str, words)]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")


def order(at, *words):
    run(*words, "--dir", lab.folder, "--island", at)


def start_earth():
    lab.run("start", "earth-1")
    wait_for(lambda: http(earth["http"] + "/healthz")[0] == 200, 60, "no verdict: Earth is back")


with scratch() as folder:
    islands = {
        "earth": island("earth.", [write_zone(folder, "earth.")], nodes=1),
        "mars": island("mars.", [], ["earth.", LATE, OLD, "new.earth."], nodes=1),
    }
    with lab_up(folder, islands, [contact("earth", "mars", 0.05)], switched=False) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        order("earth", "zone", "add", write_zone(folder, OLD))
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", earth["data"], folder / "copy"], check=True)
        start_earth()
        order("earth", "zone", "add", write_zone(folder, LATE))
        wait_for(lambda: lab.serial(mars, LATE) and lab.serial(mars, OLD), 60, "no verdict: copies")
        order("mars", "upgrade")

        lab.run("kill", "earth-1")
        shutil.rmtree(earth["data"])
        os.rename(folder / "copy", earth["data"])
        run("vouch", lab.folder / "earth-1/node.toml")
        start_earth()
        order("earth", "zone", "add", write_zone(folder, "other.earth."))
        order("earth", "zone", "remove", "other.earth.", "--force")
        order("earth", "zone", "remove", OLD, "--force")
        order("earth", "upgrade")
        order("earth", "zone", "add", write_zone(folder, "new.earth."))
        wait_for(lambda: lab.serial(mars, "new.earth."), 120, "no verdict: Earth's new list")
        time.sleep(3)

        alarms = [alarm["kind"] for alarm in http(mars["http"] + "/v1/status")[1]["alarms"]]
        late, old = lab.serial(mars, LATE), lab.serial(mars, OLD)
        print(f"At Mars, {LATE} is at {late} and {OLD} at {old}; alarms: {alarms}")
        need(late and "forked-history" in alarms, "the forgotten zone is dropped")
        need(not old, "the removed zone is served")
