"""Input: Earth, of three gateways, is backed up. With its link down it hides hr.earth., and a record is written there. Two gateways lose their
folders, and all three are restored. The third, whose folder has the order, is not started. The link returns, and Tharsis adopts the new epoch.
Fault: Tharsis reads a record that was written in the hidden zone after the restore.
Right: The zone stays on Earth. Nothing leaves until the operator has repeated the order and given `resume`. That is refused unless it excuses the third.
Promise: G13.
With --control the third gateway is started too. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import re
import shutil
from lab import *


def run(*words):
    return subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def step(done):
    need(done.returncode == 0, f"no verdict: {done.args[1:3]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def restore(number, *options):
    config = lab.folder / f"earth-{number}/node.toml"
    return step(run("restore", f / "backup", config, "--replace", *options))


def leaks():
    for _ in range(50):
        if values(lab.ask(tharsis, "salaries.hr.earth.")):
            return True
        if "new-epoch" in str(http(tharsis["http"] + "/v1/status")[1]["alarms"]):
            order("tharsis", "adopt", "earth", "--accept-loss")
        time.sleep(0.5)
    return False


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth."), write_zone(f, "hr.earth.")]),
        "tharsis": island("tharsis.", [], ["earth.", "*.earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        earth, tharsis = lab.nodes("earth"), lab.nodes("tharsis")[0]
        step(order("earth", "backup", f / "backup"))
        lab.run("link", "down", "earth", "tharsis")
        step(order("earth", "hide", "hr.earth."))
        for node in earth:
            lab.kill(node)
        for node in earth[:2]:
            shutil.rmtree(node["data"])
        epoch = re.findall(r"--epoch (\d+)", restore(1))[-1]
        for number in (2, 3):
            restore(number, "--epoch", epoch)
        step(run("vouch", lab.folder / "earth-2/node.toml"))
        for number in (1, 2, 3) if "--control" in sys.argv else (1, 2):
            lab.run("start", f"earth-{number}")
        wait_for(
            lambda: http(earth[0]["http"] + "/v1/status")[1]["answering"],
            60,
            "no verdict: Earth answers",
        )
        time.sleep(10)
        update = "update", "--zone", "hr.earth.", "--add", "salaries.hr.earth. 300 IN A 10.66.66.66"
        order("earth", *update)
        lab.run("link", "up", "earth", "tharsis")
        need(not leaks(), "Tharsis reads a record of the hidden zone before `resume`")
        step(order("earth", "hide", "hr.earth."))
        if "--control" in sys.argv:
            lab.resume("earth")
        else:
            need("earth-3" in order("earth", "resume", "--all").stderr, "`resume` overtook earth-3")
            lab.resume("earth", "--all", "--without", "earth-3")
        step(order("earth", *update))
        leaked = leaks()
        need(lab.serial(tharsis, "earth.") > 1000, "no verdict: Tharsis never took the new epoch")
        print(f"Tharsis reads {int(leaked)} of 1 records of the hidden zone")
        sys.exit(1 if leaked else 0)
