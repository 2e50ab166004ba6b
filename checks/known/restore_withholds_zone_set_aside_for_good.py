"""Input: Earth goes back to a snapshot from before it added late.earth., so Tharsis sets its replica aside, which is now the only copy.
Tharsis is backed up and restored. The operator orders `serve-stale earth`, and later, with the link up, `rewind` and `zone export`.
Fault: The zone stays withheld, and its export is refused. Only an adoption ends that, and it deletes the zone.
Right: `serve-stale` serves it, so that it can be exported before the adoption.
Promises: R6, F4. Cause: FeedFounding.restored withholds every whole replica, but Replicas.serveStale releases only those with a holding.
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
    islands = {
        "earth": island("earth.", [write_zone(f, "earth.")], nodes=1),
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
        order("earth", "zone", "add", write_zone(f, "late.earth."))
        lab.post_edits(
            "earth", b'{"zone": "late.earth.", "add": ["a.late.earth. 300 IN A 10.0.0.1"]}\n'
        )
        wait_for(
            lambda: lab.all_at("tharsis", "late.earth.", 2), 30, "no verdict: the update at Tharsis"
        )
        time.sleep(2)
        if not control:
            lab.run("kill", "earth-1")
            shutil.rmtree(data)
            shutil.copytree(f / "snapshot", data)
            run("vouch", lab.folder / "earth-1/node.toml")
            start("earth")
        for turn in range(1, 5):
            lab.run("skip", "--to", turn * 3600)
            time.sleep(2)
        print("forked:", *shown(lab.ask(tharsis, "a.late.earth.")), alarms(tharsis))
        order("tharsis", "backup", f / "backup")
        lab.run("link", "down", "earth", "tharsis")
        lab.run("kill", "tharsis-1")
        run("restore", f / "backup", lab.folder / "tharsis-1/node.toml", "--replace")
        start("tharsis")
        order("tharsis", "serve-stale", "earth")
        need(values(lab.ask(tharsis, "ns.earth.")), "no verdict: earth. is not served")
        print("after serve-stale:", *shown(lab.ask(tharsis, "a.late.earth.")))
        lab.run("link", "up", "earth", "tharsis")
        for turn in range(5, 8):
            lab.run("skip", "--to", turn * 3600)
            time.sleep(2)
        print(
            "rewind:",
            attempt(
                "rewind", "late.earth.", "--dir", lab.folder, "--island", "tharsis"
            ).stdout.strip(),
        )
        reply, export = lab.ask(tharsis, "a.late.earth."), attempt(
            "zone", "export", "late.earth.", "--dir", lab.folder, "--island", "tharsis"
        )
        print("with the link up:", *shown(reply), alarms(tharsis), export.stderr.strip())
        need(
            values(reply) and export.returncode == 0,
            "no order serves or exports the only copy of the zone",
        )
        print("the zone is served and exported")
