"""Input: Earth adds a.earth. and b.earth., which Luna holds whole. With their link down, Earth goes back to an older copy of its folder (vouched
for). Its operator adds the two zones again, b.earth. first, and hides a.earth. Then the link returns.
Fault: Luna hears Earth, and goes on serving the hidden zone until its own operator gives `adopt`.
Right: Luna stops serving it, as it does when the zones are added again in their first order.
Promise: G13. Cause: Heartbeats takes a zone whose number now stands for another apex as forgotten, though the origin has had it since, and hidden it.
With --control the zones are added again in the same order. Run from the root of a checkout. Exits 1 while the fault is there."""
import sys
import shutil
from lab import *


def run(*words):
    done = subprocess.run(
        [PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")


def order(*words):
    run(*words, "--dir", lab.folder, "--island", "earth")


def add(letters):
    for letter in letters:
        order("zone", "add", write_zone(f, letter + ".earth.", "db A 10.66.66.66"))


def start():
    lab.run("start", "earth-1")
    wait_for(lambda: lab.serial(earth, "earth."), 30, "no verdict: Earth is back")


with scratch() as f:
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
        "luna": island("luna.", [], ["*.earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "luna", 0.05)]) as lab:
        earth, luna = (lab.nodes(name)[0] for name in islands)
        lab.run("kill", "earth-1")
        subprocess.run(["cp", "-a", earth["data"], f / "copy"], check=True)
        start()
        add("ab")
        wait_for(
            lambda: lab.serial(luna, "a.earth.") and lab.serial(luna, "b.earth."),
            30,
            "no verdict: the zones at Luna",
        )
        time.sleep(2)
        lab.run("link", "down", "earth", "luna")
        lab.run("kill", "earth-1")
        shutil.rmtree(earth["data"])
        os.rename(f / "copy", earth["data"])
        run("vouch", lab.folder / "earth-1/node.toml")
        start()
        add("ab" if "--control" in sys.argv else "ba")
        order("hide", "a.earth.")
        lab.run("link", "up", "earth", "luna")
        for seconds in (600, 5000, DAY):
            lab.run("skip", "--to", seconds)
            time.sleep(6)
        reply = lab.ask(luna, "db.a.earth.")
        print(
            "a day later at Luna:",
            reply.rcode().name,
            values(reply),
            [(each["kind"]) for each in http(luna["http"] + "/v1/status")[1]["alarms"]],
        )
        sys.exit(1 if values(reply) else 0)
