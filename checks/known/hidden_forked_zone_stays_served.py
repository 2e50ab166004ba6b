"""Input: Tharsis holds hr.earth. whole. The machine of Earth is put back to a snapshot that lacks one update of that zone, so it forks.
Earth then hides hr.earth. All links are up.
Fault: Tharsis takes the list without the zone, but sets the replica aside and goes on serving it. Version 0.3 drops it.
Right: A hidden zone is not served by an island that has heard of it. Its records may be kept for the adoption.
Promise: G13. Cause: Heartbeats.letGo sets aside every forked zone that leaves the list, whether it was forgotten or hidden.
With --control Earth does not go back. Run from the root of a checkout. Exits 1 while the fault is there."""
import shutil
import sys
import lab as harness
from lab import *

control = "--control" in sys.argv


def attempt(*words):
    return subprocess.run(
        [harness.PRODUCT, *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=90,
    )


def run(*words):
    done = attempt(*words)
    need(done.returncode == 0, f"no verdict: {words[:2]} failed: {done.stderr.strip()}")
    return done.stdout


def order(at, *words):
    return run(*words, "--dir", lab.folder, "--island", at)


def status(node):
    return http(node["http"] + "/v1/status")[1]


def alarms(node):
    return sorted({each["kind"] for each in status(node)["alarms"]})


def shown(reply):
    return (
        dns.rcode.to_text(reply.rcode()),
        values(reply),
        stamps(reply),
        errors(reply),
    )


def start(name):
    lab.run("start", name + "-1")
    wait_for(lambda: status(lab.nodes(name)[0])["answering"], 40, f"no verdict: {name} answers")


with scratch() as f:
    zones = [write_zone(f, "earth."), write_zone(f, "hr.earth.", "old A 10.0.0.1")]
    islands = {
        "earth": island("earth.", zones, nodes=1),
        "tharsis": island("tharsis.", [], ["earth.", "*.earth."], nodes=1),
    }
    with lab_up(f, islands, [contact("earth", "tharsis", 0.05)]) as lab:
        earth, tharsis, data = (
            lab.nodes("earth")[0],
            lab.nodes("tharsis")[0],
            lab.folder / "earth-1/data",
        )
        lab.run("kill", "earth-1")
        shutil.copytree(data, f / "snapshot")
        start("earth")
        lab.post_edits(
            "earth", b'{"zone": "hr.earth.", "add": ["a.hr.earth. 300 IN A 10.0.0.1"]}\n'
        )
        wait_for(
            lambda: lab.all_at("tharsis", "hr.earth.", 2), 30, "no verdict: the update at Tharsis"
        )
        time.sleep(2)
        if not control:
            lab.run("kill", "earth-1")
            shutil.rmtree(data)
            shutil.copytree(f / "snapshot", data)
            run("vouch", lab.folder / "earth-1/node.toml")
            start("earth")

        def pass_time(turns):
            for turn in turns:
                lab.run("skip", "--to", turn * 3600)
                time.sleep(2)

        pass_time(range(1, 5))
        print("before the order:", alarms(tharsis))
        order("earth", "hide", "hr.earth.")
        lab.post_edits("earth", b'{"zone": "earth.", "add": ["new.earth. 300 IN A 10.0.0.2"]}\n')
        pass_time(range(5, 9))
        need(values(lab.ask(tharsis, "new.earth.")), "no verdict: Tharsis lacks the later update")
        hidden = lab.ask(tharsis, "old.hr.earth.")
        print("hidden:", *shown(hidden), alarms(tharsis))
        need(
            not values(hidden),
            "four hours after `hide`, Tharsis has a later update and still serves the hidden zone",
        )
        print("Tharsis dropped the hidden zone")
