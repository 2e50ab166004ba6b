"""Input: Earth and Mars run the last 0.4, and Mars holds Earth's zones whole. Mars switches, so the
link pauses. Earth removes an idle zone, hides a changed one, and hides and publishes another. It
switches with the link down, and then removes one more changed zone and moves the last to Mars.
Wrong: Mars raises `forked-history` and keeps each zone aside, though nothing went back.
Right: no such alarm. The zones go, and the one that was published again follows its origin.
Promise: deployment.md, "Switch".
Run from the root of a checkout. Exits 1 while the fault is there."""
import json
import subprocess

from lab import PRODUCT, contact, http, island, lab_up, need, scratch, wait_for, write_zone

IDLE, HIDDEN, BACK, LATE, MOVED = ZONES = [
    f"{label}.earth." for label in ("idle", "hidden", "back", "late", "moved")
]


def order(at, *words):
    command = [PRODUCT, *map(str, words), "--dir", lab.folder, "--island", at]
    done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def alarms(node):
    return {alarm["kind"] for alarm in http(node["http"] + "/v1/status")[1]["alarms"]}


def is_settled():
    need("forked-history" not in alarms(mars), "Mars raises forked-history")
    held = {zone["zone"] for zone in http(mars["http"] + "/v1/status")[1]["zones"]}
    return held & set(ZONES) == {BACK} and lab.serial(mars, BACK) == 2


with scratch() as folder:
    zones = [write_zone(folder, zone) for zone in ["earth.", *ZONES]]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "mars": island("mars.", [], ["earth.", *ZONES], nodes=1),
    }
    with lab_up(folder, islands, [contact("earth", "mars", 0.5)], switched=False) as lab:
        earth, mars = lab.nodes("earth")[0], lab.nodes("mars")[0]
        order("mars", "upgrade")
        for zone in (HIDDEN, BACK, LATE, MOVED):
            edit = {"zone": zone, "delete": [], "add": [f"db.{zone} 300 IN A 10.0.0.1"]}
            lab.post_edits("earth", json.dumps(edit).encode() + b"\n")
        order("earth", "zone", "remove", IDLE, "--force")
        order("earth", "hide", HIDDEN, BACK)
        order("earth", "publish", BACK)
        lab.run("link", "down", "earth", "mars")
        order("earth", "upgrade")
        order("earth", "zone", "remove", LATE, "--force")
        entry = order("earth", "party", "export", "mars")
        (folder / "party.toml").write_text(entry.replace('["mars."]', f'["mars.", "{MOVED}"]'))
        order("earth", "party", "add", folder / "party.toml")
        lab.run("link", "up", "earth", "mars")

        wait_for(is_settled, 120, "Mars lets the zones go")
        (folder / "export").write_text(order("earth", "zone", "export", MOVED))
        order("mars", "zone", "add", folder / "export")
        wait_for(lambda: lab.serial(mars, MOVED), 60, "Mars serves the moved zone")
        wait_for(lambda: not alarms(mars) | alarms(earth), 60, "every alarm ends")
