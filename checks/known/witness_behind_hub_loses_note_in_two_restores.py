"""Input: Earth is backed up, and hides vault.earth. Ceres, its only subscriber, gets the note. Earth is lost, and the plan puts Ceres
behind a hub. With Ceres cut off, Earth is restored, hides later.earth. and is lost again. Ceres's link returns, and Earth is restored again.
Fault: Ceres's answer ends `hiding-unknown`, but vault.earth. is not hidden again, and the hub reads its record.
Right: The zone stays on Earth, as the island that ended the wait knew of the order.
Promise: G13. Cause, by reading: Hiding.hold replaces the old note with that of the first restore, which waited at the hub. It returns the
old one just once, to an epoch of Earth that is over, so that is dropped. Hiding.testify then answers with the new note alone.
With --control nothing is hidden between the restores. Run from the root of a checkout. Exits 1 while the fault is there."""
import re
import shutil
import sys

from lab import *

NAME = "db.vault.earth."
now = 0


def run(*words):
    command = [PRODUCT, *map(str, words)]
    done = subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=90
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def status():
    return http(lab.nodes("earth")[0]["http"] + "/v1/status")[1]


def is_in_doubt():
    return "hiding-unknown" in str(status()["alarms"])


def let_pass(steps, seconds):
    global now
    for _ in range(steps):
        now += seconds
        lab.run("skip", "--to", now)
        time.sleep(0.6)


def lose_earth():
    lab.kill(lab.nodes("earth")[0])
    lab.run("link", "down", "earth", "hub")
    shutil.rmtree(lab.nodes("earth")[0]["data"])


def restore():
    run("restore", f / "backup", lab.folder / "earth-1/node.toml", "--replace")
    lab.run("start", "earth-1")
    wait_for(is_in_doubt, 60, "no verdict: Earth is back")


def reconnect():
    lab.run("link", "up", "earth", "hub")
    time.sleep(8)


with scratch() as f:
    zones = [write_zone(f, "earth."), write_zone(f, "vault.earth.", "db A 10.66.66.66")]
    islands = {
        "hub": island("hub.", [], nodes=1),
        "earth": island("earth.", zones, nodes=1),
        "ceres": island("ceres.", [], ["earth."], nodes=1),
    }
    contacts = [
        contact("earth", "hub", 0.05),
        contact("ceres", "hub", 610),
        contact("ceres", "earth", 600),
    ]
    with lab_up(f, islands, contacts) as lab:
        order("earth", "backup", f / "backup")
        order("earth", "hide", "vault.earth.")
        let_pass(5, 700)
        lose_earth()
        lab.run("link", "down", "earth", "ceres")
        tables = re.split(r"(?m)^(?=\[\[)", order("hub", "party", "export"))
        plan = [table for table in tables if table.startswith("[[contacts]]") and '"hub"' in table]
        (f / "plan.toml").write_text("".join(plan))
        order("hub", "plan", "replace", f / "plan.toml", "--force")
        let_pass(7, 700)
        restore()
        if "--control" not in sys.argv:
            order("earth", "hide", "later.earth.")
        lab.run("link", "down", "hub", "ceres")
        reconnect()
        let_pass(4, 600)
        lose_earth()
        lab.run("link", "up", "hub", "ceres")
        let_pass(4, 2000)
        restore()
        reconnect()
        leaked = []
        for _ in range(3):
            let_pass(3, 2000)
            leaked += values(lab.ask(lab.nodes("hub")[0], NAME))
        hidden = re.findall(r'"hidden": (\[[^]]*\])', json.dumps(status()))
        print(
            f"{len(leaked)} of 3 lookups at the hub got the hidden record. Earth hides {hidden}, in doubt: {is_in_doubt()}"
        )
        sys.exit(1 if leaked else 0)
